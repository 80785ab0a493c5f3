package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/wal"
)

// Ceilings drop entries by their position, where a Cutoff would drop them all. They are immutable, and the oldest comes first.
type Ceilings []board.Ceiling

const maxCeilings = board.MaxCeilings

// With adds a ceiling. To make room, the two that are nearest in the log become one, which also drops what was stored between them.
func (c Ceilings) With(before memory.Generation, lsn wal.LSN) Ceilings {
	c = slices.DeleteFunc(slices.Clone(c), func(old board.Ceiling) bool { return old.LSN >= lsn })
	c = append(c, board.Ceiling{Before: before, LSN: lsn})
	if len(c) <= maxCeilings {
		return c
	}
	nearest := 0
	for i := range len(c) - 1 {
		if c[i+1].LSN-c[i].LSN < c[nearest+1].LSN-c[nearest].LSN {
			nearest = i
		}
	}
	c[nearest].Before = c[nearest+1].Before
	return slices.Delete(c, nearest+1, nearest+2)
}

// Drops reports whether a ceiling covers an entry. They rise, so the first that came after it decides.
func (c Ceilings) Drops(meta *memory.Meta) bool {
	for _, ceiling := range c {
		if meta.Generation < ceiling.Before {
			return meta.Upper > ceiling.LSN
		}
	}
	return false
}
