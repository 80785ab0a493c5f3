package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
)

// promotedAgain is a shard whose primary crashed at a position, with the replicas at 100, and is promoted at 900.
func promotedAgain(t *testing.T, crashed wal.LSN) *story {
	s := newStory(t, config.AcksQuorum)
	s.move(p, crashed)
	s.rounds(p, a, b)
	s.samples[p].Primary, s.samples[p].Started, s.samples[p].Booted, s.samples[p].Backlog = false, 11, 2, true
	s.move(p, 900)
	s.rounds(p, a, b)
	s.promote(p, 900)
	s.probe(p)
	return s
}

// follow has a replica replay the primary's next record.
func (s *story) follow(member int) {
	s.probe(p, a, b)
	s.samples[member].History = s.samples[p].History
	s.move(p, 1000)
	s.move(member, 1000)
}

func TestAPrimaryThatIsPromotedAgainKeepsItsEntriesIfAReplicaFollowsIt(t *testing.T) {
	t.Parallel()
	s := promotedAgain(t, 100)
	s.follow(a)
	s.rounds(p, a, b)
	s.rounds(p, a, b)
	if got := s.Incarnation(); got.Booted != 2 || got.Lost || !s.Continuity.Verified(a) {
		t.Errorf("the incarnation is %+v; the replica is verified: %t", got, s.Continuity.Verified(a))
	}
	s.proves(1000, p, a, b)
}

func TestAPrimaryThatIsPromotedAgainWithLogOfUnknownOriginIsDoubted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		crashed wal.LSN
		then    func(*story)
	}{
		"no replica follows":      {100, func(*story) {}},
		"one that lagged follows": {200, func(s *story) { s.follow(a) }},
		"one that restarted follows": {100, func(s *story) {
			s.samples[a].Started = 12
			s.follow(a)
		}},
		"it is promoted once more": {100, func(s *story) {
			h := &s.samples[p].History
			h.Timeline, h.Forks = 3, append(h.Forks, wal.Position{Timeline: 2, LSN: 900})
		}},
	} {
		s := promotedAgain(t, c.crashed)
		c.then(s)
		for range 20 {
			if s.Incarnation().Doubted {
				break
			}
			if s.Incarnation().Booted != 0 || s.Continuity.Verified(p) || s.Continuity.Verified(a) || s.Newest().At != 0 || s.Unanimous() != 0 {
				t.Fatalf("%s, and its log is in use: %+v, %+v", name, s.Incarnation(), s.Newest())
			}
			s.probe(p, a, b)
		}
		if !s.Incarnation().Doubted || s.Continuity.Verified(b) {
			t.Errorf("%s: the incarnation is %+v; the other replica is verified: %t", name, s.Incarnation(), s.Continuity.Verified(b))
		}
	}
}

func TestAPrimaryThatIsPromotedAgainKeepsItsEntriesIfItsFollowersAnswerFirst(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(*story, ...int){"just before it": (*story).probe, "long before it": (*story).rounds} {
		s := newStory(t, config.AcksQuorum)
		s.rounds(p, a, b)
		s.samples[p].Started, s.samples[p].Booted = 11, 2
		s.promote(p, 900)
		for _, member := range []int{p, a, b} {
			s.samples[member].History = s.samples[p].History
			s.move(member, 950)
		}
		wait(s, a, b)
		s.probe(p)
		s.follow(a)
		s.rounds(p, a, b)
		if got := s.Incarnation(); got.Booted != 2 || got.Lost {
			t.Errorf("they answer %s, and the incarnation is %+v", name, got)
		}
	}
}
