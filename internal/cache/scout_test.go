package cache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// lateFeed is a lone node that was fed two rows up to position 100, longer than the bound ago.
type lateFeed struct {
	*Cache
	now    clock.Instant
	report protocol.Report
	// wanted is the node's last request for a fill.
	wanted protocol.Want
	// scoutFrom has each of its requests for a scout's piece.
	scoutFrom []wal.LSN
}

func loneNode() Config {
	return Config{Map: placement.New([]placement.Node{{ID: "n", State: placement.Active}}),
		Spec: config.Spec{Shards: []config.Shard{{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}}}}
}

func newLateFeed() *lateFeed { return newLateFeedIn(memory.NewSeeded(1<<20, 1), nil) }

func newLateFeedIn(entries *memory.Memory, lose func(Loss)) *lateFeed {
	c := &lateFeed{now: clock.Instant(time.Hour)}
	c.Cache = New(Options{Self: "n", Memory: entries, Lose: lose, Send: func(_ placement.NodeID, m protocol.Message) {
		if m.Want != nil {
			c.wanted = *m.Want
		}
		if m.Poll != nil && m.Poll.ScoutFrom != 0 {
			c.scoutFrom = append(c.scoutFrom, m.Poll.ScoutFrom)
		}
	}})
	c.Configure(c.now, loneNode())
	facts := &protocol.Facts{
		Catalog: &origin.Catalog{Fingerprint: 1, Tables: []origin.Table{{Table: keyspace.Table{
			Name: "t", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1}}}}},
		Ownership: &origin.Ownership{Epoch: 1, Claims: []origin.Claim{{Epoch: 1, Owned: true}}},
	}
	c.report = protocol.Report{
		LogIdentity: protocol.LogIdentity{History: wal.History{System: 1, Timeline: 1}, Incarnation: protocol.Incarnation{Member: "m0", Booted: 1e6}},
		FactsState:  protocol.FactsState{Facts: facts, Version: facts.Version()},
		FeedState:   protocol.FeedState{Source: new(protocol.Source)},
		GuardState:  protocol.GuardState{Guard: true},
	}
	c.hear(&protocol.Feed{To: 100, Horizon: c.now, Commits: []origin.Commit{changing(90, "t:1"), changing(100, "t:2")}}, nil)
	c.now = c.now.Add(5 * time.Second)
	return c
}

func changing(at wal.LSN, key string) origin.Commit {
	return origin.Commit{End: at, Changes: []origin.Change{{Key: key, Slot: keyspace.SlotOf([]byte(key)), Row: []byte("{}")}}}
}

func (c *lateFeed) hear(feed *protocol.Feed, piece *protocol.Scouted) {
	if feed != nil {
		c.report.Head = max(c.report.Head, feed.To)
	}
	report := c.report
	report.Feed, report.Scouted = feed, piece
	c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration, Report: &report})
}

func (c *lateFeed) scout(from, to wal.LSN, commits ...origin.Commit) {
	c.hear(nil, &protocol.Scouted{From: from, To: to, Commits: commits, Horizon: c.now})
}

// fork promotes another member at a position, and feeds the node that far.
func (c *lateFeed) fork(at wal.LSN) {
	c.report.History = wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: at}}}
	c.report.Incarnation = protocol.Incarnation{Member: "m1", Booted: 2e6}
	c.hear(&protocol.Feed{From: 100, To: at, Horizon: c.now}, nil)
}

// expect reads a key with a token for a position of the present timeline, after every horizon.
func (c *lateFeed) expect(t *testing.T, when, key string, lsn wal.LSN, hit bool) {
	t.Helper()
	read := &Read{Key: []byte(key), Mode: Session, Arrived: c.now.Add(time.Millisecond),
		Token: token.Append(nil, []token.Part{{Epoch: 1, Incarnation: token.IncarnationOf(c.report.Incarnation.Booted),
			Position: wal.Position{Timeline: c.report.History.Timeline, LSN: lsn}}})}
	if c.Try(read, new(Answer)) != hit {
		t.Errorf("%s, %s at %d: want a hit to be %t", when, key, lsn, hit)
	}
}

