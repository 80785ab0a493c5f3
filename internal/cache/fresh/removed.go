package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/token"
)

// maxRemoved bounds the memory of shards that have left the store.
const maxRemoved = 64

// noteRemoved keeps the last views of shards that leave. Their keys live on elsewhere, without the writes that they had lost.
func (l *Layout) noteRemoved(shards []*Shard) {
	for _, shard := range shards {
		l.removed = append(slices.Clip(l.removed[max(0, len(l.removed)+1-maxRemoved):]), shard.Load())
	}
}

// lostBeforeRemoval reports whether a part is of a shard that has left, and of log that it was seen to have lost by then.
func (l *Layout) lostBeforeRemoval(part *token.Part) bool {
	for _, last := range slices.Backward(l.removed) {
		if last.Shard != part.Shard || last.Lineage.find(part) == nil {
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
