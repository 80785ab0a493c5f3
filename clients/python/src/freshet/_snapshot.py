"""A snapshot asks one node for all its keys in one get. That node reads until the rows agree."""

from collections.abc import Sequence
from typing import Any

from . import _wire as wire
from ._calls import encoded
from ._errors import FreshetError, InvalidError
from ._reads import Steps, read
from ._rows import Tables, parse_row
from ._tokens import Tokens


def read_snapshot(keys: Sequence[str], tokens: Tokens | None, deadline: float) -> Steps[list[Any]]:
    if not keys:
        return []
    for key in keys:
        if wire.SEPARATOR in encoded(key):
            raise InvalidError("a key cannot contain a NUL", key)

    def parse_rows(_: str, text: bytes, tables: Tables) -> list[Any]:
        rows = text.split(wire.SEPARATOR)
        if len(rows) != len(keys):
            raise InvalidError(f"a node gave {len(rows)} rows for {len(keys)} keys")
        return [parse_row(key, row, tables) if row else None for key, row in zip(keys, rows, strict=True)]

    rows: list[Any]
    try:
        (rows,) = yield from read([wire.SEPARATOR.decode().join(keys)], wire.SNAPSHOT, tokens, deadline, parse_rows)
    except FreshetError as error:  # A snapshot fails as a whole, so its error names no key.
        raise type(error)(error.reason) from None
    return rows
