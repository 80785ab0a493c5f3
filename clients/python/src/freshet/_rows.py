import json
from base64 import b64decode
from collections.abc import Mapping
from datetime import date, datetime, timezone
from typing import Any, NamedTuple
from uuid import UUID

from ._errors import InvalidError, RefusedError
from ._interrupts import is_interrupt

Row = dict[str, Any]
"""A row. A bytea is bytes. Numerics and times are strings, which lose no digit."""

_BYTEA = 2
_decode = json.JSONDecoder().raw_decode


class ColumnType(NamedTuple):
    """The parts of a table, a composite or a column that lead to a bytea. An array is described as its elements are."""

    kinds: int
    members: Mapping[str, "ColumnType"]


Tables = Mapping[str, ColumnType]
"""The tables that have a bytea, by name."""


def with_types(known: Tables, frame: bytes) -> Tables:
    """Returns the tables as a types frame leaves them. Answers that came earlier keep the old mapping."""
    described = json.loads(frame)
    unchanged = {name: table for name, table in known.items() if name not in described.get("members", {})}
    return {**unchanged, **_bytea_columns(described).members}


def _bytea_columns(described: dict[str, Any]) -> ColumnType:
    members = {name: _bytea_columns(member) for name, member in described.get("members", {}).items()}
    leading = {name: member for name, member in members.items() if member.kinds & _BYTEA or member.members}
    return ColumnType(described.get("kinds", 0), leading)


def parse_row(key: str, text: bytes, tables: Tables) -> Any:
    try:
        row = _decode(text.decode())[0]
        table = tables.get(key.partition(":")[0]) if tables else None
        return _with_bytes(key, row, table) if table else row
    except (ValueError, RecursionError) as error:
        if is_interrupt(error):
            raise
        raise InvalidError(f"Python cannot read the row: {error}", key) from error


def _with_bytes(key: str, value: object, column: ColumnType) -> object:
    if isinstance(value, str) and column.kinds & _BYTEA:
        if column.kinds != _BYTEA:
            raise RefusedError("a column is changing to or from bytea, or is that on only some shards", key)
        return b64decode(value, validate=True)
    if isinstance(value, list):
        return [_with_bytes(key, element, column) for element in value]
    if isinstance(value, dict):
        for name, member in column.members.items():
            if name in value:
                value[name] = _with_bytes(key, value[name], member)
    return value


def key(table: str, *values: str | int | bytes | UUID | date) -> str:
    """Spells a key: key("stops", 7, 42) is "stops:7:42"."""
    texts = [_spell(value) for value in values]
    if len(texts) > 1:
        texts = [text.replace("%", "%25").replace(":", "%3A") for text in texts]
    return ":".join([table, *texts])


def _spell(value: object) -> str:
    if isinstance(value, datetime):
        zone = "" if value.utcoffset() is None else "Z"
        naive = value.astimezone(timezone.utc).replace(tzinfo=None) if zone else value
        return naive.isoformat(timespec="microseconds").rstrip("0").rstrip(".") + zone
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, str):
        return value
    if isinstance(value, int | UUID | date) and not isinstance(value, bool):
        return str(int(value) if isinstance(value, int) else value)
    raise InvalidError(f"{value!r} cannot be part of a key; give its text")
