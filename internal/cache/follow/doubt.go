package follow

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// withholding is a keeper's word that its proofs say nothing of a table. It must last as long as those proofs do:
//
//  1. One keeper has the record that withholds a table, and gives proofs by it. The other has an older record, and gives none.
//  2. The first is replaced, so that no keeper has the doubt.
//  3. A row of the table arrives, and is served under the first one's last proof.
type withholding struct {
	origin.Doubt
	heardAt clock.Instant
}

// noteDoubts takes those of a report.
func (ks *Keepers) noteDoubts(now clock.Instant, reported []origin.Doubt) {
	ks.withheld = slices.DeleteFunc(ks.withheld, func(w withholding) bool { return now.Sub(w.heardAt) >= protocol.Bound })
	for _, doubt := range reported {
		if i := slices.IndexFunc(ks.withheld, func(w withholding) bool { return w.Relation == doubt.Relation }); i >= 0 {
			ks.withheld[i] = withholding{doubt, now}
		} else if doubt.Relation != 0 {
			ks.withheld = append(ks.withheld, withholding{doubt, now})
		}
	}
}

// adoptDoubts follows a keeper's report. It refuses a table for as long as any keeper has a doubt of it, or a proof that leaves it out is in use.
func (ks *Keepers) adoptDoubts(now clock.Instant, reporter *Link) {
	ks.noteDoubts(now, reporter.doubts)
	var doubts []origin.Doubt
	for _, k := range ks.links {
		doubts = append(doubts, k.doubts...)
	}
	for _, w := range ks.withheld {
		doubts = append(doubts, w.Doubt)
	}
	s := ks.shard
	facts := s.Facts
	facts.Catalog = facts.Catalog.WithDoubts(doubts)
	if facts.Catalog == s.Facts.Catalog {
		return
	}
	s.dropScouted()
	s.adoptCatalog(now, &facts)
	s.setFacts(facts)
}
