package pgmodel

import (
	"slices"
	"sort"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Sink receives a stream, as it leaves the member.
type Sink interface {
	Started(origin.StreamStart)
	Progress(commits []origin.Commit, through wal.LSN)
	Ended()
}

// Stream is a temporary slot and its sender. It names no timeline, and survives a promotion.
type Stream struct {
	member *Member
	sink   Sink
	// next indexes the first record that it has not looked at.
	next             int
	started, stopped bool

	// The slot retains the log after confirmed. pendingSince is when that last had to wait.
	confirmed    wal.LSN
	pendingSince virtual.Time
}

// NewStream returns a stream that has yet to Connect.
func (m *Member) NewStream(sink Sink) *Stream { return &Stream{member: m, sink: sink} }

// Connect starts to create the slot. On a replica that lasts until a record is forced on the primary.
func (s *Stream) Connect() {
	m := s.member
	m.awake.Pass(func() {
		if s.stopped || !m.Up() {
			s.Break()
			return
		}
		s.next, m.streams = m.replayed, append(m.streams, s)
		m.ForceRecord()
		m.later(300*time.Millisecond, s.copyStanding)
	})
}

// copyStanding starts a stream that is still waiting from where another stands, if one does.
func (s *Stream) copyStanding() {
	m := s.member
	i := slices.IndexFunc(m.streams, func(other *Stream) bool { return other.started })
	if s.started || s.stopped || i < 0 {
		return
	}
	s.next = sort.Search(m.replayed, func(j int) bool { return m.log[j].End > m.streams[i].confirmed })
	s.started, s.confirmed = true, m.log[s.next-1].End
	s.sink.Started(origin.StreamStart{After: s.confirmed, From: s.confirmed, Copied: true})
	m.decode()
}

// Break ends the stream and drops the slot.
func (s *Stream) Break() {
	if !s.stopped {
		s.stopped = true
		s.member.streams = slices.DeleteFunc(s.member.streams, func(other *Stream) bool { return other == s })
		s.sink.Ended()
	}
}

// Confirm acknowledges a position. A primary that accepts any name takes that for a replica's word.
func (s *Stream) Confirm(lsn wal.LSN) {
	m := s.member
	if s.stopped || lsn <= s.confirmed {
		return
	}
	s.confirmed, s.pendingSince = lsn, m.loop.Now()
	if m.writable() && slices.Contains(m.shard.syncStandbys, "*") {
		m.acknowledge(lsn, true)
	}
}

// Retaining returns how long the slot has held on to the log without a confirmation.
func (s *Stream) Retaining() virtual.Time {
	if !s.started || s.confirmed >= s.member.log[s.next-1].End {
		return 0
	}
	return s.member.loop.Now() - s.pendingSince
}

// Streams lists the member's slots.
func (m *Member) Streams() []*Stream { return slices.Clone(m.streams) }

// decode sends each stream what a replica has replayed, or a primary has flushed.
func (m *Member) decode() {
	for _, s := range m.streams {
		if !s.started {
			s.findStart()
		}
		if !s.started || s.next == m.replayed {
			continue
		}
		if s.Retaining() == 0 {
			s.pendingSince = m.loop.Now()
		}
		var commits []origin.Commit
		for _, r := range m.log[s.next:m.replayed] {
			if !r.Empty() && !r.unstreamed {
				commits = append(commits, r.streamed())
			}
		}
		s.next = m.replayed
		s.sink.Progress(commits, m.log[s.next-1].End)
	}
}

// findStart waits for a record of the running transactions, and then for those to end.
func (s *Stream) findStart() {
	m := s.member
	for ; s.next < m.replayed; s.next++ {
		if r := m.log[s.next]; r.kind == runningXacts {
			if len(r.open) > 0 {
				continue
			}
			if len(m.waiting) == 0 || m.waiting[0].record.End > r.End {
				s.next++
				s.started, s.confirmed = true, r.End
				s.sink.Started(origin.StreamStart{After: r.End, From: r.End})
			}
			return
		}
	}
}