func TestAScoutSpeaksForUnchangedKeysAsFarAsItHasSeenWithoutAGap(t *testing.T) {
	c := newLateFeed()
	c.expect(t, "with no scout", "t:1", 100, false)
	c.scout(100, 200, changing(150, "t:2"))
	c.expect(t, "scouted", "t:1", 200, true)
	c.expect(t, "scouted", "t:1", 201, false)
	c.expect(t, "scouted", "t:2", 100, false)

	c.scout(300, 400)
	c.expect(t, "after a gap", "t:1", 400, false)
	c.scout(100, 300, changing(150, "t:2"), changing(250, "t:2"))
	c.scout(100, 200, changing(150, "t:2"))
	c.hear(&protocol.Feed{From: 100, To: 150, Commits: []origin.Commit{changing(150, "t:2")}}, nil)
	c.scout(300, 300)
	c.expect(t, "with one of two changes fed", "t:2", 150, false)
	c.hear(&protocol.Feed{From: 150, To: 250, Commits: []origin.Commit{changing(250, "t:2")}}, nil)
	c.expect(t, "with both fed", "t:2", 300, true)
}

func TestAForkVoidsWhatAScoutSawBeyondIt(t *testing.T) {
	c := newLateFeed()
	c.scout(100, 200)
	c.fork(120)
	c.expect(t, "after the fork", "t:1", 120, true)
	c.expect(t, "after the fork", "t:1", 200, false)
}

// The first scout may have read a second server that took the same timeline number.
func TestANewHistoryVoidsWhatAScoutSawBeforeItsFork(t *testing.T) {
	c := newLateFeed()
	c.scout(100, 200)
	c.report.History = wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 300}}}
	c.report.Incarnation = protocol.Incarnation{Member: "m1", Booted: 2e6}
	c.hear(&protocol.Feed{From: 100, To: 100}, nil)
	c.scout(100, 310, changing(150, "t:2"))
	c.expect(t, "unchanged in both logs", "t:1", 310, true)
	c.expect(t, "changed in the new primary's log", "t:2", 310, false)
}

func bulk(at wal.LSN, keys int) origin.Commit {
	commit := origin.Commit{End: at}
	for id := range keys {
		commit.Changes = append(commit.Changes, origin.Change{Key: fmt.Sprint("t:", 2+id), Op: origin.Invalidate})
	}
	return commit
}

func TestANodeAsksForOnePieceOfAScoutsAtATime(t *testing.T) {
	c := newLateFeed()
	poll := func() clock.Instant {
		c.now = c.now.Add(PollInterval)
		c.Tick(c.now)
		return c.now
	}
	expect := func(when string, want ...wal.LSN) {
		t.Helper()
		if !slices.Equal(c.scoutFrom, want) {
			t.Errorf("%s, the node asked for pieces from %v, want %v", when, c.scoutFrom, want)
		}
		c.scoutFrom = nil
	}
	c.report.Polled = c.now
	c.hear(nil, nil)
	c.scoutFrom = nil

	first, _, _ := poll(), poll(), poll()
	expect("with no answer", 100)
	c.report.Polled = first
	c.scout(100, 200, bulk(200, 20_000))
	expect("after a piece that was cut", 200)
	c.report.Polled = poll()
	expect("while the rest may be on its way")
	c.hear(nil, nil)
	poll()
	expect("once that is seen to be lost", 200)
}

func TestAScoutsKeysGiveTheCollectorNoWork(t *testing.T) {
	const keys = 50_000
	c, commit := newLateFeed(), bulk(100, keys)
	allocations := testing.AllocsPerRun(1, func() {
		commit.End += 100
		c.scout(commit.End-100, commit.End, commit)
	})
	if allocations > keys/100 {
		t.Errorf("%d keys took %v allocations", keys, allocations)
	}
	c.expect(t, "scouted", "t:1", commit.End, true)
	c.expect(t, "scouted", "t:2", 100, false)
}

func BenchmarkHitByScout(b *testing.B) {
	for name, late := range map[string]time.Duration{"on time": -5 * time.Second, "late": 0} {
		b.Run(name, func(b *testing.B) {
			c := newLateFeed()
			c.scout(100, 200, changing(150, "t:2"))
			read, answer := &Read{Key: []byte("t:1"), Arrived: c.now.Add(late)}, new(Answer)
			b.ReportAllocs()
			for b.Loop() {
				if !c.Try(read, answer) {
					b.Fatal("a miss")
				}
			}
		})
	}
}
