package dispatch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/model/placement"
)

// seedPatience is how long Start waits for the other seeds once one has answered, to see that they agree.
const seedPatience = 200 * time.Millisecond

var errOtherCluster = errors.New("it belongs to another cluster than the one that this client began with")

// recognize refuses the node at an address unless it is of the client's cluster, which is that of the first to answer.
// An address may have passed to another cluster's node, whose rows are another store's.
//
// A cluster gets a new id only if etcd loses it while all nodes are stopped. So that is believed once no node
// of the old one is left, of a seed that caches one of the same databases.
func (d *Dispatcher) recognize(addr string, theirs placement.Cluster) error {
	seed := slices.Contains(d.seeds(), addr)
	switch {
	case d.cluster.ID == 0, theirs.ID == d.cluster.ID:
	case theirs.ID == 0 && d.beganUnnamed:
		return nil // the client has outlived some of these in an upgrade
	case seed && len(d.conns) == 0 && theirs.SharesDatabase(d.cluster):
	default:
		err := fmt.Errorf("node at %s: %w; if that is now the right one, connect anew", addr, errOtherCluster)
		if seed {
			d.strangeSeed = addr
		}
		return err
	}
	d.cluster, d.beganUnnamed = theirs, d.beganUnnamed || theirs.ID == 0
	return nil
}

// awaitSeeds fails if the seeds are of different clusters, since nothing then says which is meant.
func (d *Dispatcher) awaitSeeds() error {
	for patience := time.After(seedPatience); ; {
		d.mu.Lock()
		stranger, pending := d.strangeSeed, slices.ContainsFunc(d.seeds(), func(seed string) bool {
			a := d.addresses[seed]
			return a != nil && a.dialing && a.failures == 0
		})
		d.mu.Unlock()
		if stranger != "" {
			return fmt.Errorf("%w: the node at %s is of another cluster than the other addresses; list only one cluster's", link.ErrRejected, stranger)
		} else if !pending {
			return nil
		}
		select {
		case <-d.dialed:
		case <-patience:
			return nil
		}
	}
}

// stillStranger reports whether another cluster's node was the last to answer at some address.
func (d *Dispatcher) stillStranger() bool {
	for _, a := range d.addresses {
		if errors.Is(a.err, errOtherCluster) {
			return true
		}
	}
	return false
}
