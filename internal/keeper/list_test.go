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
