package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// badge is one that a shard of this store has had.
type badge struct {
	shard keyspace.Shard
	keyspace.Badge
}

func (l *Layout) noteBadge(id keyspace.Shard, facts protocol.Facts) {
	if o := facts.Ownership; o != nil && o.Badge != 0 && !slices.Contains(l.badges, badge{id, o.Badge}) {
		l.badges = append(slices.Clip(l.badges), badge{id, o.Badge})
	}
}

// alien reports whether a part is of another store, or of a shard that the node has yet to hear of.
func (l *Layout) alien(part *token.Part) bool {
	if v := l.View(part.Shard); v != nil {
		return v.Disowns(part) && !v.Lineage.HasRunOf(part) && !v.Succeeds(part)
	}
	return part.Badge != 0 && !slices.Contains(l.badges, badge{part.Shard, part.Badge})
}

// aliens remembers when the node first saw each alien part. Should one be of this store after all,
// its write was made before that, so every read reflects it once the staleness bound has passed.
type aliens struct{ seen sightings }

// recent reports whether a read that brings a part still needs a new proof for it.
func (a *aliens) recent(part *token.Part, arrived clock.Instant) bool {
	return arrived.Sub(a.seen.note(part, arrived)) <= protocol.Bound
}
