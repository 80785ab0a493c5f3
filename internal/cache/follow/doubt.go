package follow

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// adoptDoubts refuses a table for as long as any keeper has a doubt of it.
func (ks *Keepers) adoptDoubts(now clock.Instant) {
	var doubts []origin.Doubt
	for _, k := range ks.links {
		doubts = append(doubts, k.doubts...)
	}
	s := ks.shard
	facts := s.Facts
	if facts.Catalog = facts.Catalog.WithDoubts(doubts); facts.Catalog == s.Facts.Catalog {
		return
	}
	s.dropScouted()
	s.adoptCatalog(now, &facts)
	s.setFacts(facts)
}
