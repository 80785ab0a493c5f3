package feed

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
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
	// With under leastBacklog to apply, it is the distance that makes a node late, and keys would be no quicker.
	leastBacklog = 64 << 10
)

// catchUp decides whether a node gets rows.
type catchUp struct {
	// since is when the node was found behind, by firstLag, or zero.
	since    clock.Instant
	firstLag time.Duration
	keysOnly bool
}

// judge takes the age of the oldest commit that the node has not applied, and whether rows can be what holds it up.
// They are not if its polls are answered promptly, as while it waits for a failover to end.
func (c *catchUp) judge(now clock.Instant, lag time.Duration, laden bool) {
	switch {
	case lag < behindAge/2:
		*c = catchUp{}
	case c.since == 0:
		if lag >= behindAge {
			c.since, c.firstLag = now, lag
		}
	default:
		allowed := max(behindAge*3/2, c.firstLag*3/2-now.Sub(c.since))
		c.keysOnly = c.keysOnly || (lag > allowed && laden)
	}
}

// noteProgress takes a poll. The keeper that a node does not follow judges it too, since late reads turn to that one.
func (f *Feed) noteProgress(now clock.Instant, n *Node, poll *protocol.Poll) {
	unapplied := f.log.Between(poll.Applied, f.log.Checked)
	if len(unapplied) == 0 || poll.Applied == 0 {
		n.catchUp = catchUp{}
		return
	}
	backlog := 0
	for i := 0; poll.Congested && i < len(unapplied) && backlog < leastBacklog; i++ {
		backlog += protocol.CommitSize(unapplied[i].Commit)
	}
	n.catchUp.judge(now, now.Sub(unapplied[0].Arrived()), backlog >= leastBacklog)
}
