package guard

import (
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A look-up pays for its rows before its query, but the planner decides how many are read. What it has read beyond that is a debt.
// Its table gets no fill until that is paid, from half of the share's limit, so other tables' misses go on.
const (
	instalmentsPerSecond = 50
	// longestDebt keeps one query, which the member ends within a second, from having its table refused for minutes.
	longestDebt = 30 * time.Second
)

type debts struct {
	owed []debt
	// dueAt is when the first of them pays again.
	dueAt clock.Instant
}

type debt struct {
	table   string
	to      *allowance
	permits int
}

func (ds *debts) has(table string) bool {
	return slices.ContainsFunc(ds.owed, func(d debt) bool { return d.table == table })
}

func (ds *debts) add(table string, to *allowance, permits int) {
	i := slices.IndexFunc(ds.owed, func(d debt) bool { return d.table == table })
	if i < 0 {
		i, ds.owed = len(ds.owed), append(ds.owed, debt{table: table, to: to})
	}
	d := &ds.owed[i]
	d.permits = min(d.permits+permits, d.rate()*int(longestDebt/time.Second))
}

// rate is how much is paid in a second.
func (d debt) rate() int { return max(1, d.to.limit/2) }

func (ds *debts) problem() string {
	if len(ds.owed) == 0 {
		return ""
	}
	return fmt.Sprintf("those of %s wait, since they have read far more rows than their entries have; "+
		"run ANALYZE, give the look-up an index with just its columns and where, and an order with few ties", ds.owed[0].table)
}

// payDebts has the debts pay an instalment each in turn.
func (gd *Guard) payDebts(now clock.Instant) {
	ds := &gd.debts
	if len(ds.owed) == 0 {
		return
	}
	if now >= ds.dueAt {
		d := ds.owed[0]
		p := d.to.take(now, min(d.permits, d.rate()/instalmentsPerSecond), 0)
		p.end(now)
		gd.leases.granted += uint64(p.cost)
		ds.owed, ds.dueAt = ds.owed[1:], now.Add(time.Duration(p.cost)*time.Second/time.Duration(d.rate()))
		if d.permits -= p.cost; d.permits > 0 {
			ds.owed = append(ds.owed, d)
		} else {
			gd.leases.recheck = true
		}
	}
	gd.alarm.By(ds.dueAt)
}
