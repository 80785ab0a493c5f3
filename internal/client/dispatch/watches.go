package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// What package watch needs to know of the cluster. Watches have connections of their own.

// Holder is a node that holds a slot.
type Holder struct {
	ID placement.NodeID
	// Rank is the same for holders that are as healthy and as near as each other.
	Rank int
}

// Holders returns the connected holders of a slot, the best first.
func (d *Dispatcher) Holders(slot keyspace.Slot) (holders []Holder) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, v := range d.views {
		for _, n := range v.holdersOf(slot) {
			if h := d.health(n); h != down {
				holders = append(holders, Holder{n.id, int(h)*(int(otherZone)+1) + int(n.distance)})
			}
		}
		if len(holders) > 0 {
			break
		}
	}
	slices.SortStableFunc(holders, func(a, b Holder) int { return cmp.Compare(a.Rank, b.Rank) })
	return holders
}

// DialForWatches makes another connection to a node, which must be able to watch.
func (d *Dispatcher) DialForWatches(ctx context.Context, id placement.NodeID) (*link.Link, error) {
	d.mu.Lock()
	addr, near, cluster, options := d.node(id).addr, d.near.Addr, d.cluster.ID, d.options.Link
	d.mu.Unlock()
	options.Watches = true
	ways := []link.Options{options}
	if addr == near {
		options.Socket = d.options.Socket
		ways = slices.Insert(ways, 0, options)
	}
	var errs []error
	for _, way := range ways {
		l, topology, err := link.Dial(ctx, addr, way)
		if err == nil && topology.Self == id && topology.Cluster.ID == cluster {
			return l, nil
		} else if err == nil {
			l.Close()
			err = fmt.Errorf("the node at %s is no longer %s of this cluster", addr, id)
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// CorrectLease takes off a lease the time that the node's clock did not count. The call was sent so long ago,
// and arrived when that clock says. First is set for a connection's first call.
func (d *Dispatcher) CorrectLease(id placement.NodeID, first bool, ago time.Duration, arrived clock.Instant, lease time.Duration) time.Duration {
	sent := readClock() - ago
	d.mu.Lock()
	defer d.mu.Unlock()
	s := &d.node(id).skew
	if first {
		s.reconnect(sent, arrived)
	}
	s.sample(sent, arrived)
	if provedBeforeItWoke := arrived.Add(lease-stalenessBound) < s.woke; provedBeforeItWoke {
		return lease - s.lost
	}
	return lease
}
