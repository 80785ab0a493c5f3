package feed

import (
	"math/bits"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// forgetAge is how long a silent node is remembered.
const forgetAge = 5 * time.Second

// Effects is how nodes are reached. No method may block or call the keeper.
type Effects interface {
	LookingBack
	Send(to placement.NodeID, message protocol.Message)
}

// Nodes are the cache nodes that have spoken to this keeper.
type Nodes struct {
	shard   keyspace.Shard
	effects Effects

	list []*Node
	byID map[placement.NodeID]*Node
	// followers counts those that take the feed, and waiting those with a need.
	followers, waiting int
	awaitProbe         bool
	// shared is the last piece for a node that holds every slot. It lasts for one round of reports.
	shared piece
	listed listed
	pages  pages
	// drops are the latest that any of them has told of.
	drops protocol.Drops
	// lineage is all that they have told of the primary's earlier runs.
	lineage protocol.Lineage
}

// Node is one registration of a cache node, and how far it has been fed.
type Node struct {
	id           placement.NodeID
	registration protocol.Registration
	// watched is as in its last poll.
	watched bool
	// former is the registration that this one replaced.
	former   protocol.Registration
	slots    *keyspace.SlotSet // nil until the registration's slots arrive
	holdsAll bool
	spread   int
	facts    protocol.FactsVersion
	heard    clock.Instant
	// firstSent is when the registration's first message was sent, on the node's clock.
	firstSent clock.Instant
	clock     clockBridge
	arrivals  arrivals
	// These are as in its last poll.
	backlogged, shares, congested bool
	opinion                       protocol.Opinion

	// reportDue says that a report should go out even if it has nothing new.
	reportDue bool
	// owedLineage says that the next is to carry the lineage.
	owedLineage bool
	// noted is that of its last poll.
	noted origin.NoteStamp
	// polled is the poll that it will answer, on the node's clock.
	polled clock.Instant
	// follow is the node's last number, and follows says that this keeper is its source.
	follow  protocol.Follow
	follows bool
	// The node has been sent everything up to sent, and nothing from there to scanned is for it.
	sent, scanned wal.LSN
	// It was last fed for a tick at fedAt. If that left some commits to a late probe, they end at tickEnd.
	fedAt     clock.Instant
	tickEnd   wal.LSN
	unapplied unapplied
	catchUp   catchUp
	// scoutFrom is the last that it asked for, until that is answered.
	scoutFrom wal.LSN
	// gap is set while it asks for a feed from before the log.
	gap      stream.Gap
	lookback lookback
	tickets  ticketHolder
	changed  changedAsk

	// Since needSince its reads have waited for the feed to reach need, or for a proof as new as
	// that. provenAt is the last proof that it was told of. position is the highest need other than wal.Never.
	need, position      wal.LSN
	needSince, provenAt clock.Instant
	// Since dialSince its reads have waited for a dial. unanimous is the last Report.Unanimous that it was told of.
	dialSince, unanimous clock.Instant
}

// ID names the node.
func (n *Node) ID() placement.NodeID { return n.id }

// Heard is when its last message came.
func (n *Node) Heard() clock.Instant { return n.heard }

// Holds reports whether it is known to hold a slot.
func (n *Node) Holds(slot keyspace.Slot) bool { return n.slots != nil && n.slots.Has(slot) }

// Backlogged reports whether it is to get only the fills that it asks for.
func (n *Node) Backlogged() bool { return n.backlogged }

// Shares is as in protocol.Poll.
func (n *Node) Shares() bool { return n.shares }

// Congested is too.
func (n *Node) Congested() bool { return n.congested }

// Spread is about how many nodes like this one it takes to hold every slot.
func (n *Node) Spread() int { return max(n.spread, 1) }

func (n *Node) hold(slots *keyspace.SlotSet) {
	held := 0
	for _, word := range slots {
		held += bits.OnesCount64(word)
	}
	n.slots, n.holdsAll, n.spread = slots, held == keyspace.Slots, (keyspace.Slots+held/2)/max(held, 1)
}

// ClockBy returns a reading that its clock had reached by an instant of the keeper's, or zero. It may date a proof.
func (n *Node) ClockBy(at clock.Instant) clock.Instant { return n.arrivals.before(at) }

// feedState says whether a node is fed, and how soon.
type feedState uint8

const (
	// listening takes only reports. It follows the other keeper, or has yet to name its slots.
	listening feedState = iota
	// stranded asks for the feed from a position that is not in the validated part of the log.
	stranded
	// following is fed once a Tick.
	following
	// awaiting has reads that wait, and is fed at once, even if it follows the other keeper.
	awaiting
)

func (n *Node) state(l *stream.Log) feedState {
	switch {
	case n.follow == 0 || !n.follows && n.need == 0 || n.slots == nil:
		return listening
	case !l.Ready() || n.scanned < l.Base || n.scanned > l.Checked:
		return stranded
	case n.need == 0:
		return following
	}
	return awaiting
}

// NewNodes returns an empty set.
func NewNodes(shard keyspace.Shard, effects Effects) *Nodes {
	return &Nodes{shard: shard, effects: effects, byID: map[placement.NodeID]*Node{}}
}

// All returns the nodes in a repeatable order.
func (ns *Nodes) All() []*Node { return ns.list }

// Following reports whether any took the feed at the last Step.
func (ns *Nodes) Following() bool { return ns.followers > 0 }

// Waiting reports whether any had reads that waited for it then.
func (ns *Nodes) Waiting() bool { return ns.waiting > 0 }

// AwaitProbe reports whether a probe could end some read's wait. While replay is late it cannot, though commits keep coming.
func (ns *Nodes) AwaitProbe() bool { return ns.awaitProbe }

// Send addresses a message to a node's registration, and sends it.
func (ns *Nodes) Send(to *Node, message protocol.Message) {
	message.Shard, message.Registration = ns.shard, to.registration
	ns.effects.Send(to.id, message)
}

func (ns *Nodes) hear(now clock.Instant, id placement.NodeID, registration protocol.Registration, sent clock.Instant) *Node {
	n := ns.byID[id]
	if n == nil {
		n = new(Node)
		ns.byID[id], ns.list = n, append(ns.list, n)
	}
	if n.id == id && n.former == registration && registration != n.registration && sent <= n.firstSent && now.Sub(n.heard) < prober.AnswerAge {
		// The message was overtaken, and must not send the next results to where nobody listens. If it is
		// the later one, or the other has fallen silent, then it was that one which came late.
		return &Node{id: id, registration: registration}
	}
	if n.id != id || n.registration != registration {
		*n = Node{id: id, registration: registration, former: n.registration, firstSent: sent}
	}
	n.heard = now
	n.clock.note(sent, now)
	n.arrivals.note(sent, now)
	return n
}

// ForgetSilent forgets the nodes that have not spoken for a while.
func (ns *Nodes) ForgetSilent(now clock.Instant) {
	ns.list = slices.DeleteFunc(ns.list, func(n *Node) bool {
		silent := now.Sub(n.heard) > forgetAge
		if silent {
			delete(ns.byID, n.id)
		}
		return silent
	})
}

// passOn tells every node at once of the drops that one has made or heard of.
func (ns *Nodes) passOn(drops protocol.Drops) {
	if ns.drops, drops = ns.drops.Merge(drops); len(drops) > 0 {
		ns.ReportToAll()
	}
}

// ReportToAll makes a report go out to every node with the next Step.
func (ns *Nodes) ReportToAll() {
	for _, n := range ns.list {
		n.reportDue = true
	}
}

// LogLost stops every feed until its node asks anew.
func (ns *Nodes) LogLost() {
	for _, n := range ns.list {
		n.follow, n.reportDue = 0, true
	}
}

// Forked does the same, and forgets the gaps, which were of the old history.
func (ns *Nodes) Forked() {
	ns.LogLost()
	for _, n := range ns.list {
		n.gap, n.changed = stream.Gap{}, changedAsk{}
	}
}

// Gaps returns those that nodes ask to have closed. There seldom are any.
func (ns *Nodes) Gaps() (gaps []stream.Gap) {
	for _, n := range ns.list {
		if n.gap.From != 0 {
			gaps = append(gaps, n.gap)
		}
	}
	if gaps == nil {
		return ns.savedGaps()
	}
	return gaps
}
