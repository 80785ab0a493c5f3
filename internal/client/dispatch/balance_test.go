package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/placement"
)

// fullCopies returns nodes, of which number i is in zone i modulo zones.
func fullCopies(count, zones int) (nodes []placement.Node) {
	for i := range count {
		id := fmt.Sprintf("n%02d", i)
		nodes = append(nodes, placement.Node{ID: placement.NodeID(id), Addr: id + ":1", State: placement.Active, Zone: placement.Zone(fmt.Sprint("z", i%zones))})
	}
	return nodes
}

// connectedTo returns a dispatcher whose links lead nowhere.
func connectedTo(t testing.TB, nodes []placement.Node, options Options, seed int) *Dispatcher {
	d := newDispatcher(options.withDefaults())
	t.Cleanup(d.stop)
	d.random = rand.New(rand.NewPCG(uint64(seed), 1))
	for _, n := range nodes {
		d.addresses[n.Addr] = &address{dialing: true}
	}
	for _, n := range nodes {
		d.attach(n.Addr, new(link.Link), wire.Topology{Self: n.ID, Nodes: slices.Clone(nodes), Copies: placement.All})
	}
	return d
}

// fleet is clients of 10,000 reads a second each, and the loads that they cause, by a made-up clock.
type fleet struct {
	nodes    []placement.Node
	capacity []float64
	rates    []float64
	clients  []*Dispatcher
	now      instant
}

const clientRate = 10_000

func newFleet(t *testing.T, nodes []placement.Node, clients int, zoneOf func(client int) string) *fleet {
	f := &fleet{nodes: nodes, capacity: slices.Repeat([]float64{300_000}, len(nodes)), rates: make([]float64, len(nodes))}
	for i := range clients {
		f.clients = append(f.clients, connectedTo(t, nodes, Options{Zone: zoneOf(i)}, i))
	}
	return f
}

func (f *fleet) homes() (homes, counts []int) {
	counts = make([]int, len(f.nodes))
	for _, d := range f.clients {
		home := slices.Index(d.views[0].nodes, d.views[0].holdersOf(0)[0])
		homes = append(homes, home)
		counts[home]++
	}
	return homes, counts
}

// run returns how many moves there were, and each node's most clients.
func (f *fleet) run(length time.Duration) (moves int, most []int) {
	most = make([]int, len(f.nodes))
	for end := f.now + length; f.now < end; {
		f.now += upkeepEvery
		before, counts := f.homes()
		for i, count := range counts {
			f.rates[i] += (float64(count*clientRate) - f.rates[i]) / 6
			most[i] = max(most[i], count)
		}
		for _, d := range f.clients {
			d.now, d.stats.Reads = f.now, uint64(f.now.Seconds()*clientRate)
			d.balance()
			for i, n := range d.views[0].nodes {
				if d.watch(n.main); n.main.pinged != 0 {
					n.load = wire.Load{Reads: uint32(f.rates[i]), BusyPercent: uint8(min(100*f.rates[i]/f.capacity[i], 100))}
					n.main.pinged, n.main.out = 0, nil
				}
			}
		}
		after, _ := f.homes()
		for i := range after {
			if after[i] != before[i] {
				moves++
			}
		}
	}
	return moves, most
}

func noZone(int) string { return "" }

func TestClientsEvenOutAndThenStay(t *testing.T) {
	f := newFleet(t, fullCopies(20, 1), 200, noZone)
	_, byChance := f.homes()
	moves, _ := f.run(30 * time.Second)
	_, counts := f.homes()
	t.Logf("%v became %v in %d moves", byChance, counts, moves)
	if slices.Max(byChance) < 14 || slices.Max(counts) > 12 || moves > 60 {
		t.Fail()
	}
	f.run(3 * time.Minute)
	if moves, _ = f.run(time.Minute); moves > 0 {
		t.Errorf("%d clients still moved in the fifth minute", moves)
	}
}

func TestClientsDoNotStampedeToAnEmptyNode(t *testing.T) {
	f := newFleet(t, fullCopies(20, 1), 190, noZone)
	for i, d := range f.clients {
		d.settle(d.views[0].nodes[1+i%19])
	}
	moves, most := f.run(10 * time.Second)
	t.Logf("%d moves gave it at most %d", moves, most[0])
	if most[0] < 7 || most[0] > 11 {
		t.Fail()
	}
}

