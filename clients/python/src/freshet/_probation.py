from math import inf
from random import random

_FIRST_TERM = 0.5
_LONGEST_TERM = 8.0
_LONGEST_PROOF = 2.0
"""A node need be prompt for only this much of its term, or a network that delays a few pings would keep it out."""
_RELAPSE_WITHIN = 10.0


class Probation:
    """A node that is short of CPU time answers in bursts, so one reply does not show that it is well.

    After failing reads that another node answered, it gets only those that no better node can take. Terms are partly
    random, so its clients return one by one, and a relapse doubles the term.
    """

    def __init__(self) -> None:
        self.until = -inf
        self._term = 0.0

    def impose(self, now: float) -> None:
        """Starts a term, or prolongs the one that runs."""
        running = now < self.until
        if not running:
            self._term = min(2 * self._term, _LONGEST_TERM) if now - self.until < _RELAPSE_WITHIN else _FIRST_TERM
        least = min(self._term, _LONGEST_PROOF) if running else self._term
        self.until = max(self.until, now + least * (1 + random()))
