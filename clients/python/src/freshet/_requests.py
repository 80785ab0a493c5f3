"""Keeps a request's promises for code that has lost its session, as in a pool's thread.

Code is adrift if it has no session or a finished one, while any request of the process is open. It may be that
request's. So its reads are strict, and what it writes or sees makes every open request's next reads strict.
"""

import os
from weakref import ref

from ._tokens import Sent, Tokens, is_strict_part, parts_of

_open: set["ref[RequestTokens]"] = set()
"""A request whose response is dropped unsent leaves when it is freed."""
_last_stray = object()


class RequestTokens(Tokens):
    """A request's session. The request is open until this is finished."""

    def __init__(self, token: str) -> None:
        super().__init__(token)
        self._known_stray = _last_stray
        self._entry = ref(self, _open.discard)
        _open.add(self._entry)

    def begin(self) -> Sent:
        if (stray := _last_stray) is not self._known_stray and not self.is_finished:
            self.add_strict_part()  # A stranger's own token could give this session a false report of a loss.
            self._known_stray = stray
        return super().begin()

    def finish(self) -> None:
        super().finish()
        _open.discard(self._entry)


def is_adrift(tokens: Tokens | None) -> bool:
    return bool(_open) and (tokens is None or tokens.is_finished)


def note_stray() -> None:
    """Says that code which is adrift has written, or has seen a row that some nodes may lack."""
    global _last_stray
    _last_stray = object()


def note_stray_row(token: str) -> None:
    """Says that code which is adrift has a row that came with this token."""
    if not all(map(is_strict_part, parts_of(token))):
        note_stray()


os.register_at_fork(after_in_child=_open.clear)
