package keeper

import (
	"container/heap"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

const (
	// maxDemands bounds the queue. Nodes repeat a want that was dropped.
	maxDemands = 100_000
	// resultLinger covers a want that crosses its key's result on the way.
	resultLinger = 50 * time.Millisecond
	// A want is timely for timelyFor, and meanwhile ranks as if its key were read six times as
	// often: timelyWorth counts half doublings.
	timelyFor   = 5 * time.Millisecond
	timelyWorth = 5
)

// demand is all nodes' want for one key. It is why concurrent misses cause one origin read.
type demand struct {
	key    string
	bucket keyspace.Bucket
	state  demandState
	// The fill must reach need, or be vouched for as of since.
	need  wal.LSN
	since clock.Instant

	askers []asker
	weight uint8
	// askedAt is the last news of a read. While it is timely, a fill would answer that read on time.
	askedAt clock.Instant
	timely  bool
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
	holder   bool
}

func (k *Keeper) wanted(now clock.Instant, n *node, want *protocol.Want) {
	ls := &k.leases
	d := ls.demands[want.Key]
	if d != nil && d.state == served {
		if want.Wait > 0 && want.Seen != d.current.lease.ID && now.Sub(d.current.filledAt) < resultLinger {
			d.askers = append(d.askers[:0], asker{id: n.id})
			k.sendResult(n, d.current)
			return
		}
		ls.drop(d)
		d = nil
	}
	if d == nil {
		if want.Wait == 0 || len(ls.demands) >= maxDemands {
			return
		}
		d = &demand{key: want.Key, bucket: want.Bucket, need: want.Need, since: now}
		ls.demands[want.Key], ls.all = d, append(ls.all, d)
		heap.Push(&ls.queue, d)
	}
	d.askers = slices.DeleteFunc(d.askers, func(a asker) bool { return a.id == n.id })
	if want.Wait == 0 {
		return
	}
	d.askers = append(d.askers, asker{n.id, now.Add(want.Wait), want.Holder})
	if want.Weight > d.weight || d.askedAt == 0 {
		d.weight, d.askedAt, d.timely = want.Weight, now, true
	}
	if d.state == queued {
		if want.Need > d.need {
			d.need, d.since = want.Need, now
		}
		heap.Fix(&ls.queue, d.index)
	}
}

func (d *demand) askedBy(n *node) bool {
	return slices.ContainsFunc(d.askers, func(a asker) bool { return a.id == n.id })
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

func (k *Keeper) sweepLeases(now clock.Instant) {
	ls := &k.leases
	ls.all = slices.DeleteFunc(ls.all, func(d *demand) bool {
		switch d.state {
		case queued, parked:
			if !d.awaited(now) {
				ls.drop(d)
			}
		case served:
			if now.Sub(d.current.filledAt) >= resultLinger {
				ls.drop(d)
			}
		case leased, gone:
		}
		return d.state == gone
	})
	ls.forgetRests(now)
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

// queue puts the demand of most worth first, and among equals the one asked for last.
type queue []*demand

// best returns the first demand. Only those that get there need to have their age looked at.
func (q *queue) best(now clock.Instant) *demand {
	for {
		d := (*q)[0]
		if !d.timely || now.Sub(d.askedAt) < timelyFor {
			return d
		}
		d.timely = false
		heap.Fix(q, 0)
	}
}

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	if a, b := q[i].worth(), q[j].worth(); a != b {
		return a > b
	}
	return q[i].askedAt > q[j].askedAt
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(item any) {
	d, _ := item.(*demand)
	d.index, *q = len(*q), append(*q, d)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	d := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return d
}

// leases is the guard's bookkeeping of demands and of the grants made for them.
type leases struct {
	demands map[string]*demand
	// all holds the demands in a repeatable order.
	all    []*demand
	queue  queue
	parked []*demand
	// recheck says that a probe has come in since parked demands were last looked at.
	recheck bool

	lastID origin.LeaseID
	grants map[origin.LeaseID]*grant
	// running are being filled, and unconfirmed wait for a probe to vouch for their member.
	running, unconfirmed []*grant
	// typical is a moving average of the time that fills take.
	typical time.Duration
	granted uint64
	// lastMember got the last fill, so the next goes to another if it can.
	lastMember int
	// rests has the keys whose last unaided fill was of no use.
	rests map[string]rest
}

func newLeases(seed uint64) leases {
	return leases{demands: map[string]*demand{}, grants: map[origin.LeaseID]*grant{}, rests: map[string]rest{},
		lastID: origin.LeaseID(seed)}
}

// awaitReplay reports whether a fill is waiting for replicas to move on.
func (ls *leases) awaitReplay() bool { return len(ls.parked) > 0 || len(ls.unconfirmed) > 0 }
