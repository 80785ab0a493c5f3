package proof

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// lagging is a shard whose primary is at 200 and whose replica a is verified, at 110. That has a receiver, unless that is zero.
// The primary shows the replica's connection under a name. If that is not "a", the connection could as well be a relay's.
func lagging(t *testing.T, name string, receiver origin.PID) *story {
	s := newStory(t, config.AcksPrimary)
	s.samples[p].Booted, s.samples[p].Resumed, s.samples[a].Receiver = 1, 100, receiver
	s.samples[p].Standbys = []origin.Standby{{PID: 1, Name: name}, {PID: 2}}
	s.rounds(p, a, b)
	s.move(p, 200)
	s.move(a, 110)
	if s.rounds(p, a, b); !s.Continuity.Verified(a) {
		t.Fatal("the replica is not verified")
	}
	return s
}

func TestAPromotionIsDoubtedIfTheReplicaCaughtUpOverANewConnectionUnseen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after     origin.PID
		heard, wantDoubts bool
	}{
		"over its old connection":       {before: 5, after: 5},
		"while the primary answered":    {after: 6, heard: true},
		"after it had lost its link":    {after: 6, wantDoubts: true},
		"after its link had lain still": {before: 5, after: 6, wantDoubts: true},
	} {
		for _, shown := range []string{"a", ""} {
			s := lagging(t, shown, c.before)
			s.rounds(a, b)
			s.samples[a].Receiver = c.after
			s.move(a, 200)
			if s.rounds(a, b); c.heard {
				s.rounds(p, a, b)
			}
			s.promote(a, 200)
			s.samples[a].Booted = 2
			if s.probe(a); s.Incarnation().Doubted != (c.wantDoubts || shown == "" && !c.heard) {
				t.Errorf("shown as %q, it caught up %s, and the incarnation is %+v", shown, name, s.Incarnation())
			}
		}
	}
}

func TestAPromotionThatIsSeenLateIsBelievedIfItLeftNoTimeForARestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ordered, silence, wantDoubts bool
		age                          time.Duration
	}{
		"named while the primary answered":   {},
		"named after a silence":              {silence: true, wantDoubts: true},
		"ordered while the primary answered": {ordered: true, age: 2 * time.Second},
		"ordered after a silence":            {ordered: true, silence: true, age: time.Hour, wantDoubts: true},
		"ordered long before it happened":    {ordered: true, wantDoubts: true},
	} {
		s := lagging(t, "a", 5)
		s.move(a, 200)
		s.promote(a, 200)
		promoted := &s.samples[a]
		promoted.Booted, promoted.Receiver = 2, 0
		promoted.Promotion.By, promoted.Clock = 1, origin.ServerTime(1+c.age.Microseconds())
		if c.silence {
			s.rounds()
		}
		record := s.Leadership.record.Name(s.servers[a], promoted.History)
		if c.ordered {
			record = s.Leadership.record.Order(s.servers[a])
		}
		record.Count++
		s.Leadership.Recall(s.now, record)
		s.rounds()
		s.probe(a)
		if got := s.Incarnation(); got.Booted != 2 || got.Doubted != c.wantDoubts {
			t.Errorf("it was %s, and the incarnation is %+v", name, got)
		}
	}
}

func TestAReplicaWitnessesARestartOnlyWithWhatItHadBefore(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		shown    string
		receiver origin.PID
		want     wal.LSN
	}{{"a", 5, 200}, {"a", 6, 110}, {"", 5, 110}, {"", 6, 110}} {
		s := lagging(t, c.shown, 5)
		s.rounds(a, b)
		s.samples[a].Receiver = c.receiver
		s.move(a, 200)
		s.probe(a)
		s.samples[p].Booted, s.samples[p].Resumed = 2, 300
		s.move(p, 400)
		s.rounds(p, a, b)
		s.move(a, 400)
		s.rounds(p, a, b)
		if got := s.Incarnation(); got.Continues != 1 || got.Witnessed != 400 || got.Inherited != c.want {
			t.Errorf("shown as %q, with receiver %d, the incarnation is %+v, want %d inherited", c.shown, c.receiver, got, c.want)
		}
	}
}

func TestAReplicaThatNeverFollowedARestoreInheritsNothingOfIt(t *testing.T) {
	t.Parallel()
	for _, shown := range []string{"a", ""} {
		s := lagging(t, shown, 0)
		s.samples[p].Booted, s.samples[p].Resumed = 2, 120
		s.move(p, 150)
		s.rounds(p, a, b)
		s.samples[p].Booted, s.samples[p].Resumed = 3, 200
		s.move(p, 400)
		s.move(a, 400)
		s.rounds(p, a, b)
		if got := s.Incarnation(); got.Continues != 2 || got.Inherited != 0 {
			t.Errorf("shown as %q, the incarnation is %+v", shown, got)
		}
	}
}

// The replica keeps its receiver, while the relay that it follows may have turned to a restored primary.
func TestAPromotionIsDoubtedIfTheReplicaCaughtUpThroughARelayUnseen(t *testing.T) {
	t.Parallel()
	s := lagging(t, "a", 5)
	s.samples[p].Standbys = []origin.Standby{{PID: 3, Name: "relay"}, oldB}
	s.rounds(p, a, b)
	s.rounds(a, b)
	s.move(a, 200)
	s.rounds(a, b)
	s.promote(a, 200)
	s.samples[a].Booted = 2
	if s.probe(a); !s.Incarnation().Doubted {
		t.Error("log of unknown origin counts as the old primary's")
	}
}

