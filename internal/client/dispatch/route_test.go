package dispatch

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

// attachPair connects a dispatcher to two nodes, which both hold every key, by links that lead nowhere.
func attachPair(d *Dispatcher) map[*conn]*receiver {
	var topology wire.Topology
	for i := range 2 {
		topology.Nodes = append(topology.Nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("n", i)), Addr: fmt.Sprint("n", i, ":1"), State: placement.Active})
		d.addresses[topology.Nodes[i].Addr] = &address{dialing: true}
	}
	receivers := map[*conn]*receiver{}
	for _, n := range slices.Clone(topology.Nodes) {
		topology.Self = n.ID
		c := d.attach(n.Addr, new(link.Link), topology)
		receivers[c] = &receiver{Dispatcher: d, conn: c}
	}
	return receivers
}

// getsByNode makes so many reads a second of one slot, for five seconds of a made-up clock. Each
// reply takes what delay says. It returns how many gets each node had in the last four, the first choice's first.
func getsByNode(t *testing.T, perSecond int, delay func(home bool) time.Duration) []int {
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	receivers := attachPair(d)
	ranked := d.views[0].holdersOf(0)
	counts, replies, last := make([]int, len(ranked)), map[instant]map[*conn][]wire.Frame{}, map[*conn]instant{}
	frame := func(text []byte) wire.Frame {
		f, _, err := wire.Next(text)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	made := 0
	for now := time.Millisecond; now < 5*time.Second; now += time.Millisecond {
		if d.now, d.awake = now, now; now == time.Second {
			d.stats.Failed = 0 // the window has opened
		}
		for c := range maps.Keys(replies[now]) {
			if err := receivers[c].handleBatch(replies[now][c]); err != nil {
				t.Fatal(err)
			}
		}
		for ; made < perSecond*int(now.Milliseconds())/1000; made++ {
			d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: fmt.Sprint("t:", made), submitted: now, deadline: now + time.Second}, &d.failed)
		}
		for place, n := range ranked {
			c := n.main
			if now%upkeepEvery == 0 {
				d.watch(c)
			}
			if len(c.out) == 0 {
				continue
			}
			last[c] = max(last[c], now+delay(place == 0).Truncate(time.Millisecond))
			if replies[last[c]] == nil {
				replies[last[c]] = map[*conn][]wire.Frame{}
			}
			for len(c.out) > 0 {
				request, size, _ := wire.Next(c.out)
				reply, get := wire.AppendEmpty(nil, wire.KindPong), wire.Get{}
				if c.out = c.out[size:]; request.Kind == wire.KindGet && wire.ParseGet(request.Body, &get) == nil {
					reply = wire.AppendAnswer(nil, &wire.Answer{ID: get.ID, Status: read.Absent, Fresh: time.Second})
					if now > time.Second {
						counts[place]++
					}
				}
				replies[last[c]][c] = append(replies[last[c]][c], frame(reply))
			}
		}
	}
	if d.stats.Failed > 0 {
		t.Errorf("%d reads failed", d.stats.Failed)
	}
	return counts
}

// Reads leave their first holder only once it has lightLoad of them in flight. Slowness alone neither moves nor doubles them.
func TestASlowNetworkDoesNotScatterReads(t *testing.T) {
	const jitter = 35 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	for _, least := range []time.Duration{15 * time.Millisecond, 120 * time.Millisecond} {
		delay := func(bool) time.Duration { return least + time.Duration(random.Int64N(int64(jitter))) }
		light := int(lightLoad * time.Second / (least + jitter))
		if counts := getsByNode(t, light, delay); counts[0] < 4*light*9/10 || counts[1] > 4*light/10 {
			t.Errorf("with delays from %v and %d reads a second, the nodes had %v gets", least, light, counts)
		}
		if counts := getsByNode(t, 10_000, delay); counts[0] < counts[1] || counts[0]+counts[1] > 40_400 {
			t.Errorf("with delays from %v, 40,000 reads took %v gets", least, counts)
		}
	}
}

func TestASlowNodeIsRelievedByItsStandby(t *testing.T) {
	counts := getsByNode(t, 10_000, func(home bool) time.Duration {
		if home {
			return 100 * time.Millisecond
		}
		return time.Millisecond
	})
	if counts[1] < 30_000 {
		t.Errorf("the nodes had %v gets", counts)
	}
}

func TestABlockedCallerGathersOnlyWhileRepliesAreSlow(t *testing.T) {
	for _, c := range []struct {
		linger, reply time.Duration
		gathers       bool
	}{{0, quickReply / 2, false}, {0, 2 * quickReply, true}, {time.Millisecond, quickReply / 2, true}} {
		d := newDispatcher(Options{Linger: c.linger}.withDefaults())
		conn := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
		r := &receiver{Dispatcher: d, conn: conn}
		for range 100 {
			conn.window.inFlight++
			conn.window.replied(c.reply)
			r.awaited = true
			_ = r.handleBatch(nil)
		}
		d.gatherUntil.Store(int64(never))
		d.sender.Lock() // so that the read stays to be looked at
		d.enqueue(&query{receiver: ignore{}, blocks: true}, []string{"t:1"})
		if d.due() == c.gathers {
			t.Errorf("%+v: due is %t", c, d.due())
		}
	}
}

// polled counts how often it is asked whether it has ended.
type polled struct {
	context.Context //nolint:containedctx // it is one
	times           int
}

func (p *polled) Err() error {
	p.times++
	return p.Context.Err()
}

func TestOnASlowNetworkACallIsFirstLookedAtWhenItsHedgeIsDue(t *testing.T) {
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	attachPair(d)
	d.usualDelay, d.now, d.awake = 10*time.Millisecond, time.Hour, time.Hour
	ctx := &polled{Context: t.Context()}
	d.admit(&query{receiver: ignore{}, ctx: ctx, key: "t:1", submitted: d.now, deadline: d.now + time.Second}, &d.failed)
	call := d.calls[0].call
	due := call.due
	for call.due = never; ctx.times == 0; d.sweep(&d.failed) {
		d.now += sweepEvery
	}
	if d.now != due {
		t.Errorf("the first look came after %v, and the hedge was due after %v", d.now-time.Hour, due-time.Hour)
	}
}

func TestABusyClientDividesItsKeysOnlyWithinItsZone(t *testing.T) {
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	attachPair(d)
	d.spread = spread{nodes: 2, divideUntil: time.Hour}
	holders := d.views[0].holdersOf(0)
	for second, want := range map[distance]int{sameZone: 2, otherZone: 1} {
		holders[0].distance, holders[1].distance = sameZone, second
		used := map[*conn]bool{d.choose(&call{query: query{slot: 0}}, silent): true, d.choose(&call{query: query{slot: 1}}, silent): true}
		if len(used) != want || !used[holders[0].main] {
			t.Errorf("with the second node at distance %d, it used %d", second, len(used))
		}
	}
}
