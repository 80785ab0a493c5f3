package proof

import (
	"cmp"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func (l *Ledger) learnHistory(now clock.Instant, seen wal.History) {
	// A keeper that starts beside a dead member has to begin somewhere. Its proofs still need that member, or the record.
	votes := func(i int) bool { return l.heeded(i) && (l.history.System != 0 || !l.gone(i)) }
	if seen.System == l.history.System {
		if seen.Timeline <= l.history.Timeline {
			return
		}
	} else if 2*l.count(func(i int) bool { return votes(i) && l.members[i].History.System == seen.System }) <= l.count(votes) {
		return
	} else {
		// Members that answered before there was a majority may have shown a later timeline.
		for i := range l.members {
			if h := l.members[i].History; h.System == seen.System && h.Timeline > seen.Timeline && l.heeded(i) {
				seen = h
			}
		}
	}
	l.setHistory(now, seen)
}

func (l *Ledger) setHistory(now clock.Instant, history wal.History) {
	if history.Descends(l.history) {
		l.watchedSince = cmp.Or(l.watchedSince, l.primarySince)
	} else if l.history.System != 0 {
		l.watchedSince = 0
		l.forgetStrays()
	}
	l.forgetPositions(history.Shared(l.history))
	l.lastHeld = cmp.Or(l.incarnation.Held, l.lastHeld)
	l.history, l.historyAt, l.incarnation, l.primarySince = history, now, protocol.Incarnation{}, 0
}

// forgetPositions drops proofs and targets, whose numbers may now mean other records past shared.
func (l *Ledger) forgetPositions(shared wal.LSN) {
	l.proofs, l.secure, l.released = nil, min(l.secure, shared), min(l.released, shared)
	l.certainty = certainty{through: min(l.certainty.through, shared)}
	for i := range l.members {
		l.members[i].target = 0
	}
}

// abandonHistory goes back from a history that no member in service has any more, such as that of
// a replica that was promoted by mistake and then marked out. It reports whether it did.
func (l *Ledger) abandonHistory(now clock.Instant) bool {
	var primary *Member
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.carriesOn(i):
			return false
		case !l.heeded(i):
		case m.Sent <= l.historyAt || m.History.Equal(l.history):
			return false
		case m.Primary && m.History.System == l.history.System && (primary == nil || m.History.Timeline > primary.History.Timeline):
			primary = m
		}
	}
	if primary != nil {
		l.setHistory(now, primary.History)
	}
	return primary != nil
}

// carriesOn reports whether a member that awaits its naming has been promoted from a history that was not named either.
// To go back to the record's meanwhile would tell the nodes of an undone failover, and sessions of a loss.
func (l *leadership) carriesOn(i int) bool {
	m := &l.members[i]
	awaits := !l.shard.Members[i].Out && m.silentSince == 0 && l.Unadmitted(i)
	return awaits && m.History.Descends(l.history) && l.history.Descends(l.record.History)
}
