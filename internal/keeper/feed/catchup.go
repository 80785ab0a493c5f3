package feed

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// A node whose link or processors cannot carry a shard's rows is sent only their keys, which take a twentieth of the bytes.
// It then loses the entries that change. Otherwise it would lose the use of all:
//
//  1. The feed falls 2 s behind, so every read of the shard is a miss.
//  2. The fills take more of the link, and the feed falls further behind.
//
// A node that comes back from a pause is behind too, but can catch up with rows. It gets about as long for that as it was away.
const (
	// A node is behind once its oldest unapplied commit is behindAge old. It has caught up when that is under half.
	behindAge = 600 * time.Millisecond
	// With under leastBacklog on the way, it is the distance that makes a node late, and keys would be no quicker.
	leastBacklog = 64 << 10
)

// catchUp decides whether a node gets rows.
type catchUp struct {
	// since is when the node was found behind, by firstLag, or zero.
	since    clock.Instant
	firstLag time.Duration
	keysOnly bool
}

// judge takes the age of the oldest commit that the node has not applied, and the bytes that are on their way to it.
func (c *catchUp) judge(now clock.Instant, lag time.Duration, backlog int) {
	switch {
	case lag < behindAge/2:
		*c = catchUp{}
	case c.since == 0:
		if lag >= behindAge {
			c.since, c.firstLag = now, lag
		}
	default:
		allowed := max(behindAge*3/2, c.firstLag*3/2-now.Sub(c.since))
		c.keysOnly = c.keysOnly || (lag > allowed && backlog >= leastBacklog)
	}
}

// noteProgress takes the position that a poll says is applied.
func (f *Feed) noteProgress(now clock.Instant, n *Node, applied wal.LSN) {
	var lag time.Duration
	if unapplied := f.log.Between(applied, f.log.Checked); len(unapplied) > 0 && n.follows {
		lag = now.Sub(unapplied[0].Arrived())
	}
	n.catchUp.judge(now, lag, n.unapplied.bytes)
}
