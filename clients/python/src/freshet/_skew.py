_BOUND = 2.0
"""The promise of freshness, in seconds. Nodes keep more than _SLACK inside it."""
_SLACK = 0.05
_DRIFT = 0.01
"""Clocks may differ in rate by this much."""


class Skew:
    """Notices time that a node's clock did not count, as when a hypervisor freezes its machine and hides the pause.

    Such a node wakes up believing that its proofs are recent. A request arrives after it was sent, so sent minus
    arrived is a lower bound on how far this process's clock is ahead of the node's. Delay only lowers that offset.
    It rises when the node loses time.
    """

    def __init__(self) -> None:
        self.sampled_at = 0.0
        self._offset = 0.0
        # What the node proved before _woke_at, by its own clock, is older by _lost than it believes.
        self._woke_at = 0.0
        self._lost = 0.0

    def meet(self, sent: float, arrived: float, behind: float) -> None:
        """Takes a connection's first sample, with how far the node's wall clock was behind ours."""
        if self.sampled_at:
            # The name may now be that of a node whose clock is far ahead, and all of that lead could be lost unseen.
            self._offset = min(self._offset, sent - arrived)
        else:
            self._offset = sent - arrived
            if behind > _SLACK:
                self._woke_at, self._lost = arrived, behind
        self.sample(sent, arrived)

    def sample(self, sent: float, arrived: float) -> None:
        excess = sent - arrived - self._offset
        elapsed = sent - self.sampled_at
        if excess > _SLACK:
            self._lost = excess + (0 if arrived - self._woke_at > _BOUND else self._lost)
            self._offset += excess
            self._woke_at = arrived
        elif elapsed > 0:
            drift = elapsed * _DRIFT
            self._offset += drift if excess > drift else -drift if excess < -drift else excess
        if elapsed > 0:
            self.sampled_at = sent

    def doubts(self, arrived: float, fresh: float) -> bool:
        """Whether an answer may be too old, though the node gave it so much freshness as of the request's arrival."""
        return fresh < self._lost and self.left(arrived, fresh) < 0

    def left(self, arrived: float, fresh: float) -> float:
        """How much of that freshness is real."""
        return fresh - self._lost if arrived + fresh - _BOUND < self._woke_at else fresh
