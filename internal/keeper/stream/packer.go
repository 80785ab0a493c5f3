package stream

import (
	"slices"
	"unsafe"

	"github.com/freshet/freshet/internal/model/origin"
)

// packer copies small commits' changes into shared blocks. A log is most of the node's heap, and with three objects for
// each commit the collector waited for memory at every one, while it held all cores. See journal/hit-tail.md.
//
// Records go in the order in which they came, so a block outlives its first by little. Rows are shed before
// their keys, and so have blocks of their own. Nothing in a block is ever written twice, since messages share it.
type packer struct {
	keys, rows blocks[byte]
	// bare has the changes that have lost their rows.
	changes, bare blocks[origin.Change]
}

const (
	// A commit with more changes or a longer row is left as it is. Its neighbours would keep it alive.
	mostPackedChanges = 16
	longestPackedRow  = 2 << 10

	blockBytes = 16 << 10
)

func (p *packer) pack(changes []origin.Change) []origin.Change {
	long := func(c origin.Change) bool { return len(c.Row) > longestPackedRow }
	if len(changes) > mostPackedChanges || slices.ContainsFunc(changes, long) {
		return changes
	}
	changes = p.changes.copyOf(changes)
	for i := range changes {
		c := &changes[i]
		key := p.keys.copyOf(unsafe.Slice(unsafe.StringData(c.Key), len(c.Key)))
		c.Key, c.Row = unsafe.String(unsafe.SliceData(key), len(key)), p.rows.copyOf(c.Row)
	}
	return changes
}

// blocks hands out parts of arrays of blockBytes.
type blocks[T any] struct{ free []T }

func (b *blocks[T]) copyOf(items []T) []T {
	if len(items) == 0 {
		return items
	}
	if len(items) > len(b.free) {
		perBlock := blockBytes / int(unsafe.Sizeof(items[0]))
		if len(items) > perBlock/4 {
			return slices.Clone(items)
		}
		b.free = make([]T, perBlock)
	}
	copied := b.free[:copy(b.free, items):len(items)]
	b.free = b.free[len(items):]
	return copied
}
