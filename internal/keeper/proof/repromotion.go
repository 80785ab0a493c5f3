package proof

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// Patroni recovers a crashed primary alone, starts it as a standby, and promotes it again. Its timeline then forks past all
// that a replica has, as it would after a restore. A follower tells the two apart, if it ran throughout with all of
// the old log. It can replay only what continues that.

// repromotion is the wait for such a follower. The zero repromotion waits for none.
type repromotion struct {
	// since is when the primary first answered again, and oldEnd is the most that was seen of its old log.
	since  clock.Instant
	oldEnd wal.LSN
}

// followerPatience is how long a replica may take to follow and be verified. There is no proof meanwhile.
const followerPatience = 1500 * time.Millisecond

func (c *Continuity) awaitsFollower() bool { return c.repromotion.since != 0 }

// judgeRepromotion takes an answer of the primary, and reports whether the wait has ended with no follower.
func (c *Continuity) judgeRepromotion(primary *Member) (failed bool) {
	if !c.awaitsFollower() {
		return false
	}
	mayInherit := func(i int) bool {
		m := &c.members[i]
		return c.leadership.IsReplica(i) && m.firstHeard <= c.repromotion.since && m.inherited >= c.repromotion.oldEnd
	}
	inherits := func(i int) bool { return mayInherit(i) && c.members[i].descent.standing == verified }
	switch {
	case c.count(inherits) > 0:
	case c.count(mayInherit) == 0, primary.Sent.Sub(c.repromotion.since) > followerPatience:
		failed = true
	default:
		return false
	}
	c.repromotion = repromotion{}
	return failed
}
