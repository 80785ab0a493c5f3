"""The client of Freshet, a read cache for sharded PostgreSQL that answers only while it can prove a row fresh."""

from ._cache import Cache, connect
from ._errors import (
    ClosedError,
    FreshetError,
    InvalidError,
    NotCurrentError,
    OverloadedError,
    RefusedError,
    UnavailableError,
    WriteLostError,
)
from ._http import Outgoing
from ._rows import Row, key
from ._session import Session
from ._watch import Watch
from ._watched import Update

__all__ = [
    "Cache",
    "ClosedError",
    "FreshetError",
    "InvalidError",
    "NotCurrentError",
    "Outgoing",
    "OverloadedError",
    "RefusedError",
    "Row",
    "Session",
    "UnavailableError",
    "Update",
    "Watch",
    "WriteLostError",
    "connect",
    "key",
]
