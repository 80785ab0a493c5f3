from typing import NamedTuple

from ._cell import Cell

_BOUND = 2.0
"""The promise of freshness, in seconds. Nodes keep more than _SLACK inside it."""
_SLACK = 0.05
_DRIFT = 0.01
"""Clocks may differ in rate by this much."""
_RESAMPLE = 0.01
"""Drift is followed no more often than this, which spares most reads the work."""


class _Record(NamedTuple):
    sampled_at: float = 0.0
    offset: float = 0.0
    woke_at: float = 0.0
    lost: float = 0.0
    """What the node proved before woke_at, by its own clock, is older by this much than it believes."""

    def met(self, sent: float, arrived: float, behind: float) -> "_Record":
        if self.sampled_at:
            # The name may now be that of a node whose clock is far ahead, and all of that lead could be lost unseen.
            return self._replace(offset=min(self.offset, sent - arrived))
        return _Record(0.0, sent - arrived, arrived, behind) if behind > _SLACK else _Record(0.0, sent - arrived)

    def sampled(self, sent: float, arrived: float) -> "_Record":
        sampled_at, offset, woke_at, lost = self
        excess = sent - arrived - offset
        if excess > _SLACK:
            lost = excess + (0 if arrived - woke_at > _BOUND else lost)
            return _Record(max(sent, sampled_at), offset + excess, arrived, lost)
        if sent <= sampled_at:
            return self
        drift = (sent - sampled_at) * _DRIFT
        offset += drift if excess > drift else -drift if excess < -drift else excess
        return _Record(sent, offset, woke_at, lost)


class Skew:
    """Notices time that a node's clock did not count, as when a hypervisor freezes its machine and hides the pause.

    Such a node wakes up believing that its proofs are recent. A request arrives after it was sent, so sent minus
    arrived is a lower bound on how far this process's clock is ahead of the node's. Delay only lowers that offset.
    It rises when the node loses time. All of a cache's connections to the node share one Skew.
    """

    def __init__(self) -> None:
        self._record = Cell(_Record())

    @property
    def sampled_at(self) -> float:
        return self._record.value.sampled_at

    def meet(self, sent: float, arrived: float, behind: float) -> None:
        """Takes a connection's first sample, with how far the node's wall clock was behind ours."""
        self._record.update(lambda record: record.met(sent, arrived, behind).sampled(sent, arrived))

    def sample(self, sent: float, arrived: float) -> None:
        sampled_at, offset, _, _ = self._record.value
        if sent - arrived - offset > _SLACK or sent - sampled_at > _RESAMPLE:
            self._record.update(lambda record: record.sampled(sent, arrived))

    def doubts(self, arrived: float, fresh: float) -> bool:
        """Whether an answer may be too old, though the node gave it so much freshness as of the request's arrival."""
        return fresh < self._record.value.lost and self.left(arrived, fresh) < 0

    def left(self, arrived: float, fresh: float) -> float:
        """How much of that freshness is real."""
        _, _, woke_at, lost = self._record.value
        return fresh - lost if arrived + fresh - _BOUND < woke_at else fresh
