package sim

import (
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// network carries messages between nodes, and queries between nodes and members.
type network struct {
	latency time.Duration
	nodes   map[placement.NodeID]*node
	// cuts counts the faults that stop traffic in one direction, and slow adds delay to a path.
	cuts map[path]int
	slow map[path]time.Duration
	// weather is the chance that a message between nodes is lost, is repeated, or is held up.
	weather float64
	// etcdWeather is the chance that a message to or from etcd is lost, or is held up.
	etcdWeather float64
	// ordered keeps every message in its order, as connections that never break do.
	ordered bool
	// narrow has the nodes whose links take time for each row that they bring.
	narrow map[*node]*narrowLink
	// drops, if set, picks messages that are lost.
	drops func(to *node, message protocol.Message) bool
	// watch, if set, sees every message that is sent.
	watch func(from, to placement.NodeID, message protocol.Message)
}

// path leads from a node to another node, or both ways between a node and a member. With only one end, it stands for all paths to that.
type path struct {
	from   *node
	to     *node
	member *pgmodel.Member
}

func newNetwork(loop *virtual.Loop) network {
	return network{
		latency: virtual.Pick(loop, ms/10, ms/2, 2*ms),
		nodes:   map[placement.NodeID]*node{}, cuts: map[path]int{}, slow: map[path]time.Duration{},
	}
}

func (w *World) isCut(p path) bool {
	return len(w.network.cuts) > 0 && (w.network.cuts[p] > 0 || w.network.cuts[path{member: p.member}] > 0)
}

func (w *World) hop() time.Duration { return w.Around(w.network.latency) }

// send carries a message to whichever process the node is running when it arrives.
func (w *World) send(from *node, toID placement.NodeID, message protocol.Message) {
	to := w.network.nodes[toID]
	if w.network.watch != nil {
		w.network.watch(from.id, toID, message)
	}
	if copied := message.Copy; copied != nil && copied.Held && copied.Asked != 0 {
		w.counts.Copied++
	}
	message = w.withoutTickets(from, to, message)
	if w.network.drops != nil && w.network.drops(to, message) {
		return
	}
	if from == to {
		w.deliver(from, to, message)
	} else {
		w.transmit(&from.uplink, &message, func() { w.deliver(from, to, message) })
	}
}

func (w *World) deliver(from, to *node, message protocol.Message) {
	weather := w.network.weather
	if w.isCut(path{from: from, to: to}) || w.Chance(weather) {
		return
	}
	for again := true; again; again = w.Chance(weather) {
		queued := w.network.narrow[to].take(w.Now(), &message)
		delay := w.hop() + queued
		if w.Chance(weather) {
			delay = queued + w.Between(0, virtual.Pick(w.Loop, 20*ms, 300*ms, 3*time.Second))
		} else if w.network.ordered || w.Chance(0.98) {
			// Most messages keep their order, as they do on one connection.
			delay = max(delay, to.lastArrival-w.Now())
			to.lastArrival = w.Now() + delay
		}
		w.After(delay+w.network.slow[path{from: from}]+w.network.slow[path{from: to}], func() {
			if p := to.process; p != nil {
				p.do(func() { p.receive(from.id, message) })
			}
		})
	}
}

// narrowLink carries a node's messages one after another. A key takes a twentieth of a row's time.
type narrowLink struct {
	rowTime time.Duration
	freeAt  virtual.Time
}

// take returns how long a message is held up by the link, which may be nil.
func (l *narrowLink) take(now virtual.Time, message *protocol.Message) time.Duration {
	if l == nil {
		return 0
	}
	l.freeAt = max(l.freeAt, now)
	if message.Report != nil && message.Report.Feed != nil {
		for _, commit := range message.Report.Feed.Commits {
			for _, change := range commit.Changes {
				if change.Row != nil {
					l.freeAt += l.rowTime
				} else {
					l.freeAt += l.rowTime / 20
				}
			}
		}
	}
	return l.freeAt - now
}

// carry takes one leg of a query, which is lost if the path is cut.
func (w *World) carry(n *node, m *pgmodel.Member, arrive func()) {
	p := path{from: n, member: m}
	if !w.isCut(p) {
		w.After(w.hop()+w.Between(0, w.network.slow[p]), arrive)
	}
}
