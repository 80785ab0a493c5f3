package keeper

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// prompt keeps the leases that it has yet to answer.
type prompt struct {
	obliging
	out []origin.LeaseID
}

func (p *prompt) Fill(lease origin.Lease) {
	p.obliging.Fill(lease)
	p.out = append(p.out, lease.ID)
}

// Each newer want outranks the list, and could take the tokens that it is waiting for.
func TestAListPaysForItsSizeAndIsNotStarvedByRows(t *testing.T) {
	const limit, rows, cost = 400, 200, 50
	for name, gap := range map[string]int{"a trickle": 20, "a flood": 1} {
		var p prompt
		now := clock.Instant(time.Hour)
		k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: limit}, Nodes: 1}, 1, &p)
		catalog := tripsIn(1)
		list := catalog.Tables[0]
		list.Name, list.Entry, list.MostRows = "stops", keyspace.List, rows
		catalog.Tables = append(catalog.Tables, list)
		sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
			Catalog: catalog, Ownership: &origin.Ownership{}}
		want := func(key string) {
			k.Receive(now, "n", protocol.Message{Want: &protocol.Want{Sent: now, Key: key, Wait: time.Second, Weight: 1}})
		}
		for ms := range 6000 {
			now = now.Add(time.Millisecond)
			if p.probed {
				p.probed, sample.LockedAnew, sample.Locked = false, p.locks.Without(sample.Locked), p.locks
				k.Probed(now, 0, sample)
				k.Redialed(now, 0, now, sample.Booted, nil)
			}
			for ; len(p.out) > 0; p.out = p.out[1:] {
				k.Filled(now, p.out[0], origin.Fill{Outcome: origin.Absent, Upper: 100})
			}
			if ms > 3000 && ms%gap == 0 {
				want(fmt.Sprint("trips:", ms))
			}
			if ms == 5001 {
				want("stops:1")
			}
			k.Step(now)
		}
		if !slices.Contains(p.filled, "stops:1") {
			t.Errorf("beside %s of %d rows, the list was not filled", name, len(p.filled))
		} else if paid := int(k.guard.Granted()) - (len(p.filled) - 1); paid != cost {
			t.Errorf("beside %s, the list paid %d", name, paid)
		}
	}
}

func TestATableWaitsUntilItsRowsArePaidForAndOthersGoOn(t *testing.T) {
	const limit, unpaid, seconds = 400, 200, 10
	var p prompt
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: limit}, Nodes: 1}, 1, &p)
	catalog := tripsIn(1)
	catalog.Tables = append(catalog.Tables, catalog.Tables[0])
	catalog.Tables[1].Name = "stops"
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: catalog, Ownership: &origin.Ownership{}}
	fills, told := map[string]int{}, false
	for ms := -3000; ms < seconds*1000; ms++ {
		now = now.Add(time.Millisecond)
		if p.probed {
			p.probed, sample.LockedAnew, sample.Locked = false, p.locks.Without(sample.Locked), p.locks
			k.Probed(now, 0, sample)
			k.Redialed(now, 0, now, sample.Booted, nil)
		}
		for ; len(p.out) > 0; p.out = p.out[1:] {
			table, _ := keyspace.TableName(p.filled[len(p.filled)-len(p.out)])
			fills[table]++
			k.Filled(now, p.out[0], origin.Fill{Outcome: origin.Absent, Upper: 100, Unpaid: map[string]int{"stops": unpaid}[table]})
		}
		if ms >= 0 && ms%10 == 0 {
			key := fmt.Sprint([]string{"trips:", "stops:"}[ms/10%2], ms)
			k.Receive(now, "n", protocol.Message{Want: &protocol.Want{Sent: now, Key: key, Wait: 15 * time.Millisecond, Weight: 1}})
		}
		k.Step(now)
		told = told || strings.Contains(k.guard.FillProblem(), "stops")
	}
	if cost := fills["trips"] + fills["stops"]*(1+unpaid); cost > limit*seconds || fills["stops"] < 3 || fills["trips"] < 45*seconds || !told {
		t.Errorf("the fills were %v, which cost %d; the cause was told: %t", fills, cost, told)
	}
}

func TestCostlyKeysPayWithoutStarvingOthersAndSpotChecksLeaveThem(t *testing.T) {
	const limit, unpaid, seconds = 400, 300, 20
	for name, c := range map[string]struct {
		keys, leastFills, mostFills int
		weight                      uint8
		// Every miss of another key is to be filled from this millisecond on.
		calm int
	}{
		"one key":     {keys: 1, weight: 5, leastFills: 3, mostFills: limit / 2 * seconds / unpaid},
		"five keys":   {keys: 5, weight: 5, leastFills: 5, mostFills: limit / 2 * seconds / unpaid, calm: 12000},
		"spot checks": {keys: 1, leastFills: 1, mostFills: 1},
	} {
		var p prompt
		now := clock.Instant(time.Hour)
		k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: limit}, Nodes: 1}, 1, &p)
		sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
			Catalog: tripsIn(1), Ownership: &origin.Ownership{}}
		costs, unfilled, costlyFills := map[string]int{}, map[string]int{}, 0
		want := func(id, cost int, weight uint8) string {
			key := fmt.Sprint("trips:", id)
			costs[key] = cost
			k.Receive(now, "n", protocol.Message{Want: &protocol.Want{Sent: now, Key: key, Wait: 90 * time.Millisecond, Weight: weight}})
			return key
		}
		for ms := -3000; ms < seconds*1000; ms++ {
			now = now.Add(time.Millisecond)
			if p.probed {
				p.probed, sample.LockedAnew, sample.Locked = false, p.locks.Without(sample.Locked), p.locks
				k.Probed(now, 0, sample)
				k.Redialed(now, 0, now, sample.Booted, nil)
			}
			for ; len(p.out) > 0; p.out = p.out[1:] {
				key := p.filled[len(p.filled)-len(p.out)]
				if unfilled[key]--; costs[key] == unpaid {
					costlyFills++
				}
				k.Filled(now, p.out[0], origin.Fill{Outcome: origin.Absent, Upper: 100, Unpaid: costs[key]})
			}
			if ms == c.calm {
				clear(unfilled)
			}
			if ms >= 0 && ms%100 == 0 {
				want(ms/100%c.keys, unpaid, c.weight)
				unfilled[want(100+ms, 0, 1)]++
			}
			if ms >= 0 && ms%2000 == 0 {
				unfilled[want(99, 5, 1)]++ // a key that is only a little over its bound
			}
			k.Step(now)
		}
		starved := 0
		for _, n := range unfilled {
			starved += max(0, n)
		}
		if starved > 0 || costlyFills < c.leastFills || costlyFills > c.mostFills {
			t.Errorf("%s: %d costly fills, and %d other misses got none", name, costlyFills, starved)
		}
	}
}
