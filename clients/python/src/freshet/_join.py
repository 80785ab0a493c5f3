"""Shortens a token with no node's help, as docs/protocol.md describes. What it gives covers all that it was given."""

import re
from collections.abc import Iterable
from typing import NamedTuple

_NOTE_PREFIX = "f1.65534."
_HEX = r"[0-9a-f]{1,16}"

_position = re.compile(rf"(f1(?:\.\d{{1,20}}){{3}})\.({_HEX})(?:\..*)?", re.ASCII)
_ticket = re.compile(
    rf"f2\.(?:p|(?P<long>[cm]))(?P<era>(?:\.{_HEX}){{6}})\.(?P<mark>{_HEX})\.(?P<id>{_HEX})"
    rf"(?(long)\.(?P<last>{_HEX}))(?P<key>(?:\..*)?)"
)


class _Range(NamedTuple):
    """Transactions of one era, and a position in its log."""

    mark: int
    last: int
    first: int


def is_note(part: str) -> bool:
    """Notes are the Go client's records of one user's reads."""
    return part.startswith(_NOTE_PREFIX)


def joined(parts: Iterable[str], size: int) -> list[str]:
    """Returns the parts as they are if they fit in so many bytes. Otherwise it joins them, which may not be enough."""
    parts = list(dict.fromkeys(parts))
    if _fits(parts, size):
        return parts
    others, tickets = [], []
    highest: dict[tuple[str, int], int] = {}
    for part in parts:
        if (position := _position.fullmatch(part)) and not is_note(part):
            lsn = int(position[2], 16)
            log = position[1], lsn >> 48  # The top 16 bits tell apart the stores of one server.
            highest[log] = max(lsn, highest.get(log, 0))
        elif ticket := _ticket.fullmatch(part):
            tickets.append(ticket)
        else:
            others.append(part)
    others += [f"{log}.{lsn:x}" for (log, _), lsn in highest.items()]
    keyless = [*others, *dict.fromkeys(ticket.string[: ticket.start("key")] for ticket in tickets)]
    return keyless if _fits(keyless, size) else others + _ranges(tickets)


def _fits(parts: list[str], size: int) -> bool:
    return sum(map(len, parts)) + len(parts) <= size + 1


def _ranges(tickets: list[re.Match[str]]) -> list[str]:
    """No ticket covers another, since transactions commit in any order. So each era's become one range."""
    eras: dict[str, _Range] = {}
    for ticket in tickets:
        first = ticket["last" if ticket["long"] == "m" else "id"]
        new = _Range(int(ticket["mark"], 16), int(ticket["id"], 16), int(first, 16))
        old = eras.get(ticket["era"], new)
        eras[ticket["era"]] = _Range(max(old.mark, new.mark), max(old.last, new.last), min(old.first, new.first))
    return [
        f"f2.m{era}.{mark:x}.{last:x}.{first:x}" if first < last else f"f2.p{era}.{mark:x}.{last:x}"
        for era, (mark, last, first) in eras.items()
    ]
