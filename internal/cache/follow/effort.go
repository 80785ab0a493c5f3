package follow

import (
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/list"
)

// An edit of a few bytes writes its whole list anew, so the size of a piece of the feed does not bound the work of applying it.
// That work is counted in bytes copied, of which a processor does a few billion a second.
const (
	// indexWeight is how much more a byte of a list's index costs, since that is parsed row by row.
	indexWeight = 6
	// overlayWeight is the same for a row under an overlay, which is parsed byte by byte unless it is one long string.
	overlayWeight = 6
	// slightEdit is not counted. It takes a few times as long as any other change.
	slightEdit = 16 << 10
	// The others may take editRate a second, and editBurst at once.
	editRate, editBurst = 512 << 20, 192 << 20
)

// Effort limits what all of a node's shards spend on editing large lists and rows. One that it cannot afford to edit is dropped. The zero Effort is ready.
type Effort struct {
	mu sync.Mutex
	// paidAt is when the work so far will have been earned.
	paidAt clock.Instant
}

// editWork is what it takes to edit a list.
func editWork(stored []byte) int {
	rows := len(list.JSON(stored))
	return rows + indexWeight*(len(stored)-rows)
}

// affords reports whether some work may be done now, and if so counts it.
func (e *Effort) affords(now clock.Instant, work int) bool {
	if work <= slightEdit {
		return true
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.paidAt > now.Add(earning(editBurst)) {
		return false
	}
	e.paidAt = max(e.paidAt, now).Add(earning(work))
	return true
}

func earning(work int) time.Duration { return time.Duration(work) * time.Second / editRate }
