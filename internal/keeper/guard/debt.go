package guard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// A look-up pays for its rows before its query, but the planner decides how many are read. What it has read beyond that is a debt.
// That is paid from half of the share's limit, so other misses go on. Only fills that are likely to add to it wait.
const (
	instalmentsPerSecond = 50
	// longestDebt keeps one query, which the member ends within a second, from having its key refused for minutes.
	longestDebt = 30 * time.Second
	// While a table owes for mostSurprises keys that were not known to be costly, any of its keys is taken to be.
	mostSurprises  = 3
	mostCostlyKeys = 4096
)

type debts struct {
	owed []debt
	// dueAt is when the first of them pays again.
	dueAt clock.Instant
	// costly has what each key's last fill left unpaid, if anything.
	costly map[string]int
}

type debt struct {
	table string
	to    *allowance
	// The smallest is first, and is paid first.
	arrears []arrear
}

// arrear is one key's part of a debt. cost is what its fill left unpaid, and permits what is still owed.
type arrear struct {
	key           string
	cost, permits int
	surprise      bool
}

func (ds *debts) index(table string) int {
	return slices.IndexFunc(ds.owed, func(d debt) bool { return d.table == table })
}

// skips reports whether a demand is a spot check that would renew a debt, or might add to one. One that follows up a mismatch is kept.
func (ds *debts) skips(table string, d *demand) bool {
	return d.weight == 0 && d.besides == 0 && (ds.costly[d.key] > 0 || ds.index(table) >= 0)
}

// awaitsPayment reports whether a key must wait for its table's debt. Costly keys take turns, but none waits for one
// of over twice its cost. So what they owe together stays near what the dearest costs.
func (gd *Guard) awaitsPayment(table, key string) bool {
	ds := &gd.debts
	cost, surprises := ds.costly[key], 0
	yieldsTo := func(other int) bool { return 0 < other && other <= 2*cost }
	if i := ds.index(table); i >= 0 {
		for _, a := range ds.owed[i].arrears {
			if a.surprise {
				surprises++
			}
			if surprises == mostSurprises || yieldsTo(a.cost) {
				return true
			}
		}
	}
	return cost > 0 && slices.ContainsFunc(gd.leases.running, func(g *grant) bool {
		of, _ := keyspace.TableName(g.lease.Key)
		return g.filledAt == 0 && of == table && yieldsTo(ds.costly[g.lease.Key])
	})
}

// noteCost takes what a fill has left unpaid.
func (gd *Guard) noteCost(table string, g *grant) {
	ds, key, unpaid := &gd.debts, g.lease.Key, g.fill.Unpaid
	known := ds.costly[key] > 0
	gd.leases.recheck = gd.leases.recheck || known
	if unpaid == 0 {
		if g.fill.Outcome != origin.Failed {
			delete(ds.costly, key)
		}
		return
	}
	if ds.costly == nil || !known && len(ds.costly) >= mostCostlyKeys {
		ds.costly = map[string]int{}
	}
	ds.costly[key] = unpaid
	i := ds.index(table)
	if i < 0 {
		i, ds.owed = len(ds.owed), append(ds.owed, debt{table: table, to: g.permit.of})
	}
	ds.owed[i].add(key, unpaid, !known)
}

func (d *debt) add(key string, cost int, surprise bool) {
	i := slices.IndexFunc(d.arrears, func(a arrear) bool { return a.key == key })
	if i < 0 {
		i, d.arrears = len(d.arrears), append(d.arrears, arrear{key: key, surprise: surprise})
	}
	a := &d.arrears[i]
	a.cost, a.permits = cost, min(a.permits+cost, d.rate()*int(longestDebt/time.Second))
	slices.SortStableFunc(d.arrears, func(a, b arrear) int { return cmp.Compare(a.permits, b.permits) })
}

// rate is how much is paid in a second.
func (d debt) rate() int { return max(1, d.to.limit/2) }

func (ds *debts) problem() string {
	if len(ds.owed) == 0 {
		return ""
	}
	tables := make([]string, len(ds.owed))
	for i, d := range ds.owed {
		tables[i] = d.table
	}
	slices.Sort(tables)
	return fmt.Sprintf("some of %s wait, since they have read far more rows than their entries have; "+
		"run VACUUM ANALYZE, give the look-up an index with just its columns and where, and an order with few ties", strings.Join(tables, " and "))
}

// payDebts has the debts pay an instalment each in turn.
func (gd *Guard) payDebts(now clock.Instant) {
	ds := &gd.debts
	if len(ds.owed) == 0 {
		return
	}
	if now >= ds.dueAt {
		d := ds.owed[0]
		a := &d.arrears[0]
		p := d.to.take(now, min(a.permits, d.rate()/instalmentsPerSecond), 0)
		p.end(now)
		gd.leases.granted += uint64(p.cost)
		ds.owed, ds.dueAt = ds.owed[1:], now.Add(time.Duration(p.cost)*time.Second/time.Duration(d.rate()))
		if a.permits -= p.cost; a.permits <= 0 {
			d.arrears, gd.leases.recheck = d.arrears[1:], true
		}
		if len(d.arrears) > 0 {
			ds.owed = append(ds.owed, d)
		}
	}
	gd.alarm.By(ds.dueAt)
}
