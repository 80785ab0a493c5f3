package cache

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func (c *lateFeed) hearFacts(fingerprint origin.Fingerprint, since, through wal.LSN) {
	facts, catalog := *c.report.Facts, *c.report.Facts.Catalog
	facts.Catalog, facts.Since, catalog.Fingerprint = &catalog, since, fingerprint
	catalog.Tables = []origin.Table{catalog.Tables[0]}
	catalog.Tables[0].Version.Shape = origin.Mark(fingerprint)
	c.report.Facts, c.report.Version, c.report.FactsThrough = &facts, facts.Version(), through
	c.hear(nil, nil)
}

// A primary flushes a catalog change before it shows it, so two keepers can see different facts at one position.
func TestAtOnePositionOnlyFactsFirstSeenNoEarlierAreAdopted(t *testing.T) {
	c := newLateFeed()
	s := c.shard(0).feed
	c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
	for _, step := range []struct {
		reported origin.Fingerprint
		since    wal.LSN
		want     origin.Fingerprint
	}{{2, 100, 2}, {1, 0, 2}, {3, 100, 3}} {
		c.hearFacts(step.reported, step.since, 100)
		if got := s.Facts.Catalog.Fingerprint; got != step.want {
			t.Errorf("after %+v the node has the facts %d", step, got)
		}
		if v := s.Published.Load(); v.Horizon > v.Table([]byte("t:")).Entries.Proven {
			t.Errorf("after %+v the node keeps a horizon from under other facts", step)
		}
	}
}

func TestFactsThatArriveLateEndTheTrackingOfAllThatWasApplied(t *testing.T) {
	c := newLateFeed()
	c.hear(&protocol.Feed{From: 100, To: 200, Horizon: c.now}, nil)
	c.hearFacts(2, 150, 200)
	if floor := c.knowledge.Layout().View(0).Table([]byte("t:")).Entries.Floor; floor != 200 {
		t.Errorf("entries are tracked from %d on", floor)
	}
}

type lastAnswer struct{ got Answer }

func (a *lastAnswer) Answer(answer Answer) { a.got = answer }

func TestATablesProblemIsFinalOnlyWhileItIsKnownToLast(t *testing.T) {
	for _, keyless := range []bool{false, true} {
		c := newLateFeed()
		c.alter(100, func(catalog *origin.Catalog) {
			if catalog.Tables[0].Problem = "not published"; keyless {
				catalog.Tables[0].Key = nil
			}
		})
		expect := func(when string, want Status) {
			t.Helper()
			var caller lastAnswer
			if c.Await(c.now, &Read{Key: []byte("t:1"), Arrived: c.now}, c.now, &caller); caller.got.Status != want || !strings.Contains(caller.got.Reason, "not published") {
				t.Errorf("%s, with keyless %t: %+v", when, keyless, caller.got)
			}
		}
		c.report.Incarnation.Seen = c.now
		c.hear(nil, nil)
		expect("with no stream", Invalid)
		c.now = c.now.Add(protocol.Bound)
		c.hear(nil, nil)
		expect("after a pause, and a report from before it", Refused)
		c.feed(110)
		expect("with a proof", Invalid)
	}
}

// A reload ends once the nodes have the settings, which is before any keeper has read the new table's catalog.
func TestAReadOfATableThatWasJustAddedCanBeRetried(t *testing.T) {
	c := newLateFeed()
	c.knowledge.Change(func(l *fresh.Layout) { l.Expect([]config.Table{{Name: "t"}, {Name: "added"}}) })
	for key, want := range map[string]Status{"added:1": Refused, "add:1": Invalid, "added": Invalid, "t:01": Invalid} {
		var caller lastAnswer
		c.Await(c.now, &Read{Key: []byte(key), Arrived: c.now}, c.now, &caller)
		if caller.got.Status != want {
			t.Errorf("%s: %+v", key, caller.got)
		}
	}
}

// Otherwise the shard seems to own a bucket after another has taken it, which passes for a restore.
func TestAtOnePositionANodeNeverGoesBackToAnEarlierEpoch(t *testing.T) {
	c := newLateFeed()
	c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
	before := c.report.Facts.Ownership
	after := *before
	after.Epoch++
	for _, reported := range []*origin.Ownership{&after, before} {
		facts := *c.report.Facts
		facts.Ownership, c.report.Facts = reported, &facts
		c.hearFacts(facts.Catalog.Fingerprint, 100, 100)
		if got := c.shard(0).feed.Facts.Ownership.Epoch; got != after.Epoch {
			t.Errorf("after a report of epoch %d the node has %d", reported.Epoch, got)
		}
	}
}
