package pgmodel

import (
	"slices"
	"sort"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Scout reads keys from all the log that a replica holds, replayed or not, on one timeline. It is
// blind to a change of the catalog that no stream would hear of.
type Scout struct {
	// Apart says that the backlog is too short to be summed up.
	Apart bool
	Start origin.ScoutStart

	member      *Member
	run         int
	sameCatalog bool
	// next indexes the first record that it has not looked at.
	next int
}

// restart returns the promise of the member's least advanced slot, or zero.
func (m *Member) restart() (r origin.Restart) {
	for _, s := range m.streams {
		if s.started && (r.After == 0 || s.confirmed < r.After) {
			r = origin.Restart{From: s.confirmed, After: s.confirmed}
		}
	}
	return r
}

// NewScout returns nil unless the member is running, and has a slot if the request needs one.
func (m *Member) NewScout(request origin.ScoutRequest) *Scout {
	if request.From == 0 {
		request.From, request.After = m.restart().From, max(request.After, m.restart().After)
	}
	if !m.active() || request.From == 0 {
		return nil
	}
	start := origin.ScoutStart{After: request.After, Timeline: m.history().Timeline, Fingerprint: m.visible(nil).catalog.Fingerprint, Described: m.tip().End}
	return &Scout{Start: start, member: m, run: m.run, sameCatalog: request.SameCatalog,
		next: sort.Search(len(m.log), func(i int) bool { return m.log[i].End > start.After })}
}

// Read returns the commits since the last call, or false if the scout has ended.
func (s *Scout) Read() (commits []origin.Commit, through wal.LSN, ok bool) {
	m := s.member
	if m.run != s.run || s.next == 0 {
		return nil, 0, false
	}
	for ; m.active() && s.next < m.flushed(); s.next++ {
		r := m.log[s.next]
		commit := r.KeysOnly()
		switch {
		case r.history.Timeline > s.Start.Timeline, s.sameCatalog && r.kind == tableCommit:
			return nil, 0, false
		case r.Empty():
		case r.End <= s.Start.Described && len(commits) > 0 && !s.Apart:
			summary := &commits[0]
			summary.XID = 0
			summary.End, summary.Changes, summary.Tables = r.End, append(summary.Changes, commit.Changes...), slices.Concat(summary.Tables, r.Tables)
			if r.Filter != nil {
				summary.Tables = m.shard.store.everyTable("too many keys")
			}
		default:
			commits = append(commits, commit)
		}
	}
	return commits, m.log[s.next-1].End, true
}

// Inside returns the end of the last whole record that the scout has read, and of the log that its member holds if it has read all.
func (s *Scout) Inside() (from, to wal.LSN) {
	m := s.member
	from = m.log[s.next-1].End
	if s.next < len(m.log) {
		return from, from
	}
	return from, max(from, m.receiveLSN())
}

// Survey returns the stamp of the last commit up to a position, or zero if the member cannot send that log.
func (m *Member) Survey(request origin.SurveyRequest) origin.Stamp {
	if !m.active() || m.tip().End < request.Through || request.History.Shared(*m.tip().history) < request.Through {
		return 0
	}
	for _, r := range slices.Backward(m.log) {
		if r.End <= request.Through && r.kind != runningXacts {
			return r.stamp()
		}
	}
	return m.log[0].stamp()
}

// LookBack answers as package scout would.
func (m *Member) LookBack(request origin.Lookback, history wal.History) origin.LookbackResult {
	switch stamp := m.Survey(origin.SurveyRequest{Through: request.Landmark.Through, History: history}); {
	case stamp == 0:
		return origin.LookbackResult{Outcome: origin.LogUnread}
	case stamp != request.Landmark.Stamp:
		return origin.LookbackResult{Outcome: origin.LandmarkMissing}
	}
	result := origin.LookbackResult{Outcome: origin.LandmarkFound}
	counts := func(r *Record) bool { return r.interrupts != 0 && request.After < r.End && r.End < request.Through }
	if i := slices.IndexFunc(m.log, counts); i >= 0 {
		result.Interrupted = m.log[i].interrupts
	}
	return result
}

func (r *Record) stamp() origin.Stamp { return origin.StampOf(r.End, uint64(r.flushed)) }
