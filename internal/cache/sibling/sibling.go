// Package sibling is what the holders of a slot do for each other. They give each other rows, so that one which some node
// holds is not asked of the origin. And they tell each other which entries are being read, or they would evict them as unread.
//
// Nothing here decides whether a row may be stored or served. A copy passes the fence of package follow, as a fill does.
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
	peers     peers
}

// Configure takes the placement.
func (s *Siblings) Configure(m *placement.Map) {
	s.peers.forgetOthers(m)
	s.placement.Store(m)
}
