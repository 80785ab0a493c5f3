package node

import (
	"sync"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// receipts passes keepers' receipts to the calls that wait for them.
type receipts struct {
	mu      sync.Mutex
	waiting map[protocol.NoticeID]chan placement.NodeID
}

func (r *receipts) deliver(from placement.NodeID, receipt *protocol.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case r.waiting[receipt.Notice] <- from:
	default: // Nobody waits, or it will ask again.
	}
}

// Notify implements admin.Backend. It needs no receipt, since the probes would find the change anyway.
func (n *node) Notify(shard keyspace.Shard) {
	n.notify(n.placement.Load().Keepers(shard), shard, &protocol.Notice{})
}

func (n *node) notify(keepers []placement.NodeID, shard keyspace.Shard, notice *protocol.Notice) {
	for _, id := range keepers {
		n.send(id, protocol.Message{Shard: shard, Notice: notice})
	}
	n.mesh.Flush()
}
