package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/wal"
)

// Ceilings drop entries by their position, where a Cutoff would drop them all. They are immutable, and the oldest comes first.
type Ceilings []ceiling

// ceiling drops the entries from before a generation that reach past a position.
type ceiling struct {
	before memory.Generation
	lsn    wal.LSN
}

const maxCeilings = 16

// With adds a ceiling. To make room, the two that are nearest in the log become one, which also drops what was stored between them.
func (c Ceilings) With(before memory.Generation, lsn wal.LSN) Ceilings {
	c = slices.DeleteFunc(slices.Clone(c), func(old ceiling) bool { return old.lsn >= lsn })
	if c = append(c, ceiling{before, lsn}); len(c) <= maxCeilings {
		return c
	}
	nearest := 0
	for i := range len(c) - 1 {
		if c[i+1].lsn-c[i].lsn < c[nearest+1].lsn-c[nearest].lsn {
			nearest = i
		}
	}
	c[nearest].before = c[nearest+1].before
	return slices.Delete(c, nearest+1, nearest+2)
}

// drops reports whether a ceiling covers an entry. They rise, so the first that came after it decides.
func (c Ceilings) drops(meta *memory.Meta) bool {
	for _, ceiling := range c {
		if meta.Generation < ceiling.before {
			return meta.Upper > ceiling.lsn
		}
	}
	return false
}