func TestAReplicaThatMayFollowAnUnseenRunIsNoWitness(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		receiver origin.PID
		held     wal.LSN
		proves   bool
	}{
		"it goes on over its connection": {1, 150, true},
		"its connection has ended":       {0, 100, true},
		"it has connected anew":          {3, 100, false},
		"it has log from an archive":     {0, 150, false},
	} {
		s := newStreaming(t, config.AcksQuorum, origin.Standby{PID: 1, Name: "a"}, origin.Standby{PID: 2, Name: "b"})
		s.rounds(a, b)
		s.samples[a].Receiver = c.receiver
		s.move(a, c.held)
		if s.rounds(a, b); (s.Newest().At == s.now) != c.proves {
			t.Errorf("%s, and the proof at %v is %+v", name, s.now, s.Newest())
		}
		s.samples[a].Receiver = 4
		s.move(p, c.held)
		s.rounds(p, a, b)
		s.proves(c.held, a, b)
	}
}

// The primary is last heard at 100, and replica a gets 200 from it. A run that nobody sees may have come before the next.
func TestEntriesOutliveARestartOnlyIfTheLogIsShownToBeTheSame(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		resumed, a, b wal.LSN
		witnessed     bool
	}{
		"the log goes on where it ended":        {200, 200, 100, true},
		"it goes on from further":               {900, 200, 100, false},
		"the replica then follows it":           {900, 1000, 100, true},
		"only a replica that lagged follows it": {900, 200, 1000, false},
	} {
		s := newStreaming(t, config.AcksQuorum, origin.Standby{PID: 1, Name: "a"}, origin.Standby{PID: 2, Name: "b"})
		s.samples[p].Booted, s.samples[p].Resumed = 1, 100
		s.rounds(p, a, b)
		s.move(a, 200)
		if s.rounds(a, b); s.Incarnation().Supplied != 200 {
			t.Fatalf("the incarnation is %+v", s.Incarnation())
		}
		s.samples[p].Booted, s.samples[p].Resumed = 2, c.resumed
		s.move(p, 1000)
		s.rounds(p, a, b)
		s.move(a, c.a)
		s.move(b, c.b)
		if s.rounds(p, a, b); (s.Incarnation().Witnessed >= 200) != c.witnessed || s.Continuity.Verified(a) != c.witnessed {
			t.Errorf("%s: verified is %t, in %+v", name, s.Continuity.Verified(a), s.Incarnation())
		}
	}
}

func TestAMemberWhoseNameWasUsedInItsSilenceIsNoWitness(t *testing.T) {
	t.Parallel()
	named := origin.Standby{PID: 1, Name: "a"}
	s := newStreaming(t, config.AcksQuorum, named, origin.Standby{PID: 2, Name: "b"})
	s.samples[p].Standbys, s.samples[b].Receiver = []origin.Standby{named, {PID: 3, Name: "b"}}, 0
	s.rounds(p, a)
	s.commit(p, 150) // which the borrower acknowledges, just before the primary dies
	s.rounds(a, b)
	s.provesNothing(a, b)

	s.samples[p].Standbys[1].PID, s.samples[b].Receiver = 4, 4
	s.move(a, 150)
	s.move(b, 150)
	s.rounds(p, a, b)
	s.proves(150, a, b)
}

// That is what a long partition leaves, or the crash of one of its processes.
func TestAPrimaryThatLostEveryConnectionInASilenceKeepsItsEntries(t *testing.T) {
	t.Parallel()
	if startsOverOnceSevered(t, 0) {
		t.Error("the shard starts over")
	}
}

// A machine that is rolled back with its memory, and writes as much again, shows a probe just the same.
func TestAKeeperStartsOverWhenANodeHasFoundARollback(t *testing.T) {
	t.Parallel()
	if !startsOverOnceSevered(t, 1) {
		t.Error("the positions of the discarded log stay")
	}
}

// startsOverOnceSevered has a primary come back with no connection, after a node has told of some rollbacks.
func startsOverOnceSevered(t *testing.T, told protocol.Count) bool {
	s := newStreaming(t, config.AcksQuorum, origin.Standby{PID: 1, Name: "a"}, origin.Standby{PID: 2, Name: "b"})
	s.probe(p)
	s.rounds(a, b)
	s.Continuity.HearOfRollbacks(&protocol.Lineage{Booted: s.Incarnation().Booted, History: s.Leadership.History(), Rollbacks: told})
	s.samples[p].Standbys, s.samples[p].Connection = nil, 2
	s.move(p, 300)
	return s.Observe(p, s.now+1, s.now+2, s.samples[p])
}

// The probes' sessions end first. The last record comes seconds later, and its sender exits at once.
func TestReplicasStayWitnessesThroughASlowShutdown(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		held           wal.LSN
		idle, ordinary bool
	}{
		"the checkpoint":                   {held: 220, ordinary: true},
		"aborts and the checkpoint":        {held: 900, ordinary: true},
		"more than a shutdown writes":      {held: 100_000},
		"as much, with no connection left": {held: 220, idle: true},
	} {
		s := newStreaming(t, config.AcksQuorum, origin.Standby{PID: 1, Name: "a"}, origin.Standby{PID: 2, Name: "b"})
		s.rounds(a, b)
		if s.samples[a].Receiver, s.samples[b].Receiver = 0, 0; c.idle {
			s.probe(a, b)
		}
		s.move(a, c.held)
		s.move(b, c.held)
		if s.rounds(a, b); (s.Newest().At == s.now) != c.ordinary {
			t.Errorf("they got %s, and the proof at %v is %+v", name, s.now, s.Newest())
		}
		s.promote(a, c.held)
		s.samples[a].Booted = 2
		if s.probe(a); s.Incarnation().Doubted == c.ordinary {
			t.Errorf("they got %s, and the incarnation is %+v", name, s.Incarnation())
		}
	}
}
