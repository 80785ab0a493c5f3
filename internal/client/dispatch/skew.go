package dispatch

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// stalenessBound is the promise. Nodes keep more than skewSlack inside it.
	stalenessBound = 2 * time.Second
	skewSlack      = 50 * time.Millisecond
	// Clocks may differ in rate by one part in driftParts.
	driftParts = 100
)

// skew notices time that a node's clock did not count, as when a hypervisor freezes a machine and
// hides the pause. Such a node wakes up believing that its proofs are recent.
//
// A request reaches the node after it was sent, so sent minus arrived is a lower bound on how far
// this process's clock is ahead of the node's. Delay only lowers it. It rises when the node loses time.
type skew struct {
	// offset follows the highest recent sample, but no faster than clocks drift. It is as of sampled.
	offset  time.Duration
	sampled instant
	// What the node proved before woke, by its own clock, is older by lost than it believes.
	woke clock.Instant
	lost time.Duration
}

// sample notes that a request which was sent at one time had reached the node by another.
func (s *skew) sample(sent instant, arrived clock.Instant) {
	offset := sent - time.Duration(arrived)
	drift := max(sent-s.sampled, 0) / driftParts
	switch excess := offset - s.offset; {
	case s.sampled == 0:
		s.offset = offset
	case excess > skewSlack:
		if since := arrived.Sub(s.woke); since > stalenessBound {
			s.lost = 0
		}
		s.offset, s.woke, s.lost = offset, arrived, s.lost+excess
	default:
		s.offset += min(max(excess, -drift), drift)
	}
	s.sampled = max(s.sampled, sent)
}

// reconnect comes before a connection's first sample. The name may now be that of a node whose clock is far
// ahead, and all of that lead could otherwise be lost unseen.
func (s *skew) reconnect(sent instant, arrived clock.Instant) {
	s.offset = min(s.offset, sent-time.Duration(arrived))
}

// meet is for a node that has no sample yet, and whose wall clock is at least so far behind. It may have lost that
// time just now. If its wall clock is only wrong, the cost is a wait for its next proof.
func (s *skew) meet(arrived clock.Instant, behind time.Duration) {
	if s.sampled == 0 && behind > skewSlack {
		s.woke, s.lost = arrived, behind
	}
}

// doubts reports whether an answer may be too old, though the node gave it so much freshness as of
// the request's arrival.
func (s *skew) doubts(arrived clock.Instant, fresh time.Duration) bool {
	return fresh < s.lost && arrived.Add(fresh-stalenessBound) < s.woke
}
