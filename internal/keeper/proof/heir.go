package proof

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// Patroni recovers a crashed primary alone, starts it as a standby, and promotes it again. Its timeline then forks past all
// that a replica has, as it would after a restore. An heir tells the two apart: a replica that ran throughout with all of
// the old log. It can replay only what continues that.

// succession is the wait for an heir. The zero succession waits for none.
type succession struct {
	// since is when the primary first answered again, and estate is the most that was seen of its old log.
	since  clock.Instant
	estate wal.LSN
}

// heirPatience is how long an heir may take to follow and be verified. There is no proof meanwhile.
const heirPatience = 1500 * time.Millisecond

func (c *continuity) awaitsHeir() bool { return c.succession.since != 0 }

// judgeSuccession takes an answer of the primary, and reports whether the wait has ended with no heir.
func (c *continuity) judgeSuccession(primary *Member) (failed bool) {
	if !c.awaitsHeir() {
		return false
	}
	mayInherit := func(i int) bool {
		m := &c.members[i]
		return c.IsReplica(i) && m.firstHeard <= c.succession.since && m.inherited >= c.succession.estate
	}
	inherits := func(i int) bool { return mayInherit(i) && c.members[i].descent.standing == verified }
	switch {
	case c.count(inherits) > 0:
	case c.count(mayInherit) == 0, primary.Sent.Sub(c.succession.since) > heirPatience:
		failed = true
	default:
		return false
	}
	c.succession = succession{}
	return failed
}
