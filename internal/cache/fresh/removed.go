package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

// maxRemoved bounds the memory of shards that have left the store.
const maxRemoved = 64

// removal is the last view of a shard that has left.
type removal struct {
	*View
	// emptied is the epoch at which the shard was seen to have given up all its buckets, or zero.
	emptied keyspace.Epoch
}

// noteRemoved keeps the last views of the shards past those that stay. Their keys live on elsewhere, without the writes that they had lost.
func (l *Layout) noteRemoved(stay int) {
	for i := stay; i < len(l.Shards); i++ {
		last := removal{View: l.Shards[i].Load()}
		if o := l.Facts[i].Ownership; o != nil && !slices.ContainsFunc(o.Claims, func(c origin.Claim) bool { return c.Owned }) {
			last.emptied = o.Epoch
		}
		l.removed = append(slices.Clip(l.removed[max(0, len(l.removed)+1-maxRemoved):]), last)
	}
}

// postdates reports whether the view is known to be of a part's shard, and later than the part. Only then
// can it judge a part of a run that it does not know, since that could otherwise be a later run.
func (r removal) postdates(part *token.Part) bool {
	ours := part.Badge != 0 && part.Badge == r.Badge || part.Badge == 0 && part.Database == token.DatabaseOf(r.History.System)
	return ours && part.Epoch < r.emptied && r.confirmed(r.FactsAt)
}

// lostBeforeRemoval reports whether a part is of a shard that has left, and of log that it was seen to have lost by then.
func (l *Layout) lostBeforeRemoval(part *token.Part) bool {
	for _, last := range slices.Backward(l.removed) {
		if last.Shard != part.Shard || last.Lineage.find(part) == nil && !last.postdates(part) {
			continue
		} else if v := l.View(part.Shard); v != nil && !v.disowns(part) {
			return false // It is back, and can speak for itself.
		}
		// No more news will come.
		f, _ := last.judge(part, clock.Never)
		return f >= doubtful && last.Lineage.replaced == nil
	}
	return false
}
