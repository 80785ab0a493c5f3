package fresh

import (
	"math/rand/v2"
	"testing"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestWhatACeilingHasDroppedStaysDropped(t *testing.T) {
	var kept, all Ceilings
	for generation := range memory.Generation(10 * maxCeilings) {
		lsn := wal.LSN(100*int(generation) + rand.IntN(300))
		kept, all = kept.With(generation+1, lsn), append(all, board.Ceiling{Before: generation + 1, LSN: lsn})
		for _, c := range all {
			if !kept.Drops(&memory.Meta{Generation: c.Before - 1, Upper: c.LSN + 1}) {
				t.Fatalf("%v no longer drop what %v did", kept, c)
			}
		}
		if len(kept) > maxCeilings || kept.Drops(&memory.Meta{}) || kept.Drops(&memory.Meta{Generation: generation + 1, Upper: wal.Never}) {
			t.Fatalf("%v are too many, or drop too much", kept)
		}
	}
}
