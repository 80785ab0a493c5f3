package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

// Here real dispatchers read from modelled nodes by a made-up clock, so a late read is the fault of the routing,
// and never of the machine. journal/losing-a-node.md has the results.

const (
	// hop is the network's delay each way, and the clock's step.
	hop       = 100 * time.Microsecond
	lateAfter = 10 * time.Millisecond
	// packetWork is what a node spends on a batch, beside its reads.
	packetWork = 12 * time.Microsecond
	// dawn is so far ahead of the real clock that a sweep seems to take no time.
	dawn = 1000 * time.Hour
)

// tierShape is nodes of one thread, which applications use to 70%. Each of those sends once a millisecond.
type tierShape struct {
	nodes, apps int
	readWork    time.Duration
	// local says that all of them share the first node's machine, and read its memory until it is lost. The others are idle until then.
	local bool
	// use, if set, replaces the 70%.
	use float64
}

func (s tierShape) String() string {
	return fmt.Sprintf("%dx%d/%v/local=%t", s.nodes, s.apps, s.readWork, s.local)
}

// rate is one application's reads a second.
func (s tierShape) rate() float64 {
	return (cmp.Or(s.use, 0.7)*float64(s.nodes)/float64(s.apps) - 1000*packetWork.Seconds()) / s.readWork.Seconds()
}

// modelNode serves its connections in turn, each with all that it has sent.
type modelNode struct {
	ready []*modelConn
	// It has worked for worked, and served so many reads, since its load was last noted.
	freeAt, worked time.Duration
	served         int
	rate, busy     float64
	stopped        bool
	// paused, if set, says when it does not run.
	paused func(now instant) bool
}

type modelConn struct {
	receiver
	server *modelNode
	unread []byte
}

type modelApp struct {
	*Dispatcher
	links    []*modelConn
	nextRead instant
}

type modelReply struct {
	to     *modelConn
	frames []byte
}

type tier struct {
	tierShape
	servers []*modelNode
	clients []*modelApp
	replies map[instant][]modelReply
	random  *rand.Rand
	now     instant
	made    int
	late    int
}

var tierKeys = func() (keys [4096]string) {
	for i := range keys {
		keys[i] = fmt.Sprint("t:", i)
	}
	return keys
}()

func newTier(tb testing.TB, shape tierShape, seed int) *tier {
	t := &tier{tierShape: shape, replies: map[instant][]modelReply{}, random: rand.New(rand.NewPCG(uint64(seed), 2)), now: dawn}
	nodes := fullCopies(shape.nodes, 1)
	for range nodes {
		t.servers = append(t.servers, new(modelNode))
	}
	for i := range shape.apps {
		app := &modelApp{Dispatcher: connectedTo(tb, nodes, Options{}, seed*shape.apps+i), nextRead: dawn}
		if shape.local {
			app.Prefer(nodes[0])
		}
		for j, n := range app.views[0].nodes {
			n.main.roundTrip = 2 * hop
			app.links = append(app.links, &modelConn{receiver: receiver{Dispatcher: app.Dispatcher, conn: n.main}, server: t.servers[j]})
		}
		t.clients = append(t.clients, app)
	}
	return t
}

// run returns the reads that failed or were late, in seconds of traffic.
func (t *tier) run(length time.Duration) (lost float64) {
	t.late = 0
	for end := t.now + length; t.now < end; {
		t.now += hop
		for _, n := range t.servers {
			t.serve(n)
		}
		for _, app := range t.clients {
			app.now, app.awake = t.now, t.now
		}
		for _, reply := range t.replies[t.now] {
			t.deliver(reply)
		}
		delete(t.replies, t.now)
		for i, app := range t.clients {
			if (t.now+hop*instant(i))%time.Millisecond == 0 {
				t.wake(app)
			}
			app.write()
		}
	}
	return float64(t.late) / t.rate() / float64(t.apps)
}

func (t *tier) wake(app *modelApp) {
	for ; app.nextRead <= t.now; app.nextRead += instant(t.random.ExpFloat64() / t.rate() * 1e9) {
		if t.local && !t.servers[0].stopped {
			continue
		}
		t.made++
		key := tierKeys[t.made%len(tierKeys)]
		app.admit(&query{receiver: ignore{}, ctx: context.Background(), key: key, slot: keyspace.SlotOf([]byte(key)), submitted: t.now, deadline: t.now + time.Second}, &app.failed)
	}
	app.leaders.forget()
	for _, c := range app.conns {
		c.behindAt = t.now // its link cannot be asked
	}
	if t.now >= app.nextSweep {
		app.sweep(&app.failed)
	}
	if t.now >= app.nextUpkeep {
		app.nextUpkeep = t.now + upkeepEvery
		for _, c := range slices.Clone(app.conns) {
			if c.silence(t.now) > giveUpAfter {
				app.drop(c, &app.failed)
			} else {
				app.watch(c)
			}
		}
		app.spread.review(t.now, &app.stats)
		app.balance()
	}
	t.count(app.Dispatcher, &app.failed)
}

func (app *modelApp) write() {
	if !app.unsent.Swap(false) {
		return
	}
	for _, c := range app.links {
		if len(c.conn.out) == 0 {
			continue
		}
		if len(c.unread) == 0 {
			c.server.ready = append(c.server.ready, c)
		}
		app.stats.Writes++
		c.conn.takeOut()
		c.unread = append(c.unread, c.conn.writing...)
	}
}

