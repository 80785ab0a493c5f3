"""Open bugs of code that has lost its session, on a scripted node."""

import struct
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import Context, copy_context

import pytest

import freshet
from freshet import _wire as wire
from freshet._requests import RequestTokens, is_adrift, note_stray
from sandbox import PATIENCE, kinds
from test_dispatch import FakeNode, frame

UNDONE = "f1.0.1.1.10"


class FailedOver(FakeNode):
    """Reports a loss to each read that carries the undone write's token."""

    def _answer(self, get: bytes) -> bytes:
        if UNDONE.encode() in get:
            return frame(wire.ANSWER, get[:4] + struct.pack("<BHH", wire.LOST, 1900, 0))
        return super()._answer(get)


@contextmanager
def in_request(token: str = "") -> Iterator[freshet.Cache]:
    """Gives a cache, and keeps a request open."""
    node, request = FailedOver("only"), RequestTokens(token)
    try:
        with node.server, freshet.connect(node.addr, timeout=PATIENCE) as cache:
            yield cache
    finally:
        request.finish()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/Y911.md")
def test_a_read_that_is_adrift_gets_no_row_before_its_request_hears_of_a_loss() -> None:
    with in_request(UNDONE) as cache, pytest.raises((freshet.WriteLostError, freshet.RefusedError)):
        Context().run(cache.get, "t:1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/Y912.md")
@pytest.mark.parametrize("has_request", [True, False])
def test_an_open_session_covers_a_write_that_is_adrift(has_request: bool) -> None:
    node, request = FakeNode("only"), RequestTokens("")
    try:
        if not has_request:
            request.finish()
        with node.server, freshet.connect(node.addr, timeout=PATIENCE) as cache, cache.session() as session:
            if is_adrift(None):  # As a wrapped connection does when it commits with no session.
                note_stray()
            assert "strict" in kinds(session.token)
    finally:
        request.finish()


@pytest.mark.xfail(strict=True, raises=freshet.WriteLostError, reason="journal/bugs/Y913.md")
def test_a_read_in_a_finished_session_is_not_told_of_that_sessions_loss() -> None:
    with in_request() as cache:
        with cache.session(UNDONE):
            finished = copy_context()
        assert finished.run(cache.get, "t:1") == {"from": "only"}
