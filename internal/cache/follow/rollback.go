package follow

import (
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A missing landmark shows that the log is another, and so costs the entries at once. It does not yet show a rollback:
//
//  1. The shard is restored from a snapshot, and a replica starts before the primary.
//  2. A keeper that still knows only the old run reads that replica's log, and misses the landmark.
//
// So the run's tokens count as lost only once the run itself has answered again. A keeper takes up the node's count of rollbacks with that answer.

// unconfirmedRollback awaits that answer. It is zero if none does.
type unconfirmedRollback struct {
	booted origin.ServerTime
	// known is how much of the lost log the node knew, or zero if that may have been another run's.
	known wal.LSN
}

// rollBack starts over in the same run. The keepers are followed again once they have the node's count, and have started over too.
func (s *Shard) rollBack(now clock.Instant, report *protocol.Report) {
	theirs, ours := &report.Incarnation, &s.incarnation
	count := max(theirs.Rollbacks, max(ours.Rollbacks, s.next.Lineage.Rollbacks())+1)
	if s.rollback.booted != ours.Booted {
		s.rollback = unconfirmedRollback{booted: ours.Booted}
	}
	if shrunk := theirs.Seen > ours.Seen && theirs.Held < ours.Held; shrunk || !s.mayHaveAnothersLandmark(now) {
		s.rollback.known = max(s.rollback.known, ours.Held, s.next.Applied)
	}
	if s.lookback.last.booted == ours.Booted {
		s.endLookback()
	}
	s.startOver(now, report)
	s.incarnation.Rollbacks, s.rolledBackAt = count, now
}

// mayPrecedeRollback reports whether an outside entry may be of the lost log. A fill or a copy can have been on its way, and would
// be served in the run's new name. Where the two logs overlap, only a proof from after the rollback shows which it is of.
func (s *Shard) mayPrecedeRollback(meta *memory.Meta) bool {
	return meta.Lower < s.next.Lineage.RolledBack() && meta.OwnHorizon < s.rolledBackAt
}

// confirmRollback is for a report of the node's run, from a keeper that has its count or has itself seen the log shrink.
func (s *Shard) confirmRollback() {
	if s.rollback.booted != s.incarnation.Booted || s.rollback.booted == 0 {
		return
	}
	if s.rollback.known != 0 {
		s.next.Lineage.RollBack(s.rollback.known, s.incarnation.Rollbacks)
	}
	s.rollback = unconfirmedRollback{}
	s.forgetLandmarks()
	s.publish()
}

// newRunTime is how long after a change of runs a missed landmark may be that of the run before, or of its twin.
const newRunTime = 10 * time.Second

// mayHaveAnothersLandmark reports whether the node has just changed runs, and may not have been fed from the present one's own log yet.
func (s *Shard) mayHaveAnothersLandmark(now clock.Instant) bool {
	last, start := &s.lookback.last, s.incarnation.Start(s.next.History)
	followsAnother := last.followsAnother || last.booted != s.incarnation.Booted
	mayHaveTwin := start.Replayed != 0 && start.Replayed == s.next.History.Began()
	return followsAnother && now.Sub(s.next.BootedAt) <= newRunTime && (mayHaveTwin || s.landmark.Through <= start.Resumed)
}