func (t *tier) serve(n *modelNode) {
	const gaugeEvery = 100 * time.Millisecond
	if t.now%gaugeEvery == 0 {
		n.rate += (float64(n.served)/gaugeEvery.Seconds() - n.rate) / 3
		n.busy += (min(n.worked.Seconds()/gaugeEvery.Seconds(), 1) - n.busy) / 3
		n.served, n.worked = 0, 0
	}
	if n.paused != nil && n.paused(t.now) {
		return
	}
	for !n.stopped && len(n.ready) > 0 && n.freeAt < t.now+hop {
		c, work := n.ready[0], packetWork
		var frames []byte
		for unread := c.unread; len(unread) > 0; {
			request, size, _ := wire.Next(unread)
			unread = unread[size:]
			var get wire.Get
			if request.Kind == wire.KindGet && wire.ParseGet(request.Body, &get) == nil {
				frames = wire.AppendAnswer(frames, &wire.Answer{ID: get.ID, Status: read.Absent, Fresh: time.Second})
				work += t.readWork
				n.served++
			} else {
				frames = wire.AppendPong(frames, wire.Load{Reads: uint32(n.rate), BusyPercent: uint8(100 * n.busy)})
			}
		}
		n.ready, c.unread = n.ready[1:], c.unread[:0]
		n.freeAt, n.worked = max(n.freeAt, t.now)+work, n.worked+work
		arrives := n.freeAt.Truncate(hop) + hop
		t.replies[arrives] = append(t.replies[arrives], modelReply{c, frames})
	}
}

func (t *tier) deliver(reply modelReply) {
	if reply.to.server.stopped {
		return
	}
	var frames []wire.Frame
	for text := reply.frames; len(text) > 0; {
		frame, size, _ := wire.Next(text)
		frames, text = append(frames, frame), text[size:]
	}
	if err := reply.to.handleBatch(frames); err != nil {
		panic(err)
	}
	t.count(reply.to.Dispatcher, &reply.to.ended)
}

func (t *tier) count(d *Dispatcher, ended *endings) {
	for _, e := range ended.list {
		if e.err != nil || t.now-e.call.submitted > lateAfter {
			t.late++
		}
	}
	d.deliverAll(ended)
	d.recycle(ended)
}

// lose stops the first node. Its connections are reset, unless it only freezes.
func (t *tier) lose(freezes bool) {
	t.servers[0].stopped = true
	for _, app := range t.clients {
		if !freezes {
			app.drop(app.links[0].conn, &app.failed)
		}
	}
}

func (t *tier) totals() (sum Stats) {
	for _, app := range t.clients {
		sum.Reads, sum.Writes, sum.Hedges = sum.Reads+app.stats.Reads, sum.Writes+app.stats.Writes, sum.Hedges+app.stats.Hedges
	}
	return sum
}

// In these shapes the applications do not divide among the survivors.
var (
	fewApps   = tierShape{nodes: 6, apps: 12, readWork: 200 * time.Microsecond}
	localApps = tierShape{nodes: 6, apps: 12, readWork: 100 * time.Microsecond, local: true}
)

func TestTheSurvivorsShareALostNodesReadsWithNoMorePackets(t *testing.T) {
	for _, shape := range []tierShape{fewApps, localApps} {
		tier := newTier(t, shape, 0)
		tier.run(time.Second)
		before := tier.totals()
		tier.lose(false)
		const milliseconds = 1500
		lost := tier.run(milliseconds * time.Millisecond)
		if writes := int(tier.totals().Writes - before.Writes); lost > 0.05 || writes > shape.apps*milliseconds {
			t.Errorf("%v lost %.3f s, and made %d writes", shape, lost, writes)
		}
	}
}

// BenchmarkLoss takes one seed for each iteration. Run it with -benchtime 10x.
func BenchmarkLoss(b *testing.B) {
	for _, shape := range []tierShape{
		fewApps, localApps,
		{nodes: 8, apps: 24, readWork: 20 * time.Microsecond},
		{nodes: 20, apps: 60, readWork: 40 * time.Microsecond},
		{nodes: 6, apps: 48, readWork: 30 * time.Microsecond},
		{nodes: 4, apps: 40, readWork: 20 * time.Microsecond},
	} {
		for _, freezes := range []bool{false, true} {
			b.Run(fmt.Sprintf("%v/freezes=%t", shape, freezes), func(b *testing.B) {
				var calm, lost, worst, hedged, shared float64
				for seed := 0; b.Loop(); seed++ {
					t := newTier(b, shape, seed)
					t.run(6 * time.Second)
					calm += t.run(2 * time.Second)
					before := t.totals()
					t.lose(freezes)
					one := t.run(10 * time.Second)
					after := t.totals()
					lost, worst = lost+one, max(worst, one)
					hedged += float64(after.Hedges-before.Hedges) / float64(after.Reads-before.Reads)
					shared += float64(after.Reads-before.Reads) / float64(after.Writes-before.Writes)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(calm/float64(b.N), "calm")
				b.ReportMetric(lost/float64(b.N), "lost_s")
				b.ReportMetric(worst, "worst")
				b.ReportMetric(100*hedged/float64(b.N), "%hedged")
				b.ReportMetric(shared/float64(b.N), "reads/write")
			})
		}
	}
}
