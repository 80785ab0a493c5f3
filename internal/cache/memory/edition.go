package memory

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/prefetch"
)

// Edition tells a key's entry from its later ones: if two glimpses of a key have equal editions that are Known, they have the same row.
// Keys share their counts, so an edition can also change while the row does not.
type Edition uint64

// Known is false unless the store counts editions.
func (e Edition) Known() bool { return e != 0 }

// editions counts a partition's updates, by their keys' tags.
type editions [1 << tagBits]atomic.Uint64

// CountEditions makes glimpses have them from now on. Each update then touches one more cache line.
func (s *Memory) CountEditions() {
	for _, p := range s.partitions {
		if p.editions.Load() != nil {
			continue
		}
		p.lock()
		p.editions.CompareAndSwap(nil, new(editions))
		p.unlock()
	}
}

// countUpdate needs the write lock.
func (p *partition) countUpdate(h hash) {
	if counts := p.editions.Load(); counts != nil {
		counts[h.tag()].Add(1)
	}
}

func (g *guess) hintEdition() {
	if counts := g.partition.editions.Load(); counts != nil {
		prefetch.Value(&counts[g.hash.tag()])
	}
}

// Edition is that of an entry which GlimpseNext has found. Like its row, it counts only if Held says so afterwards.
func (g *Glimpse) Edition() Edition {
	counts := g.partition.editions.Load()
	if counts == nil {
		return 0
	}
	return Edition(1 + counts[g.tag].Load())
}
