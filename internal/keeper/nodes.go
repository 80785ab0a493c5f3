package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// forgetAge is how long a silent node is remembered.
const forgetAge = 5 * time.Second

// nodes are the cache nodes that have spoken to this keeper.
type nodes struct {
	list []*node
	byID map[placement.NodeID]*node
	// followers counts those that take the feed, and waiting those with a need.
	followers, waiting int
}

type node struct {
	id           placement.NodeID
	registration protocol.Registration
	slots        *keyspace.SlotSet // nil until the registration's slots arrive
	facts        protocol.FactsVersion
	heard        clock.Instant
	clock        clockBridge

	// owed says that a report should go out even if it has nothing new.
	owed   bool
	follow protocol.Follow
	// The node has been sent everything up to sent, and nothing up to scanned is for it.
	sent, scanned wal.LSN
	fedAt         clock.Instant
	// unpolled is the bytes sent since the node last showed that it is reading.
	unpolled int
	// scoutFrom is that of its last poll, until that is answered.
	scoutFrom wal.LSN

	// need and needSince are the latest of what its reads wait for, and provenAt is the last
	// proof that it was told of.
	need      wal.LSN
	needSince clock.Instant
	provenAt  clock.Instant
}

func (ns *nodes) hear(now clock.Instant, id placement.NodeID, registration protocol.Registration, sent clock.Instant) *node {
	n := ns.byID[id]
	if n == nil {
		n = new(node)
		ns.byID[id], ns.list = n, append(ns.list, n)
	}
	if n.id != id || n.registration != registration {
		*n = node{id: id, registration: registration}
	}
	n.heard = now
	n.clock.note(sent, now)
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
