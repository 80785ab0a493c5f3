package sibling

import (
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// usesInterval is how often uses are reported. An entry outlasts that by far, even on probation.
	usesInterval = 200 * time.Millisecond
	// usesBytes bounds the keys of one interval. Leaving one out risks one origin read, after a node is lost.
	usesBytes = 256 << 10
)

// uses holds the keys whose use is yet to be reported, end to end.
type uses struct {
	mu    sync.Mutex
	keys  []byte
	ends  []int
	dueAt clock.Instant
}

// Used notes a read that was news to this node's eviction, and so may be to the other holder's. That is an
// entry's first, and one for each time that it was about to go. The caller may hold the entry's lock.
func (s *Siblings) Used(key []byte) {
	u := &s.uses
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.keys) < usesBytes {
		u.keys = append(u.keys, key...)
		u.ends = append(u.ends, len(u.keys))
	}
}

// Tick reports uses when that is due. Calls must not overlap.
func (s *Siblings) Tick(now clock.Instant) {
	u, m := &s.uses, s.placement.Load()
	if now < u.dueAt || m == nil {
		return
	}
	u.dueAt = now.Next(usesInterval)
	u.mu.Lock()
	keys, ends := string(u.keys), slices.Clone(u.ends)
	u.keys, u.ends = u.keys[:0], u.ends[:0]
	u.mu.Unlock()
	if len(ends) == 0 {
		return
	}

	byNode, start := make([]protocol.Uses, len(m.Nodes)), 0
	for _, end := range ends {
		key := keys[start:end]
		for _, i := range s.audience(m, []byte(key)) {
			byNode[i].Keys = append(byNode[i].Keys, key)
		}
		start = end
	}
	for i, node := range m.Nodes {
		if node.ID != s.Self && len(byNode[i].Keys) > 0 {
			s.Send(node.ID, protocol.Message{Uses: &byNode[i], Unawaited: true})
		}
	}
}

// audience returns the holders to tell of a key's use. News goes by way of the first, since each holder
// telling all others would grow with the square of the copies.
func (s *Siblings) audience(m *placement.Map, key []byte) []int {
	holders := m.Serving(keyspace.SlotOf(key))
	if len(holders) == 0 || m.Nodes[holders[0]].ID == s.Self {
		return holders
	}
	return holders[:1]
}

// relays reports whether some holder depends on this node to hear of another's use.
func (s *Siblings) relays(key []byte) bool {
	m := s.placement.Load()
	return m != nil && len(s.audience(m, key)) > int(placement.Pair)
}

// TakeUses counts another node's uses as if they had been here.
func (s *Siblings) TakeUses(uses *protocol.Uses) {
	for group := range slices.Chunk(uses.Keys, memory.PrefetchKeys) {
		s.Memory.Prefetch(group)
		for _, key := range group {
			s.takeUse([]byte(key))
		}
	}
}

// TakeHints remembers that other holders have some rows.
func (s *Siblings) TakeHints(hints *protocol.Hints, held *keyspace.SlotSet) {
	for group := range slices.Chunk(hints.Keys, memory.PrefetchKeys) {
		s.Memory.PrefetchMissing(group)
		for _, key := range group {
			if k := keyspace.View(key); held.Has(keyspace.SlotOf(k)) {
				s.Memory.ExpectElsewhere(k)
			}
		}
	}
}

func (s *Siblings) takeUse(key []byte) {
	if ref, ok := s.Memory.Peek(key); ok {
		if ref.CountUse() && s.relays(key) {
			s.Used(key)
		}
		ref.Release()
	}
}
