package pgmodel

import (
	"slices"
	"sort"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// Scout reads keys from all the log that a replica holds, replayed or not, on one timeline. It is
// blind to a change of the catalog that no stream would hear of.
type Scout struct {
	Start origin.ScoutStart

	member *Member
	run    int
	// next indexes the first record that it has not looked at.
	next int
}

// NewScout returns nil unless the member is a running replica with a slot.
func (m *Member) NewScout(after wal.LSN) *Scout {
	confirmed := wal.Never
	for _, s := range m.streams {
		if s.started {
			confirmed = min(confirmed, s.confirmed)
		}
	}
	if !m.active() || m.primary || confirmed == wal.Never {
		return nil
	}
	start := origin.ScoutStart{After: max(after, confirmed), Timeline: m.history().Timeline, Fingerprint: m.visible(nil).catalog.Fingerprint}
	return &Scout{Start: start, member: m, run: m.run,
		next: sort.Search(len(m.log), func(i int) bool { return m.log[i].End > start.After })}
}

// Read returns the commits since the last call, or false if the scout has ended.
func (s *Scout) Read() (commits []origin.Commit, through wal.LSN, ok bool) {
	m := s.member
	if m.run != s.run || s.next == 0 {
		return nil, 0, false
	}
	for ; m.active() && s.next < len(m.log); s.next++ {
		r := m.log[s.next]
		if r.Flush || r.history.Timeline != s.Start.Timeline {
			return nil, 0, false
		}
		if changes := slices.Clone(r.Changes); len(changes) > 0 {
			for i := range changes {
				changes[i].Op, changes[i].Row = origin.Invalidate, nil
			}
			commits = append(commits, origin.Commit{End: r.End, XID: r.XID, Changes: changes})
		}
	}
	return commits, m.log[s.next-1].End, true
}
