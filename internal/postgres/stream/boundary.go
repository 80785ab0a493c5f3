package stream

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// boundaryShare keeps the boundaries about this many times closer together than the first is to the last.
const boundaryShare = 512

// boundaries are some of the positions that the stream has reported, in order. A record ends at each.
//
// Only those are confirmed. A slot skips each commit whose record begins before its confirmed position, so a
// copy of one that stood inside a commit record would leave out a commit that ends after its start.
type boundaries []wal.LSN

func (b *boundaries) add(at wal.LSN) {
	list := *b
	if n := len(list); n > 2 && list[n-1]-list[n-2] < (at-list[0])/boundaryShare {
		list = list[:n-1]
	}
	*b = append(list, at)
}

// reach returns the last boundary at or before a limit, or zero, and forgets those before it.
func (b *boundaries) reach(limit wal.LSN) wal.LSN {
	i, found := slices.BinarySearch(*b, limit)
	if !found {
		i--
	}
	if i < 0 {
		return 0
	}
	*b = slices.Delete(*b, 0, i)
	return (*b)[0]
}
