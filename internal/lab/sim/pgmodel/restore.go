package pgmodel

import (
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// undoing is a loss of log that no new timeline number tells of.
type undoing struct {
	// firstAck is when a write was first acknowledged afterwards, or zero.
	firstAck virtual.Time
	// stopped is when a restore stopped every member, or zero.
	stopped virtual.Time
	// noticed is when every keeper had heard from a primary that was reinstated unheard, and zero for any other loss.
	noticed    virtual.Time
	withMemory bool
}

// WasRolledBack reports whether some run of the primary has written two logs.
func (s *Shard) WasRolledBack() bool {
	return slices.ContainsFunc(s.undoings, func(u *undoing) bool { return u.withMemory })
}

// Undone reports whether the record was lost with no new timeline number to tell of it.
func (r *Record) Undone() bool { return r.undoneBy != nil }

// ByTwin reports whether the record was written by a twin of the primary, or by another server with its timeline's number.
// A token names no fork, so its position is then one of the surviving history.
func (r *Record) ByTwin() bool {
	return r.Lost && !r.Undone() && r.Shard.Primary.tip().history.Contains(r.Position())
}

// HasLostLog reports whether the member has records that the primary lacks.
func (m *Member) HasLostLog() bool { return !m.isPrefixOf(m.shard.Primary) }

// Flushed is when its primary flushed it.
func (r *Record) Flushed() virtual.Time { return r.flushed }

// Outlived reports whether its primary may have run on for so long after flushing it.
func (r *Record) Outlived(by time.Duration) bool {
	return r.undoneBy == nil || r.undoneBy.stopped == 0 || r.undoneBy.stopped >= r.flushed+by
}

// undo discards the primary's log from an index on, unless that would undo a step of a move.
func (s *Shard) undo(from int) bool {
	dropped := s.Primary.log[from:]
	if slices.ContainsFunc(dropped, func(r *Record) bool { return r.moved }) {
		return false
	}
	u := new(undoing)
	for _, r := range dropped {
		r.Lost, r.SeemedSafe, r.undoneBy = true, true, u
	}
	s.undoings = append(s.undoings, u)
	return true
}

// Snapshot notes what the members have on disk, but for the spared. Restoring that leaves them all down, and reports
// whether the operator was willing to.
func (s *Shard) Snapshot(spared ...*Member) (restore func() bool) {
	return s.snapshot(s.Members, spared)
}

func (s *Shard) snapshot(stopped, spared []*Member) (restore func() bool) {
	primary, logs, disks := s.Primary, map[*Member][]*Record{}, map[*Member]disk{}
	for _, m := range s.Members {
		logs[m], disks[m] = slices.Clone(m.log), m.disk
	}
	return func() bool {
		if s.Primary != primary || !s.undo(len(logs[primary])) {
			return false
		}
		s.undoings[len(s.undoings)-1].stopped = s.store.loop.Now()
		for _, m := range stopped {
			if m.Crash(); slices.Contains(spared, m) {
				continue
			}
			m.log, m.disk = slices.Clone(logs[m]), disks[m]
			m.shown, m.replayed = len(m.log), len(m.log)
		}
		return true
	}
}

// SnapshotMachines is Snapshot with the members' memory. They go on under the names of their runs, and only lose their connections. The spared keep theirs.
func (s *Shard) SnapshotMachines(spared ...*Member) (rollBack func() bool) {
	taken := slices.DeleteFunc(slices.Clone(s.Members), func(m *Member) bool { return slices.Contains(spared, m) })
	restore := s.snapshot(taken, nil)
	return func() bool {
		if !restore() {
			return false
		}
		s.undoings[len(s.undoings)-1].withMemory = true
		for _, m := range taken {
			started, resumed, clean, disk := m.started, m.resumed, m.clean, m.disk
			m.Start()
			m.started, m.resumed, m.clean, m.disk = started, resumed, clean, disk
		}
		return true
	}
}

// PromoteAgain crashes the primary and promotes a replica that never followed it, which thus picks
// the same timeline number. It reports whether it could.
func (s *Shard) PromoteAgain(m *Member) bool {
	old := s.Primary
	if m.primary || m.barred || !m.active() || !m.isPrefixOf(old) ||
		m.tip().history.Timeline+1 != old.tip().history.Timeline || !s.undo(len(m.log)) {
		return false
	}
	old.Crash()
	s.Primary = m
	s.Promotions++
	m.promote()
	return true
}

// TakeBack is Reinstate, after which the other members are rewound to the old primary's timeline.
func (s *Shard) TakeBack(old *Member) bool {
	if !s.Reinstate(old) {
		return false
	}
	for _, m := range s.Members {
		s.Rejoin(m)
	}
	return true
}

// Reinstate undoes the last promotion in favour of the old primary, which never heard of it. It reports whether it could.
func (s *Shard) Reinstate(old *Member) bool {
	shared := old.sharedWith(s.Primary)
	if old == s.Primary || !old.primary || !s.undo(shared) {
		return false
	}
	for _, r := range old.log[shared:] {
		r.Lost = false
		if old.Sealed() {
			r.Regained = old.loop.Now()
		}
	}
	s.firstAcks = slices.DeleteFunc(s.firstAcks, func(a firstAck) bool { return a.history == s.Primary.tip().history })
	s.Primary = old
	return true
}

// unnoticed is Record.Regained while the keepers have yet to hear from a reinstated primary.
const unnoticed virtual.Time = math.MaxInt64

// ReinstateUnheard is Reinstate for a primary that keepers may take for dead. With the interlock, what it has or
// adds past the fork is owed only from Notice on.
func (s *Shard) ReinstateUnheard(old *Member) {
	shared := old.sharedWith(s.Primary)
	if s.Reinstate(old) && old.Sealed() {
		s.Unheard, s.UnheardSince = old, old.loop.Now()
		s.undoings[len(s.undoings)-1].noticed = unnoticed
		for _, r := range old.log[shared:] {
			r.Regained = unnoticed
		}
	}
}

// Notice says that every keeper has heard from the reinstated primary.
func (s *Shard) Notice() {
	for _, r := range s.Unheard.log {
		r.Regained = min(r.Regained, s.store.loop.Now())
	}
	for _, u := range s.undoings {
		u.noticed = min(u.noticed, s.store.loop.Now())
	}
	s.Unheard = nil
}

// HasMoreThan reports whether the member's log is longer than another's.
func (m *Member) HasMoreThan(other *Member) bool { return len(m.log) > len(other.log) }
