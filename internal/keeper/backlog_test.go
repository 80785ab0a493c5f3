package keeper

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// tapped is a distant that notes the keys whose fills each node is sent.
type tapped struct {
	*distant
	keys map[placement.NodeID][]string
}

func (d *tapped) Send(to placement.NodeID, m protocol.Message) {
	if m.Result != nil {
		d.keys[to] = append(d.keys[to], m.Result.Entry.Key)
	}
}

// spending returns a keeper that is ready to grant fills.
func spending() *tapped {
	d := &tapped{&distant{script: newScript(config.AcksPrimary, "a", "b")}, map[placement.NodeID][]string{}}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.pass(2 * time.Second)
	return d
}

func TestAWantThatPollsHaveLongOvertakenCostsNoFill(t *testing.T) {
	for age, leases := range map[time.Duration]int{protocol.WantRepeat / 2: 1, 2 * protocol.WantRepeat: 0} {
		d := spending()
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now.Add(-age), Key: "trips:1", Wait: time.Second}})
		if d.Step(d.now); len(d.lives) != leases {
			t.Errorf("%d leases for a want of %v ago", len(d.lives), age)
		}
	}
}

func TestABackloggedHolderGetsOnlyTheFillsThatItAsksFor(t *testing.T) {
	d, all, weight := spending(), everySlot(), uint8(1)
	fill := func(backlogged bool, asker placement.NodeID, key string) {
		d.Receive(d.now, "holder", protocol.Message{Poll: &protocol.Poll{Sent: d.now, Slots: all, Backlogged: backlogged}})
		d.Receive(d.now, asker, protocol.Message{Want: &protocol.Want{Sent: d.now, Key: key, Wait: time.Second, Weight: weight}})
		d.Step(d.now)
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 100})
		d.pass(200 * time.Millisecond)
	}
	fill(true, "node", "trips:1")
	fill(true, "holder", "trips:2")
	fill(false, "node", "trips:3")
	weight = 0 // No holder gets another's spot check.
	fill(false, "node", "trips:4")
	if got := d.keys["holder"]; !slices.Equal(got, []string{"trips:2", "trips:3"}) {
		t.Errorf("the holder got %v", got)
	}
}

func TestAFillThatAHolderWasSparedIsRepeatedOnlyForThoseThatLackIt(t *testing.T) {
	d, holders := spending(), []placement.NodeID{"a", "b", "c", "d"}
	for i, step := range []struct {
		asker           placement.NodeID
		backlogged, get []placement.NodeID
	}{
		{"a", holders[1:], holders[:1]},
		{"b", holders[3:], holders[1:3]},
		{"a", holders[3:], holders[:3]}, // It has lost the row, so b and c may have.
		{"d", nil, holders[3:]},
		{"d", nil, holders},
	} {
		clear(d.keys)
		for _, id := range holders {
			d.Receive(d.now, id, protocol.Message{Poll: &protocol.Poll{Sent: d.now, Slots: everySlot(), Backlogged: slices.Contains(step.backlogged, id)}})
		}
		d.Receive(d.now, step.asker, protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: time.Second, Weight: 1}})
		d.Step(d.now)
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 100})
		d.pass(time.Second)
		if got := slices.Sorted(maps.Keys(d.keys)); !slices.Equal(got, step.get) {
			t.Errorf("fill %d went to %v", i, got)
		}
	}
}

func TestCopiesForAHolderThatTakesNoneAreBounded(t *testing.T) {
	const fills, rowBytes = 60, 256 << 10
	d := spending()
	d.Receive(d.now, "holder", protocol.Message{Poll: &protocol.Poll{Sent: d.now, Slots: everySlot()}})
	for i := range fills {
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: fmt.Sprint("trips:", i), Wait: time.Second, Weight: 1}})
		d.Step(d.now)
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Found, Row: make([]byte, rowBytes), Lower: 100, Upper: 100})
		d.pass(50 * time.Millisecond)
	}
	var broken error
	if sent := len(d.keys["holder"]); sent > fills/2 {
		broken = fmt.Errorf("%d MiB of copies lie ahead of the holder's next proof", sent*rowBytes>>20)
	}
	knownbug.Expect(t, "copies-backlog", broken)
}

func everySlot() *keyspace.SlotSet {
	all := new(keyspace.SlotSet)
	for i := range all {
		all[i] = math.MaxUint64
	}
	return all
}

func TestFillsThatWaitForAStalledPrimaryAreBounded(t *testing.T) {
	const rowBytes = 4 << 20
	d, row, held := spending(), make([]byte, rowBytes), 0
	d.now = d.now.Add(time.Millisecond) // No probe is answered from here on.
	for i := range 40 {
		d.now = d.now.Add(10 * time.Millisecond)
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: fmt.Sprint("trips:", i), Wait: time.Second, Weight: 1}})
		if d.Step(d.now); len(d.lives) > held {
			d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Found, Row: row, Lower: 100, Upper: 100})
			held++
		}
	}
	if held == 0 || held*rowBytes > 32<<20 || len(d.keys["node"]) > 0 {
		t.Fatalf("%d MiB were read, and %d rows released", held*rowBytes>>20, len(d.keys["node"]))
	}
	if d.pass(500 * time.Millisecond); len(d.keys["node"]) != held {
		t.Errorf("%d of %d rows were released once the primary answered", len(d.keys["node"]), held)
	}
}