func TestClientsLeaveTheirZoneOnlyWhileItIsCrowded(t *testing.T) {
	f := newFleet(t, fullCopies(6, 3), 40, func(int) string { return "z0" })
	atHome := func() int {
		f.run(time.Minute)
		if moves, _ := f.run(20 * time.Second); moves > 1 {
			t.Errorf("%d clients still move", moves)
		}
		_, counts := f.homes()
		t.Log(counts)
		return counts[0] + counts[3]
	}
	if n := atHome(); n != 40 {
		t.Errorf("%d stay in a zone that has room", n)
	}
	f.capacity[0], f.capacity[3] = 150_000, 150_000
	if n := atHome(); n < 18 || n > 24 {
		t.Errorf("%d stay in a zone that has room for 24", n)
	}
	f.capacity[0], f.capacity[3] = 400_000, 400_000
	if n := atHome(); n != 40 {
		t.Errorf("%d are back once it has room", n)
	}
}

func TestTheClientsOfALostNodeScatterWithinTheirZone(t *testing.T) {
	f := newFleet(t, fullCopies(21, 3), 30, func(int) string { return "z0" })
	successors := map[placement.NodeID]int{}
	for _, d := range f.clients {
		lost := d.views[0].nodes[0]
		d.settle(lost)
		d.drop(lost.main, new(endings))
		successor := d.choose(new(call), silent).node
		if successors[successor.id]++; successor.zone != lost.zone {
			t.Errorf("a client went to %s", successor.id)
		}
	}
	if len(successors) < 5 {
		t.Errorf("they went to %v", successors)
	}
}

func TestAHedgeLeavesAZoneThatMayBeSilent(t *testing.T) {
	d := connectedTo(t, fullCopies(9, 3), Options{Zone: "z1"}, 0)
	d.now = time.Second
	d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: never}, &d.failed)
	c := d.calls[0].call
	home := c.attempts[0].conn
	d.awake += d.patience(home)
	home.behindAt = d.now // its link cannot be asked
	d.overdue(c, &d.failed)
	if hedge := c.attempts[1].conn; home.node.zone != d.zones["z1"] || hedge.node.zone == home.node.zone {
		t.Fatalf("the read went to %s, and then to %s", home.node.id, hedge.node.id)
	}

	neighbour := d.views[0].groups[1].nodes[0].main
	if neighbour.pinged == 0 {
		t.Fatal("nobody asks whether the zone is still there")
	}
	_ = (&receiver{Dispatcher: d, conn: neighbour}).handleBatch([]wire.Frame{{Kind: wire.KindPong}})
	if next := d.choose(new(call), silent); next != neighbour {
		t.Errorf("once its own zone has answered, the client reads from %s", next.node.id)
	}
}

func TestTheMachinesOwnNodeStaysHome(t *testing.T) {
	f := newFleet(t, fullCopies(4, 1), 40, noZone)
	for _, d := range f.clients {
		d.Prefer(f.nodes[2])
	}
	f.run(10 * time.Second)
	if _, counts := f.homes(); counts[2] != 40 {
		t.Errorf("the nodes have %v clients", counts)
	}
}

func TestHedgesThatWouldAddToAnOverloadWaitForALongSilence(t *testing.T) {
	for name, prepare := range map[string]func(d *Dispatcher){
		"many answers came in vain": func(d *Dispatcher) {
			r := receiver{Dispatcher: d, conn: d.conns[0]}
			for range wasteMemory / 10 {
				id := r.conn.open(new(call), d.awake)
				r.conn.abandon(id)
				answer, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{ID: id}))
				_ = r.handleBatch([]wire.Frame{answer})
			}
		},
		"every node is slow": func(d *Dispatcher) {
			for _, c := range d.conns {
				c.took, c.window.inFlight = [2]time.Duration{5 * time.Millisecond, 5 * time.Millisecond}, 1
			}
		},
	} {
		d := connectedTo(t, fullCopies(3, 1), Options{}, 0)
		d.now = time.Second
		prepare(d)
		d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: never}, &d.failed)
		c := d.calls[0].call
		home := c.attempts[0].conn
		home.behindAt = d.now
		for want, delays := range []int{1, lastResort} {
			d.awake = time.Duration(delays) * d.patience(home)
			if d.overdue(c, &d.failed); int(d.stats.Hedges) != want {
				t.Errorf("%s: %d hedges after %d delays", name, d.stats.Hedges, delays)
			}
		}
	}
}
