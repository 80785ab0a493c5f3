package proof

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A verified replica has only a prefix of the primary's log. While no keeper hears the primary, it may be restored to a
// point past that prefix, and the replica then follows the other log without complaint. So what a replica gains
// in such a time counts as the old run's only if it came over a connection that is as old as that run's last answer.

// supply tracks where a replica's log comes from.
type supply struct {
	// receiver is the one that it had when the primary last answered, and was last known to be of use at usedAt.
	receiver origin.PID
	usedAt   clock.Instant
	// unsourced is where its log begins to be of unknown origin, or zero.
	unsourced wal.LSN
}

// learnSupply takes a member's answer, before that replaces the last.
func (m *Member) learnSupply(received clock.Instant, next *origin.Sample) {
	s := &m.supply
	switch {
	case m.Primary || min(next.Held, next.History.Shared(m.History)) <= m.Held:
	case s.receiver != 0 && next.Receiver == s.receiver:
		s.usedAt = received
	case s.receiver != 0 && received.Sub(s.usedAt) < verifyTime: // the last that it brought
	case s.unsourced == 0:
		s.unsourced = m.Held
	}
}

// confirmSupply takes an answer of the primary, which accounts for what the replica held before the probe was sent.
func (m *Member) confirmSupply(primary *Member) {
	s := &m.supply
	if m.Held <= m.stray.held {
		s.unsourced = 0
	} else if s.unsourced != 0 {
		s.unsourced = max(s.unsourced, m.stray.held)
	}
	if m.Received.Sub(primary.Sent) < verifyTime {
		s.receiver, s.usedAt = m.Receiver, primary.Sent
	}
}

// sourced returns how far a verified member's log can only be that of the primary's last known run. It is Never if all is.
func (l *Ledger) sourced(member *Member) wal.LSN {
	lsn := wal.Never
	for i := range l.members {
		if m := &l.members[i]; m.supply.unsourced != 0 && (m == member || !m.Primary && len(m.Standbys) > 0) {
			lsn = min(lsn, m.supply.unsourced)
		}
	}
	return lsn
}
