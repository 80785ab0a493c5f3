package proof

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// An unlisted server is promoted. Its only follower is then promoted in turn, and is about to be named.
func TestAHistoryIsNotGivenUpWhileItsPromotedFollowerAwaitsItsNaming(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.Leadership.Recall(s.now, s.Leadership.record.Name(s.servers[p], s.samples[p].History))
	s.promote(a, 100)
	s.samples[a].Primary = false
	s.probe(a)
	s.probe(p, a, b)

	promoted := &s.samples[a]
	promoted.Primary, promoted.Interlock.Closed = true, true
	promoted.History = wal.History{System: 7, Timeline: 3, Forks: []wal.Position{{Timeline: 1, LSN: 100}, {Timeline: 2, LSN: 120}}}
	if s.probe(a, p, b); s.Leadership.History().Timeline != 2 {
		t.Fatalf("the ledger has gone to timeline %d", s.Leadership.History().Timeline)
	}
	s.Silent(a, s.now)
	if s.probe(p, b); s.Leadership.History().Timeline != 1 {
		t.Errorf("it never took a write and is gone, but the ledger is on timeline %d", s.Leadership.History().Timeline)
	}
}

// The follower of a new primary that this keeper does not list falls silent.
func TestTheLastAnswerFromALaterHistoryDoesNotShowThatItWasUndone(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.samples[p].Interlock.Seal = 1
	record := s.Leadership.record.Name(s.servers[p], s.samples[p].History)
	record.Seal = 1
	s.Leadership.Recall(s.now, record)
	s.promote(a, 100)
	s.samples[a].Primary = false
	s.probe(a)
	s.Silent(a, s.now)
	if s.probe(p, b); s.Leadership.History().Timeline != 1 {
		t.Fatalf("the ledger is on timeline %d", s.Leadership.History().Timeline)
	}
	if s.probe(p, b); s.Unanimous() != 0 {
		t.Error("the old timeline is unanimous, though the record has not been read")
	}
	if s.RecordRead(s.now, s.now); s.Unanimous() != s.now {
		t.Error("the record does not speak for the silent member")
	}
}

// A marked member is promoted for a test before this keeper hears of the mark. It is rewound, and marked in.
func TestAnAnswerFromBeforeAMarkNamesNobody(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.Leadership.Recall(s.now, s.Leadership.record.Name(s.servers[p], s.samples[p].History))
	s.promote(a, 100)
	s.samples[a].Interlock.Closed = true
	s.probe(p, a, b)
	for _, out := range []bool{true, false} {
		shard := s.shard
		shard.Members = slices.Clone(shard.Members)
		shard.Members[a].Out = out
		s.Leadership.Reconfigure(s.now, shard)
	}
	if next, _ := s.NextRecord(s.now, nil); next.Server != s.servers[p] {
		t.Fatalf("%s is named", next.Server)
	}
	s.probe(a)
	if next, _ := s.NextRecord(s.now, nil); next.Server != s.servers[a] {
		t.Errorf("it still answers as promoted, but %s is named", next.Server)
	}
}

func TestNothingOfARestoredLogIsSecureForLyingBeforeAnOldFork(t *testing.T) {
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	backup := s.samples
	for i := range s.samples {
		s.move(i, 500)
	}
	s.connect(origin.Standby{PID: 1, Name: "a", Flushed: 500}, origin.Standby{PID: 2, Name: "b", Flushed: 500})
	s.proves(500, p, a, b)
	s.promote(a, 500)
	s.probe(a, b)

	s.samples = backup
	for i := range s.samples {
		s.samples[i].Started += 10
	}
	s.move(p, 200)
	s.announce(p)
	s.rounds(p, a, b)
	if history, secure := s.Leadership.History(), s.Durability.Secure(); history.Timeline != 1 || secure > 100 {
		t.Errorf("timeline %d is secure through %v, though the replicas hold 100", history.Timeline, secure)
	}
	if owed := s.Durability.acknowledged; owed > 200 {
		t.Errorf("the log ends at 200, but each proof must cover %v", owed)
	}
}
