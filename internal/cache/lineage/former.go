package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// A dump that lacks schema freshet is set up afresh, and so has a new badge and no notes. The tokens from before would pass for another store's.
// Nothing shows that a new set-up has their writes, so all that bear a badge which has held the shard's place are lost.

// Succeed notes that a set-up has held the shard's place.
func (g *Lineage) Succeed(badge keyspace.Badge) {
	if badge != 0 && !slices.Contains(g.badges, badge) {
		g.badges = append(slices.Clip(g.badges), badge)
	}
}

// Succeeds reports whether a part is of a set-up whose place the present one has taken.
func (v *Log) Succeeds(part *token.Part) bool {
	return v.Disowns(part) && !part.Open() && slices.Contains(v.Lineage.badges, part.Badge)
}
