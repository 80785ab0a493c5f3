package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Overrun returns a position past a fork of the history that a deposed primary may have acknowledged, since
// the replicas that it waited for have replayed it. That failover has not kept a quorum's word. It is zero if none is known.
func (l *Leadership) Overrun() (overrun wal.Position) {
	for i := range l.members {
		old := &l.members[i]
		if !old.Primary || !l.history.Descends(old.History) || len(old.SyncStandbys) == 0 {
			continue
		}
		fork, _ := l.history.End(old.History.Timeline)
		names := old.SyncStandbys
		if old.SyncRule.InOrder {
			names = names[:min(len(names), old.SyncRule.Needs())] // The others count only in their absence.
		}
		past := l.count(func(j int) bool {
			m := &l.members[j]
			return !m.Primary && m.History.Equal(old.History) && m.Replayed > fork && slices.ContainsFunc(names, l.shard.Members[j].Named)
		})
		// Another server may have confirmed log in the successor's name, while that was silent.
		successor, kept := l.Primary(), wal.Seam{Replayed: fork, Resumed: wal.Never}
		confirmed := successor >= 0 && slices.ContainsFunc(old.Acknowledgers(), func(s origin.Standby) bool {
			return l.shard.Members[successor].Named(s.Name) && kept.Lacks(s.Flushed)
		})
		if past >= old.SyncRule.Needs() || confirmed {
			overrun = wal.Position{Timeline: old.History.Timeline, LSN: fork + 1}
		}
	}
	return overrun
}
