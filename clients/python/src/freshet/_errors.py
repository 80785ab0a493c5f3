from typing import ClassVar


class FreshetError(Exception):
    """Why a call failed. An absent row is never an error."""

    code: ClassVar[str]
    retryable: ClassVar[bool] = False
    """Whether the same call may succeed after a pause. Reading the database instead would defeat the origin limit."""

    def __init__(self, reason: str, key: str | None = None) -> None:
        super().__init__(reason, key)
        self.reason = reason
        self.key = key

    def __str__(self) -> str:
        return f"{self.key[:100]!r}: {self.reason}" if self.key else self.reason


class RefusedError(FreshetError):
    """A node could not be sure of a fresh row in time, or the shard is at its origin limit."""

    code = "refused"
    retryable = True


class UnavailableError(FreshetError):
    """No node that holds the key answered."""

    code = "unavailable"
    retryable = True


class OverloadedError(FreshetError):
    """This process has too many reads waiting."""

    code = "overloaded"
    retryable = True


class NotCurrentError(FreshetError):
    """A watch cannot be sure that its last row is within the 2 s bound. It goes on, and gives the row once it is."""

    code = "not_current"
    retryable = True


class InvalidError(FreshetError):
    """The key, table, row or an option cannot be served. The reason says what to change."""

    code = "invalid"


class WriteLostError(FreshetError):
    """A failover or a restore may have undone any of the session's recent writes. Later reads show what survived."""

    code = "write_lost"


class ClosedError(FreshetError):
    """The cache has been closed."""

    code = "closed"
