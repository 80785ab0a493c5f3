package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// askAgain sends the next round of probes.
func (s *script) askAgain() {
	s.now = s.now.Add(200 * time.Millisecond)
	s.Step(s.now)
}

func (s *script) slotIsMade() {
	s.now = s.now.Add(time.Millisecond)
	s.StreamStarted(s.now, s.streamID, origin.StreamStart{After: 100})
}

func TestAReplicasSlotEndsOldWritersOnlyOnceThatRunHasAnsweredAgain(t *testing.T) {
	const primary, replica = 0, 1
	for _, c := range []struct {
		answer string
		member int
		early  bool
		before func(*script)
		want   wal.LSN
	}{
		{answer: "a later one", member: replica, want: 100},
		{answer: "to a probe from before the slot", member: replica, early: true, want: wal.Never},
		{answer: "of another member", member: primary, want: wal.Never, before: func(s *script) { s.samples[primary].Started = s.samples[replica].Started }},
		// It was promoted on the side, rewound, and promoted in earnest. Only the probe says when the writers ended.
		{answer: "of another run", member: replica, want: 200, before: func(s *script) {
			m := &s.samples[replica]
			m.Started, m.Booted, m.Held, m.Replayed, m.After, m.Straddled = 10, 10, 200, 200, 200, nil
			s.promote(replica)
		}},
		{answer: "from past a fork", member: replica, want: wal.Never, before: func(s *script) {
			s.promote(replica)
			m := &s.samples[replica]
			m.Primary, m.Held, m.Replayed = false, 120, 120
		}},
	} {
		t.Run(c.answer, func(t *testing.T) {
			s := newStraddle()
			if s.source != replica {
				t.Fatalf("the stream is on member %d", s.source)
			}
			if c.early {
				s.askAgain()
				s.slotIsMade()
			} else {
				s.slotIsMade()
				s.askAgain()
			}
			if c.before != nil {
				c.before(s)
			}
			if s.Probed(s.now, c.member, s.samples[c.member]); s.stream.WritersEnded() != c.want {
				t.Errorf("writers ended at %v, want %v", s.stream.WritersEnded(), c.want)
			}
		})
	}
}

func TestThePrimarysSlotEndsOldWritersAtOnce(t *testing.T) {
	s := newStraddleAmong("primary")
	if s.slotIsMade(); s.stream.WritersEnded() != 100 {
		t.Errorf("writers ended at %v, want 100", s.stream.WritersEnded())
	}
}
