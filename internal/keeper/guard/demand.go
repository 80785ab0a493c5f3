package guard

import (
	"container/heap"
	"math/bits"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keeper/feed"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/ranked"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// maxDemands bounds the queue. Nodes repeat a want that was dropped.
	maxDemands = 100_000
	// A result answers any want of its key for resultLinger. For unheardLinger it answers a node that has
	// not had it: the want crossed it on the way, or it was sent before the node held the slot. Only small rows are kept so long.
	resultLinger       = 50 * time.Millisecond
	unheardLinger      = 500 * time.Millisecond
	unheardLingerBytes = 4 << 10
	// While the stream is late, a result answers such a node until lingerMargin before its proof runs out.
	lingerMargin = 100 * time.Millisecond
	// A client that has no answer after a few milliseconds asks another node. So a want that follows another node's
	// within echoGap is taken for the same read, an echo. It does not raise the key's rank, or count for its client.
	echoGap = 25 * time.Millisecond
	// For timelyFor after a want, a fill would still answer its read on time. Meanwhile the key ranks as if it
	// were read six times as often: ranks are in steps of the square root of two, and timelyWorth is five steps.
	timelyFor   = 5 * time.Millisecond
	timelyWorth = 5
)

// demand joins all nodes' wants for one key, so that concurrent misses cause one origin read.
type demand struct {
	key   string
	state demandState
	// The fill must reach need, or have a horizon no earlier than since.
	need  wal.LSN
	since clock.Instant
	// besides is a member whose fill of the key is to be checked against another's.
	besides protocol.Member
	// first and held are the First and Holds of its first want. narrowed says that some holders were not sent its result.
	first, held, narrowed bool

	askers []asker
	weight uint8
	// askedAt is the last news of a read. While it is timely, a fill would answer that read on time.
	askedAt clock.Instant
	timely  bool
	// modest says that a client with few misses wants it: see fairness. The keys of one multi-get share a random
	// number, their lot, so that they are filled together. This is the highest of those that want the key.
	modest bool
	lot    read.Lot
	// background says that only background reads have wanted it.
	background bool
	// index is the place in the queue.
	index int

	// attempts counts leases, and current is the last of them.
	attempts int
	current  *grant
}

type demandState uint8

const (
	queued demandState = iota // for a permit
	parked                    // until a member is far enough on
	leased
	served // its result lingers
	gone
)

type asker struct {
	id       placement.NodeID
	deadline clock.Instant
	// sent is its last want's, on its own clock.
	sent clock.Instant
	// echo is the weight that the node had when its want was taken for an echo. Only a higher weight shows new reads.
	weight, echo uint8
}

