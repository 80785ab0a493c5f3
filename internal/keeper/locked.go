package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// A locked table is tried again after a quarter of the time that it has been locked, within these bounds.
const shortestLockPause, longestLockPause = 10 * time.Millisecond, 250 * time.Millisecond

// lockedTables are those whose last fill on some member met an exclusive lock, as during a migration.
// Each gets one fill at a time, so that its misses use up neither the permits nor the connections of other tables.
type lockedTables []lockedTable

type lockedTable struct {
	name   string
	member int
	// The next fill may go at retryAt. woken says that the parked demands have been looked at since.
	since, retryAt clock.Instant
	woken          bool
}

func (ls lockedTables) find(table string, member int) int {
	return slices.IndexFunc(ls, func(l lockedTable) bool { return l.name == table && l.member == member })
}

// has reports whether a table is locked on any member.
func (ls lockedTables) has(table string) bool {
	return slices.ContainsFunc(ls, func(l lockedTable) bool { return l.name == table })
}

// bars reports whether a member should get no fill of a table now.
func (ls lockedTables) bars(now clock.Instant, table string, member int) bool {
	i := ls.find(table, member)
	return i >= 0 && now < ls[i].retryAt
}

// try notes that a fill is being granted.
func (ls lockedTables) try(now clock.Instant, table string, member int) {
	if i := ls.find(table, member); i >= 0 {
		ls[i].retryAt, ls[i].woken = now.Add(min(max(shortestLockPause, now.Sub(ls[i].since)/4), longestLockPause)), false
	}
}

// note takes a fill's result, and reports whether it shows that a lock has gone.
func (ls *lockedTables) note(now clock.Instant, table string, member int, fill origin.Fill) bool {
	i := ls.find(table, member)
	if i < 0 && fill.Locked {
		*ls = append(*ls, lockedTable{name: table, member: member, since: now, retryAt: now.Add(shortestLockPause)})
	} else if i >= 0 && !fill.Locked {
		*ls = slices.Delete(*ls, i, i+1)
		return true
	}
	return false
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
