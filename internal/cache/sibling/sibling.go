// Package sibling tells a slot's other holders which entries are being read, or they would evict them as unread.
package sibling

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Siblings is one node's dealings with the other holders of its slots. It is safe for concurrent
// use, and calls nothing while it holds one of its locks.
type Siblings struct {
	Self   placement.NodeID
	Memory *memory.Memory
	Send   func(to placement.NodeID, message protocol.Message)

	placement atomic.Pointer[placement.Map]
	uses      uses
}

// Configure takes the placement.
func (s *Siblings) Configure(m *placement.Map) { s.placement.Store(m) }