// Wanted takes a node's want.
func (gd *Guard) Wanted(now clock.Instant, n *feed.Node, want *protocol.Want) {
	if outdated(now, n, want) {
		return
	}
	ls := &gd.leases
	d := ls.demands[want.Key]
	if d != nil && d.state == served {
		if want.Wait > 0 && want.Seen != d.current.lease.ID && now.Sub(d.current.filledAt) < gd.linger(d, n, want) {
			// On a congested link the result is still on its way, and a second would only lengthen the queue.
			if onItsWay := d.wasSentTo(n) && want.Heard < d.current.filledAt; !onItsWay || !n.Congested() {
				d.askers = append(d.askers, asker{id: n.ID()})
				gd.sendResult(n, d.current)
			}
			return
		}
		ls.drop(d)
		d = nil
	}
	first := d == nil || !d.askedBy(n)
	echoes := first && d != nil && now.Sub(d.askedAt) < echoGap
	background := want.Asker.Background
	counts := want.Wait > 0 && first && !echoes && !background
	modest := counts && ls.fairness.count(now, n.ID(), n.Spread(), want.Asker, gd.rights.budget.Rate)
	// Under a late stream every client misses through no fault of its own, and a flood of cold keys ranks last anyway.
	modest = modest && !gd.stream.Late(now)
	if d == nil {
		if want.Wait == 0 || !ls.hasRoom(modest, background) {
			return
		}
		d = &demand{key: want.Key, need: want.Need, since: now, besides: want.Besides, first: want.First, held: want.Holds}
		d.background = background
		ls.demands[want.Key], ls.all = d, append(ls.all, d)
		heap.Push(&ls.queue, d)
	}
	a := asker{id: n.ID(), deadline: now.Add(want.Wait), sent: want.Sent, weight: want.Weight}
	if i := indexOfAsker(d.askers, n); i >= 0 {
		a.echo, d.askers = d.askers[i].echo, slices.Delete(d.askers, i, i+1)
	}
	if want.Wait == 0 {
		return
	}
	if echoes {
		a.echo, d.weight = a.weight, max(d.weight, a.weight)
	}
	d.askers = append(d.askers, a)
	if weight := d.totalWeight(); weight > d.weight || d.askedAt == 0 {
		// A key of a multi-get is never timely. The call waits for all its keys, and their ranks must not part when that lapses.
		d.weight, d.askedAt, d.timely = weight, now, want.Asker.Lot == 0
	}
	d.background = d.background && background
	d.modest, d.lot = d.modest || modest, max(d.lot, want.Asker.Lot)
	if d.state == queued {
		if want.Need > d.need {
			d.need, d.since = want.Need, now
		}
		heap.Fix(&ls.queue, d.index)
	}
}

// hasRoom reports whether a want may start a new demand.
func (ls *leases) hasRoom(modest, background bool) bool {
	if background {
		return len(ls.demands) < maxDemands/2
	}
	return modest || len(ls.demands) < maxDemands
}

// outdated reports whether a poll has overtaken a want by so much that the node has repeated it, or needs it no more.
// To serve such wants would keep a backlog standing: each brings one more result, or fills a key again.
func outdated(now clock.Instant, n *feed.Node, want *protocol.Want) bool {
	return want.Wait > 0 && n.ClockBy(now).Sub(want.Sent) > protocol.WantRepeat
}

// linger is how long a served demand's result answers a node's want.
func (gd *Guard) linger(d *demand, n *feed.Node, want *protocol.Want) time.Duration {
	if d.wasSentTo(n) && want.Heard >= d.current.filledAt {
		return resultLinger
	}
	return gd.longestLinger(d.current)
}

// wasSentTo reports whether a served demand's result is known to have been sent to a node.
func (d *demand) wasSentTo(n *feed.Node) bool {
	return d.askedBy(n) || (!d.narrowed && n.Holds(keyspace.SlotOf([]byte(d.key))))
}

func (gd *Guard) longestLinger(g *grant) time.Duration {
	switch {
	case len(g.fill.Row) > unheardLingerBytes:
		return resultLinger
	case gd.stream.Late(g.filledAt):
		return max(unheardLinger, g.ownHorizonAt.Add(protocol.Usable-lingerMargin).Sub(g.filledAt))
	}
	return unheardLinger
}

// totalWeight is the weight of all askers together. A weight is the logarithm of a rate of reads, so the rates are added.
func (d *demand) totalWeight() uint8 {
	var sum uint64
	for _, a := range d.askers {
		if a.weight > a.echo {
			sum += 1 << min(a.weight, 48) >> 1
		}
	}
	return uint8(bits.Len64(sum))
}

func (d *demand) askedBy(n *feed.Node) bool { return indexOfAsker(d.askers, n) >= 0 }

func indexOfAsker(askers []asker, n *feed.Node) int {
	return slices.IndexFunc(askers, func(a asker) bool { return a.id == n.ID() })
}

// awaited reports whether some read is still waiting.
func (d *demand) awaited(now clock.Instant) bool {
	return slices.ContainsFunc(d.askers, func(a asker) bool { return a.deadline > now })
}

func (ls *leases) enqueue(d *demand) {
	d.state = queued
	heap.Push(&ls.queue, d)
}

