package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// forgetAge is how long a silent node is remembered.
const forgetAge = 5 * time.Second

// nodes are the cache nodes that have spoken to this keeper.
type nodes struct {
	list []*node
	byID map[placement.NodeID]*node
	// followers counts those that take the feed, and waiting those with a need.
	followers, waiting int
	// shared is the last piece for a node that holds every slot. It lasts for one round of reports.
	shared piece
	// drops are the latest that any of them has told of.
	drops protocol.Drops
	// lineage is all that they have told of the primary's earlier runs.
	lineage protocol.Lineage
}

type node struct {
	id           placement.NodeID
	registration protocol.Registration
	// former is the registration that this one replaced.
	former   protocol.Registration
	slots    *keyspace.SlotSet // nil until the registration's slots arrive
	holdsAll bool
	facts    protocol.FactsVersion
	heard    clock.Instant
	// firstSent is when the registration's first message was sent, on the node's clock.
	firstSent clock.Instant
	clock     clockBridge
	arrivals  arrivals

	// reportDue says that a report should go out even if it has nothing new.
	reportDue bool
	// owedLineage says that the next is to carry the lineage.
	owedLineage bool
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
	// scoutFrom is that of its last poll, until that is answered.
	scoutFrom wal.LSN
	// gap is set while it asks for a feed from before the log, and tally is then its last of the primary.
	gap   origin.Restart
	tally origin.Tally

	// Since needSince its reads have waited for the feed to reach need, or for a proof as new as
	// that. provenAt is the last proof that it was told of.
	need                wal.LSN
	needSince, provenAt clock.Instant
	// Since dialSince its reads have waited for a dial. unanimous is the last Report.Unanimous that it was told of.
	dialSince, unanimous clock.Instant
}

// feedState says whether a node is fed, and how soon.
type feedState uint8

const (
	// listening takes only reports. It follows the other keeper, or has yet to name its slots.
	listening feedState = iota
	// stranded asks for the feed from a position that is not in the validated part of the log.
	stranded
	// following is fed once a feedTick.
	following
	// awaiting has reads that wait, and is fed at once, even if it follows the other keeper.
	awaiting
)

func (n *node) state(l *log) feedState {
	switch {
	case n.follow == 0 || !n.follows && n.need == 0 || n.slots == nil:
		return listening
	case !l.ready() || n.scanned < l.base || n.scanned > l.checked:
		return stranded
	case n.need == 0:
		return following
	}
	return awaiting
}

func (ns *nodes) hear(now clock.Instant, id placement.NodeID, registration protocol.Registration, sent clock.Instant) *node {
	n := ns.byID[id]
	if n == nil {
		n = new(node)
		ns.byID[id], ns.list = n, append(ns.list, n)
	}
	if n.id == id && n.former == registration && registration != n.registration && sent <= n.firstSent && now.Sub(n.heard) < answerAge {
		// The message was overtaken, and must not send the next results to where nobody listens. If it is
		// the later one, or the other has fallen silent, then it was that one which came late.
		return &node{id: id, registration: registration}
	}
	if n.id != id || n.registration != registration {
		*n = node{id: id, registration: registration, former: n.registration, firstSent: sent}
	}
	n.heard = now
	n.clock.note(sent, now)
	n.arrivals.note(sent, now)
	return n
}

func (ns *nodes) forgetSilent(now clock.Instant) {
	ns.list = slices.DeleteFunc(ns.list, func(n *node) bool {
		silent := now.Sub(n.heard) > forgetAge
		if silent {
			delete(ns.byID, n.id)
		}
		return silent
	})
}

// passOn tells every node at once of the drops that one has made or heard of.
func (ns *nodes) passOn(drops protocol.Drops) {
	if ns.drops, drops = ns.drops.Merge(drops); len(drops) > 0 {
		ns.reportToAll()
	}
}

// reportToAll makes a report go out to every node with the next Step.
func (ns *nodes) reportToAll() {
	for _, n := range ns.list {
		n.reportDue = true
	}
}
