"""What a read does with its answers and its session.

Each function is a generator that yields the calls of a batch, and is sent their outcomes. So the same code
serves blocking and asyncio callers, and rows are parsed outside the owner's lock.
"""

from collections.abc import Callable, Generator, Sequence
from time import monotonic
from typing import Any, TypeVar

from . import _wire as wire
from ._calls import Answer, Batch, Call, Outcome
from ._errors import FreshetError, InvalidError, RefusedError, UnavailableError, WriteLostError
from ._requests import note_stray_row
from ._rows import Tables, parse_row
from ._tokens import Sent, Tokens

T = TypeVar("T")
Steps = Generator[list[Call], list[Outcome], T]
Parse = Callable[[str, bytes, Tables], Any]


def read(
    keys: Sequence[str], mode: wire.Mode, tokens: Tokens | None, deadline: float, parse: Parse = parse_row
) -> Steps[list[Any]]:
    """Gives a row or None for each key, or raises the gravest of their errors."""
    while keys:
        sent = tokens.begin() if tokens else None
        outcomes = yield Batch(len(keys), mode, sent.text if sent else "", deadline).calls(keys)

        rows: list[Any] = []
        next_tokens: list[str] = []
        losses: list[str] = []
        errors: list[FreshetError] = []
        for key, outcome in zip(keys, outcomes, strict=True):
            if not isinstance(outcome, Answer):
                errors.append(outcome or UnavailableError("no node answered in time", key))
            elif outcome.status == wire.INVALID:
                errors.append(InvalidError(outcome.text.decode(errors="replace"), key))
            elif outcome.status == wire.LOST:
                errors.append(WriteLostError(outcome.text.decode(errors="replace"), key))
                losses.append(outcome.token)
            else:
                next_tokens.append(outcome.token)
                try:
                    rows.append(parse(key, outcome.text, outcome.tables) if outcome.status == wire.FOUND else None)
                except FreshetError as error:
                    errors.append(error)

        if errors:
            # A loss is reported only once, so another key's error must not hide it.
            gravest = max(errors, key=lambda error: (isinstance(error, WriteLostError), not error.retryable))
            if tokens and sent:
                for token in losses:  # This comes last, so that little can come between it and the report.
                    tokens.forget(sent, token)
            token_is_suspect = isinstance(gravest, InvalidError) and not next_tokens
            if not (
                token_is_suspect and tokens and sent and (yield from _give_up_if_unreadable(tokens, sent, deadline))
            ):
                raise gravest
        elif not tokens or not sent:
            return rows
        elif tokens.advance(sent, *next_tokens):
            if tokens.claim_shortening(deadline - monotonic()):  # The caller may put the token in a header at once.
                yield from shorten(tokens, deadline)
            return rows
        if monotonic() >= deadline:
            raise RefusedError("no fresh answer in time", keys[0])
    return []


def astray(steps: Steps[T], tokens: Tokens) -> Steps[T]:
    """Is a read by code that is adrift. The request that it may belong to must not go back behind its rows."""
    rows = yield from steps
    note_stray_row(tokens.text)
    return rows


def shorten(tokens: Tokens, deadline: float) -> Steps[None]:
    """Has a node shorten a long session. A failure does not matter, since a long token is still right."""
    sent = tokens.begin()
    answer = yield from _join(sent.text, deadline)
    if answer and answer.status == wire.ABSENT:
        tokens.follow(sent, answer.token)
    tokens.end_shortening()


def _give_up_if_unreadable(tokens: Tokens, sent: Sent, deadline: float) -> Steps[bool]:
    """A token that the nodes cannot read would fail the session's reads for good."""
    answer = (yield from _join(sent.text, deadline)) if sent.text else None
    if not answer or answer.status != wire.INVALID:
        return False
    tokens.give_up(sent)
    return True


def _join(token: str, deadline: float) -> Steps[Answer | None]:
    (outcome,) = yield Batch(1, wire.JOIN, token, deadline).calls([""])
    return outcome if isinstance(outcome, Answer) else None
