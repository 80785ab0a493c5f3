package guard

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// A guard remembers up to mostSkipped keys, in about 1 MB, until it has skipped no holder for skippedMemory.
const (
	mostSkipped   = 100_000
	skippedMemory = 2 * time.Minute
)

// skipped remembers which holders were too backlogged to be sent each key's fill. Without it a backlog sustains itself:
//
//  1. The network is full, so some holders are skipped.
//  2. Each soon asks for the key itself.
//  3. That fill goes to all the others again, and the network stays full.
//
// A mistake costs a needless copy or one more origin read, so keys and nodes are told apart only roughly.
type skipped struct {
	holders map[keyHash]nodeSet
	lastAt  clock.Instant
}

type keyHash uint32

// nodeSet has a bit for each place in the list of nodes. In a large cluster several share one.
type nodeSet uint32

const everyNode = ^nodeSet(0)

func nodeAt(place int) nodeSet { return 1 << (place % 32) }

func (s *skipped) note(now clock.Instant, key keyHash, holders nodeSet) {
	if holders == 0 {
		delete(s.holders, key)
		return
	}
	if s.holders == nil || len(s.holders) >= mostSkipped {
		s.holders = map[keyHash]nodeSet{}
	}
	s.holders[key], s.lastAt = holders, now
}

func (s *skipped) sweep(now clock.Instant) {
	if now.Sub(s.lastAt) > skippedMemory {
		s.holders = nil
	}
}

// distribute gives a fill to the nodes that asked for it, and to the other holders that may lack it and are keeping up.
func (gd *Guard) distribute(now clock.Instant, g *grant) {
	d := g.demand
	slot, key := keyspace.SlotOf([]byte(d.key)), keyHash(xxhash.Sum64String(d.key))
	if gd.narrow(now, g, slot) {
		return
	}
	lacking, left := gd.mayLack(now, d, key), nodeSet(0)
	for place, n := range gd.nodes.All() {
		lacks := lacking&nodeAt(place) != 0 && n.Holds(slot)
		if d.askedBy(n) || lacks && !n.Backlogged() {
			gd.sendResult(n, g)
		} else if lacks {
			left |= nodeAt(place)
		}
	}
	gd.skipped.note(now, key, left)
}

// mayLack returns the nodes that a demand's fill may help.
func (gd *Guard) mayLack(now clock.Instant, d *demand, key keyHash) nodeSet {
	if d.weight == 0 {
		return 0 // A spot check could only give the other holders' rows a later position, which a lapse may drop.
	}
	skipped := gd.skipped.holders[key]
	if skipped == 0 || gd.stream.Late(now) {
		return everyNode
	}
	for place, n := range gd.nodes.All() {
		if skipped&nodeAt(place) == 0 && d.askedBy(n) {
			return everyNode // This one has lost its copy, so the others may have too.
		}
	}
	return skipped
}
