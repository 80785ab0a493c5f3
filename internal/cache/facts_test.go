package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

func (c *lateFeed) hearFacts(fingerprint origin.Fingerprint, since, through wal.LSN) {
	facts, catalog := *c.report.Facts, *c.report.Facts.Catalog
	facts.Catalog, facts.Since, catalog.Fingerprint = &catalog, since, fingerprint
	c.report.Facts, c.report.Version, c.report.FactsThrough = &facts, facts.Version(), through
	c.hear(nil, nil)
}

// A primary flushes a catalog change before it shows it, so two keepers can see different facts at one position.
func TestAtOnePositionOnlyFactsFirstSeenNoEarlierAreAdopted(t *testing.T) {
	c := newLateFeed()
	s := c.layout.Load().shards[0]
	c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
	for _, step := range []struct {
		reported origin.Fingerprint
		since    wal.LSN
		want     origin.Fingerprint
	}{{2, 100, 2}, {1, 0, 2}, {3, 100, 3}} {
		c.hearFacts(step.reported, step.since, 100)
		if got := s.facts.Catalog.Fingerprint; got != step.want {
			t.Errorf("after %+v the node has the facts %d", step, got)
		}
		if s.view.Load().horizon != 0 {
			t.Errorf("after %+v the node keeps a horizon from under other facts", step)
		}
	}
}

func TestFactsThatArriveLateEndTheTrackingOfAllThatWasApplied(t *testing.T) {
	c := newLateFeed()
	c.hear(&protocol.Feed{From: 100, To: 200, Horizon: c.now}, nil)
	c.hearFacts(2, 150, 200)
	if floor := c.layout.Load().shards[0].view.Load().floor; floor != 200 {
		t.Errorf("entries are tracked from %d on", floor)
	}
}
