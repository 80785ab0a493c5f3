package guard

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// A locked table is tried again after a quarter of the time that it has been locked, within these bounds.
const ShortestLockPause, longestLockPause = 10 * time.Millisecond, 250 * time.Millisecond

// lockedTables are those whose last fill on some member met what the next would meet too: an exclusive lock, as during a migration,
// or an origin.Obstacle. Each gets one fill at a time there. So its misses go to another member if there is one,
// and use up neither the permits nor the connections of other tables.
type lockedTables []lockedTable

// everyTable is the name under which a member is listed that takes no fill at all.
const everyTable = ""

type lockedTable struct {
	name   string
	member int
	// byLock says that the cause is a lock, which all members will soon have.
	byLock bool
	// The next fill may go at retryAt. woken says that the parked demands have been looked at since.
	since, retryAt clock.Instant
	woken          bool
}

func (l lockedTable) covers(table string, member int) bool {
	return l.member == member && (l.name == table || l.name == everyTable)
}

// has reports whether a table has an exclusive lock on any member.
func (ls lockedTables) has(table string) bool {
	return slices.ContainsFunc(ls, func(l lockedTable) bool { return l.name == table && l.byLock })
}

// obstructs reports whether the last fill of a table on a member met an origin.Obstacle.
func (ls lockedTables) obstructs(table string, member int) bool {
	return slices.ContainsFunc(ls, func(l lockedTable) bool { return l.covers(table, member) && !l.byLock })
}

// bars reports whether a member should get no fill of a table now.
func (ls lockedTables) bars(now clock.Instant, table string, member int) bool {
	return slices.ContainsFunc(ls, func(l lockedTable) bool { return l.covers(table, member) && now < l.retryAt })
}

// try notes that a fill is being granted.
func (ls lockedTables) try(now clock.Instant, table string, member int) {
	for i := range ls {
		if l := &ls[i]; l.covers(table, member) {
			l.retryAt, l.woken = now.Add(min(max(ShortestLockPause, now.Sub(l.since)/4), longestLockPause)), false
		}
	}
}

// note takes a fill's result, and reports whether it shows that a lock or an obstacle has gone.
func (ls *lockedTables) note(now clock.Instant, table string, member int, fill origin.Fill) (gone bool) {
	met := lockedTable{name: table, member: member, byLock: fill.Locked, since: now, retryAt: now.Add(ShortestLockPause)}
	if fill.Obstacle == origin.MemberFails {
		met.name = everyTable
	}
	stands, listed := fill.Locked || fill.Obstacle != origin.NoObstacle, false
	*ls = slices.DeleteFunc(*ls, func(l lockedTable) bool {
		same := stands && l.member == member && l.name == met.name && l.byLock == met.byLock
		ended := l.covers(table, member) && !same
		listed, gone = listed || same, gone || ended
		return ended
	})
	if stands && !listed {
		*ls = append(*ls, met)
	}
	return gone
}

// due reports whether a table has become worth another try, and asks to be woken for the others.
func (ls lockedTables) due(now clock.Instant, wakeAt func(clock.Instant)) (due bool) {
	for i := range ls {
		if l := &ls[i]; now < l.retryAt {
			wakeAt(l.retryAt)
		} else if !l.woken {
			l.woken, due = true, true
		}
	}
	return due
}

// obstacleMemory is how long an obstacle counts after its last try. A table may never be read again.
const obstacleMemory = 10 * time.Second

// obstructed reports whether fills have lately met an origin.Obstacle on a member.
func (ls lockedTables) obstructed(now clock.Instant, member int) bool {
	return slices.ContainsFunc(ls, func(l lockedTable) bool {
		return l.member == member && !l.byLock && now.Sub(l.retryAt) < obstacleMemory
	})
}

// replicasFailFills reports whether some replica has an obstacle, and no other could take its fills.
func (gd *Guard) replicasFailFills(now clock.Instant) bool {
	obstructed := func(now clock.Instant, member int) bool {
		return !gd.ledger.Leadership.IsPrimary(member) && gd.locked.obstructed(now, member)
	}
	usable := func(now clock.Instant, member int) bool {
		return gd.prober.ReplicaCurrent(now, member) && !obstructed(now, member)
	}
	return gd.prober.AnyReplica(now, obstructed) && !gd.prober.AnyReplica(now, usable)
}

// hungAge is how long a member may answer no fill before that counts as an obstacle. Its pooler may hang while its
// probes succeed, and a connection takes longer to time out than a read does.
const hungAge = 150 * time.Millisecond

// noteOverdue takes a fill that has not been answered in its time.
func (gd *Guard) noteOverdue(now clock.Instant, g *grant) {
	since, unanswered := gd.leases.unanswered[g.member]
	if unanswered && !g.lease.Primary && now.Sub(since) > hungAge+4*gd.leases.typical {
		gd.locked.note(now, everyTable, g.member, origin.Fill{Obstacle: origin.MemberFails})
	}
}
