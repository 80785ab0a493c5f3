package memory

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Sighting is what may be kept of a Glimpse. While it holds, the key has the same entry, so a look-up would only find it again.
// Keep it for seconds only, since the count of changes wraps. The zero value never holds.
type Sighting struct {
	Meta Meta
	Slot keyspace.Slot

	seen    uint32
	changes *atomic.Uint32
}

// Holds is Glimpse.Held for a sighting. Keys share their counts of changes, so it may be false of an entry that is as it was.
func (s *Sighting) Holds() bool { return s.changes != nil && s.changes.Load() == s.seen }

// Sighting is that of an entry which GlimpseNext has found. It counts only if Held says so afterwards.
// An entry that can earn more credit against eviction has none, so that its reader goes on counting uses.
func (g *Glimpse) Sighting() Sighting {
	counts := g.partition.changes.Load()
	if counts == nil || !g.usage.hasAllCredit() {
		return Sighting{}
	}
	count := &counts[g.tag]
	return Sighting{Meta: g.Meta, Slot: g.Slot, changes: count, seen: count.Load()}
}

// changeCounts says, for each tag, how often a partition's entries have been changed or removed.
type changeCounts [1 << tagBits]atomic.Uint32

// AllowSightings makes them hold from now on. Each change of an entry then touches one more cache line.
func (s *Memory) AllowSightings() {
	for _, p := range s.partitions {
		if p.changes.Load() != nil {
			continue
		}
		p.lock()
		p.changes.CompareAndSwap(nil, new(changeCounts))
		p.unlock()
	}
}

// askForUse ends the sightings of an entry that has lost a credit, so that their holders look it up and earn it another.
func (p *partition) askForUse(at offset) {
	if p.changes.Load() != nil {
		p.endSightings(p.hashAt(at).tag())
	}
}

// endSightings comes before any change or removal of an entry with the tag, under the write lock.
func (p *partition) endSightings(tag uint32) {
	if counts := p.changes.Load(); counts != nil {
		counts[tag].Add(1)
	}
}
