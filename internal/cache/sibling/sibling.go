// Package sibling is what the holders of a slot do for each other, so that short memory costs a hop
// and never an origin read.
//
// Only a slot's two owners are sent its fills, and only they must keep its entries. Any other holder
// that misses asks an owner. An owner in turn must know which entries are read elsewhere, or it would
// evict them as unread. Nothing here decides whether an entry may be served: a copy passes the
// same fence as a fill.
package sibling

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// Siblings is one node's dealings with the other holders of its slots. It is safe for concurrent
// use, and calls nothing while it holds one of its locks.
type Siblings struct {
	Self placement.NodeID
	// Life differs between runs of a node, since a reply has an instant of the run that asked.
	Life      protocol.Registration
	Knowledge *fresh.Knowledge
	Memory    *memory.Memory
	Send      func(to placement.NodeID, message protocol.Message)

	placement atomic.Pointer[placement.Map]
	owners    owners
	fills     recentFills
	uses      uses
}

// Configure takes the placement.
func (s *Siblings) Configure(m *placement.Map) {
	s.placement.Store(m)
	if owned := m.Owned(s.Self); owned != m.Held(s.Self) {
		s.Memory.SetOwned(&owned)
	} else {
		s.Memory.SetOwned(nil)
	}
	s.owners.forgetOthers(m)
}

// ownersAbove returns the owners of a slot that may have entries which this node lacks. With two
// copies there are none, since both owners are sent every fill and hear of every use.
func (s *Siblings) ownersAbove(slot keyspace.Slot) (ids []placement.NodeID) {
	m := s.placement.Load()
	if m == nil || len(m.Serving(slot)) <= placement.Owners {
		return nil
	}
	for _, i := range m.Owners(slot) {
		if m.Nodes[i].ID == s.Self {
			break
		}
		ids = append(ids, m.Nodes[i].ID)
	}
	return ids
}