func (ls *leases) drop(d *demand) {
	ls.settle(d, gone)
	delete(ls.demands, d.key)
}

// settle moves a demand to a state outside the queue.
func (ls *leases) settle(d *demand, state demandState) {
	if d.state == queued {
		heap.Remove(&ls.queue, d.index)
	}
	d.state = state
}

func (gd *Guard) sweepLeases(now clock.Instant) {
	ls := &gd.leases
	ls.all = slices.DeleteFunc(ls.all, func(d *demand) bool {
		switch d.state {
		case queued, parked:
			if !d.awaited(now) {
				ls.drop(d)
			}
		case served:
			if now.Sub(d.current.filledAt) >= gd.longestLinger(d.current) {
				ls.drop(d)
			}
		case leased, gone:
		}
		return d.state == gone
	})
	for id, g := range ls.grants {
		if now.Sub(g.issuedAt) > protocol.Bound {
			delete(ls.grants, id)
		}
	}
}

// worth ranks a demand by the reads that its fill would answer on time: those to come, and the
// one that waits unless it is late already.
func (d *demand) worth() int {
	if d.timely {
		return 2*int(d.weight) + timelyWorth
	}
	return 2 * int(d.weight)
}

// queue puts the demands of modest clients first, then those of most worth, then of the highest
// lot, and among equals the one asked for last. Background demands follow all others.
type queue struct{ ranked.Heap[*demand] }

// best returns the first demand. Only those that get there need to have their age looked at.
func (q *queue) best(now clock.Instant) *demand {
	for {
		d := q.Heap[0]
		if !d.timely || now.Sub(d.askedAt) < timelyFor {
			return d
		}
		d.timely = false
		heap.Fix(q, 0)
	}
}

// nextDemand lets a list keep its turn while the bucket fills. If newer rows could pass it, they would never leave it enough.
func (ls *leases) nextDemand(now clock.Instant) *demand {
	d := ls.saving
	ls.saving = nil
	if d != nil && d.state == queued {
		return d
	}
	return ls.queue.best(now)
}

func (d *demand) Index() *int { return &d.index }

func (d *demand) Before(other *demand) bool {
	switch a, b := d, other; {
	case a.background != b.background:
		return b.background
	case a.modest != b.modest:
		return a.modest
	case a.worth() != b.worth():
		return a.worth() > b.worth()
	case a.lot != b.lot:
		return a.lot > b.lot
	default:
		return a.askedAt > b.askedAt
	}
}

// leases is the guard's bookkeeping of demands and of the grants made for them.
type leases struct {
	demands map[string]*demand
	// all holds the demands in a repeatable order.
	all      []*demand
	queue    queue
	parked   []*demand
	fairness fairness
	// saving is a list that came first in the queue, and could not yet be paid for.
	saving *demand
	// recheck says that a probe has come in since parked demands were last looked at.
	recheck bool

	lastID origin.LeaseID
	grants map[origin.LeaseID]*grant
	// running are being filled, and unconfirmed wait for a probe to confirm their member.
	running, unconfirmed []*grant
	unconfirmedBytes     int
	window               fillWindow
	// typical is a moving average of the time that fills take.
	typical time.Duration
	granted uint64
	// lastMember got the last fill, so the next goes to another if it can.
	lastMember int
	// unanswered has the time of each member's first lease since it last answered one.
	unanswered map[int]clock.Instant
}

func newLeases(seed uint64) leases {
	return leases{demands: map[string]*demand{}, grants: map[origin.LeaseID]*grant{}, window: fillWindow{size: narrowestWindow},
		lastID: origin.LeaseID(seed), unanswered: map[int]clock.Instant{},
		fairness: fairness{clients: map[clientID]*appetite{}}}
}

// AwaitsReplay reports whether a fill is waiting for replicas to move on.
func (gd *Guard) AwaitsReplay() bool {
	return len(gd.leases.parked) > 0 || len(gd.leases.unconfirmed) > 0
}
