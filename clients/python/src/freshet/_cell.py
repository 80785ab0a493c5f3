from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class _Version(Generic[T]):
    __slots__ = ("successor", "value")

    def __init__(self, value: T) -> None:
        self.value = value
        self.successor: dict[None, _Version[T]] = {}
        """Python has no compare-and-swap, but only one caller of setdefault fills this."""


class Cell(Generic[T]):
    """A shared value that changes in one step. It has no lock, which a fork could copy or an exception leave held."""

    def __init__(self, value: T) -> None:
        self._recent = _Version(value)

    @property
    def value(self) -> T:
        return self._latest().value

    def update(self, change: Callable[[T], T]) -> T:
        """Replaces the value and returns the new one. change must alter nothing, since it is repeated after a race."""
        while True:
            old = self._latest()
            new = _Version(change(old.value))
            if old.successor.setdefault(None, new) is new:
                self._recent = new
                return new.value

    def _latest(self) -> _Version[T]:
        version = self._recent
        while version.successor:
            version = version.successor[None]
        return version
