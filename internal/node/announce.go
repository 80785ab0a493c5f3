package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// announceTimeout is how long the operator's word waits for a silent keeper, to which it is repeated at announceInterval.
	announceTimeout  = 2 * time.Second
	announceInterval = 200 * time.Millisecond
)

// receipts passes keepers' receipts to the calls that wait for them.
type receipts struct {
	mu      sync.Mutex
	waiting map[protocol.NoticeID]chan placement.NodeID
}

func (r *receipts) expect(id protocol.NoticeID) (from <-chan placement.NodeID, done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == nil {
		r.waiting = map[protocol.NoticeID]chan placement.NodeID{}
	}
	r.waiting[id] = make(chan placement.NodeID, 8)
	return r.waiting[id], func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.waiting, id)
	}
}

func (r *receipts) deliver(from placement.NodeID, receipt *protocol.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case r.waiting[receipt.Notice] <- from:
	default: // Nobody waits, or it will ask again.
	}
}

// Announce implements admin.Backend.
func (n *node) Announce(ctx context.Context, shard keyspace.Shard, primary string) error {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	notice := &protocol.Notice{Promoted: primary, ID: protocol.NoticeID(rand.Uint64() | 1)}
	from, done := n.receipts.expect(notice.ID)
	defer done()
	var taken []placement.NodeID
	for repeat := time.After(0); ; {
		silent := slices.DeleteFunc(slices.Clone(n.placement.Load().Keepers(shard)), func(id placement.NodeID) bool { return slices.Contains(taken, id) })
		if len(taken) > 0 && (len(silent) == 0 || ctx.Err() != nil) {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("no keeper of shard %d has taken the announcement (its keepers are %q); run this again when one answers", shard, silent)
		}
		select {
		case id := <-from:
			taken = append(taken, id)
		case <-repeat:
			n.notify(silent, shard, notice)
			repeat = time.After(announceInterval)
		case <-ctx.Done():
		}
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
