"""Stands in for a signal handler that runs at a chosen line of the package, so that each line can be tried."""

import gc
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import FrameType
from typing import Any

import freshet

PACKAGE = str(Path(freshet.__file__).parent)


def time_is_up() -> None:
    raise TimeoutError("the job took too long")


class Lines:
    """Each `with lines.next()` calls the handler at a line of the package at which it has not been called yet."""

    def __init__(self, handler: Callable[[], object] = time_is_up) -> None:
        self.tried: set[tuple[str, int]] = set()
        self.fired = True
        self._handler = handler

    @contextmanager
    def next(self) -> Iterator[None]:
        self.fired = False
        gc.disable()  # An exception in a finalizer reaches nobody.
        sys.settrace(self._trace)
        try:
            yield
        finally:
            sys.settrace(None)
            gc.enable()

    def _trace(self, frame: FrameType, event: str, _: object) -> Any:
        place = frame.f_code.co_filename, frame.f_lineno
        if self.fired or not place[0].startswith(PACKAGE):
            return None
        if event == "line" and place not in self.tried:
            self.tried.add(place)
            self.fired = True
            self._handler()
        return self._trace
