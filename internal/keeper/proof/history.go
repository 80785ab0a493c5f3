package proof

import (
	"cmp"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func (l *Ledger) learnHistory(now clock.Instant, seen wal.History) {
	// A keeper that starts beside a dead member has to begin somewhere. Its proofs still need that member, or the record.
	votes := func(i int) bool { return l.Leadership.heeded(i) && (l.Leadership.history.System != 0 || !l.gone(i)) }
	if seen.System == l.Leadership.history.System {
		if seen.Timeline <= l.Leadership.history.Timeline {
			return
		}
	} else if 2*l.count(func(i int) bool { return votes(i) && l.members[i].History.System == seen.System }) <= l.count(votes) {
		return
	} else {
		// Members that answered before there was a majority may have shown a later timeline.
		for i := range l.members {
			if h := l.members[i].History; h.System == seen.System && h.Timeline > seen.Timeline && l.Leadership.heeded(i) {
				seen = h
			}
		}
	}
	l.setHistory(now, seen)
}

func (l *Ledger) setHistory(now clock.Instant, history wal.History) {
	// Any other log may be a restored one, which ends short of the fork and then grows other records.
	var shared wal.LSN
	if history.Descends(l.Leadership.history) {
		shared = history.Shared(l.Leadership.history)
		l.Continuity.watchedSince = cmp.Or(l.Continuity.watchedSince, l.Continuity.primarySince)
	} else if l.Leadership.history.System != 0 {
		l.Continuity.watchedSince = 0
		l.Continuity.forgetReplicas()
	}
	l.forgetPositions(shared)
	l.Continuity.lastHeld = cmp.Or(l.Continuity.incarnation.Held, l.Continuity.lastHeld)
	l.Leadership.history, l.Leadership.historyAt, l.Continuity.incarnation, l.Continuity.primarySince = history, now, protocol.Incarnation{}, 0
}

// forgetPositions drops proofs and targets, whose numbers may now mean other records past shared.
func (l *Ledger) forgetPositions(shared wal.LSN) {
	l.proofs, l.Durability.secure, l.Durability.released = nil, min(l.Durability.secure, shared), min(l.Durability.released, shared)
	l.Durability.acknowledged, l.Durability.unchecked = min(l.Durability.acknowledged, shared), sighting{}
	l.Continuity.owned = min(l.Continuity.owned, shared)
	l.Durability.certainty = certainty{through: min(l.Durability.certainty.through, shared)}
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
		case l.Leadership.carriesOn(i):
			return false
		case !l.Leadership.heeded(i):
		case m.Sent <= l.Leadership.historyAt || m.History.Equal(l.Leadership.history):
			return false
		case m.Primary && m.History.System == l.Leadership.history.System && (primary == nil || m.History.Timeline > primary.History.Timeline):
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
func (l *Leadership) carriesOn(i int) bool {
	m := &l.members[i]
	awaits := !l.shard.Members[i].Out && m.silentSince == 0 && l.Unadmitted(i)
	return awaits && m.History.Descends(l.history) && l.history.Descends(l.record.History)
}
