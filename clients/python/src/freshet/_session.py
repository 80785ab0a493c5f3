from collections.abc import Iterator
from contextlib import contextmanager

from ._errors import InvalidError
from ._http import Outgoing
from ._requests import is_adrift
from ._tokens import Tokens, current, is_well_formed


class Session:
    """One user's line of writes and reads. Its reads reflect its writes, and its reads of a key never go backwards."""

    def __init__(self, tokens: Tokens) -> None:
        self._tokens = tokens

    @property
    def token(self) -> str:
        """All that the session has to remember, as text for a header. cache.session(token) resumes it anywhere."""
        return self._tokens.text

    def add(self, token: str) -> None:
        """Makes the session cover another token too, such as one from SELECT freshet.token()."""
        self._tokens.add(checked(token))

    def outgoing(self, method: str) -> Outgoing:
        """Carries the session to another of your services and back, in one HTTP request."""
        if is_adrift(self._tokens):
            self._tokens.add_strict_part()
        return Outgoing(self._tokens, method.upper())


def checked(token: str) -> str:
    if not is_well_formed(token):
        raise InvalidError("the token is malformed; pass on only what Freshet has given")
    return token


@contextmanager
def new_session(token: str) -> Iterator[Session]:
    """As a decorator, this gives each call a session of its own."""
    tokens, previous = Tokens(token), current.get()
    try:
        current.set(tokens)
        yield Session(tokens)
    finally:
        tokens.finish()
        if current.get() is tokens:  # A generator's block can end elsewhere, as when it is closed.
            current.set(previous)
