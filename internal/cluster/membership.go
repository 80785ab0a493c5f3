package cluster

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/placement"
)

// removedAtOnce is how many nodes one transaction removes. Each takes two conditions.
const removedAtOnce = maxOperations / 2

// own is what the records say about this node's name.
type own struct {
	alive          aliveRecord
	aliveRevision  int64
	record         nodeRecord
	recordRevision int64
	// home is as in fileRecord.
	home string
	// behind says that etcd has lost records, so that the lack of one is no removal.
	behind bool
}

func (a *agent) own() (o own) {
	id := a.cluster.self
	a.state.read(func(r *records) {
		o = own{r.alive[id], r.revisions[aliveKey(id)], r.nodes[id], r.revisions[nodeKey(id)], r.files[id].Home, r.behind}
	})
	return o
}

func (a *agent) putAlive(ctx context.Context, o own, asking bool) error {
	key := aliveKey(a.cluster.self)
	return a.commit(ctx, []clientv3.Cmp{a.unchanged(key, o.aliveRevision)}, put(key, aliveRecord{Process: a.process, Asking: asking, Starting: !a.joined, Arrives: true}))
}

// claimName takes the liveness key. One that is there already belongs to a running node, or to one killed
// a moment ago. Only the first can object, and it may do so for as long as its lease lasts. A holder whose
// host and peer address are now this process's has only objectionTime, so that a restart need not wait for the lease.
func (a *agent) claimName(ctx context.Context) error {
	if err := a.renew(ctx); err != nil {
		return err
	}
	o := a.own()
	if o.aliveRevision == 0 {
		return a.putAlive(ctx, o, false)
	}
	if o.alive.Process != a.process && o.home != loadedFile(a.cluster.config.Load()).home {
		holder, err := a.leaseOf(ctx, a.cluster.self)
		if err != nil {
			return err
		}
		if holder != a.lease.id { // An earlier try may have written the key unnoticed.
			a.holder = holder
		}
	}
	if err := a.putAlive(ctx, o, true); err != nil {
		return err
	}
	for {
		if !sleep(ctx, objectionTime) {
			return ctx.Err()
		}
		lasts, err := a.lasts(ctx, a.holder)
		o = a.own()
		if o.aliveRevision != 0 && o.alive.Process != a.process {
			return ErrNameInUse
		}
		if err != nil {
			return err
		}
		if !lasts {
			return a.putAlive(ctx, o, false)
		}
		if err := a.renew(ctx); err != nil {
			return err
		}
	}
}

// defendName restores the liveness key after it lapsed, or after a newcomer asked for it.
//
// A key that another process holds is that of a replacement, or of an earlier run that a restore of
// etcd has brought back. Only the first can object, so this process asks once, and then gives way.
func (a *agent) defendName(ctx context.Context) error {
	switch o := a.own(); {
	case o.alive.Process == a.process:
		return nil
	case o.aliveRevision == 0 || o.alive.Asking:
		return a.putAlive(ctx, o, false)
	case a.asked.Load():
		return ErrNameInUse
	default:
		err := a.putAlive(ctx, o, true)
		a.asked.Store(err == nil)
		return err
	}
}

// register writes this node's record as Joining. It keeps the seat of an earlier run, or else
// takes the wanted one or the lowest free one in its row.
func (a *agent) register(ctx context.Context) error {
	id, row := a.cluster.self, a.cluster.config.Load().Self().Row()
	var seat uint16
	var revision int64
	var behind bool
	a.state.read(func(r *records) {
		revision, behind = r.revision, r.behind
		if earlier, ok := r.nodes[id]; ok && earlier.Row() == row {
			seat = earlier.Seat
			return
		}
		taken := map[uint16]bool{}
		for _, node := range r.nodes {
			if node.Row() == row {
				taken[node.Seat] = true
			}
		}
		if wanted := a.cluster.wantedSeat; !taken[wanted] {
			seat = wanted
		}
		for taken[seat] {
			seat++
		}
	})
	if behind {
		return errBehind
	}
	var record nodeRecord
	a.cluster.amend(func(r *nodeRecord) {
		r.State, r.Seat, r.Warm = placement.Joining, seat, 0
		record = *r
	})
	noNewcomer := clientv3.Compare(clientv3.CreateRevision(a.prefix+nodesDir), "<", revision+1).WithPrefix()
	return a.commit(ctx, []clientv3.Cmp{noNewcomer}, put(nodeKey(id), record))
}

// publishRecord brings this node's record in line with its wish.
func (a *agent) publishRecord(ctx context.Context) error {
	o := a.own()
	wish, _ := a.cluster.wished()
	var noneInService bool
	a.state.read(func(r *records) { noneInService = r.noneInService() })
	switch key := nodeKey(a.cluster.self); {
	case o.behind:
		return errBehind
	case o.record == wish, o.recordRevision == 0 && wish.State == placement.Leaving:
		return nil
	case o.recordRevision == 0:
		a.log.Warn("this node was removed from the cluster; joining again")
		return a.register(ctx)
	case noneInService && wish.State == placement.Active:
		return a.enterTogether(ctx, o, wish)
	default:
		return a.commit(ctx, []clientv3.Cmp{a.unchanged(key, o.recordRevision)}, put(key, wish))
	}
}

// evict removes nodes that neither etcd nor this node hears from. Either sign alone would
// remove healthy nodes: all of them, in the case of an outage of etcd.
func (a *agent) evict(ctx context.Context) error {
	others, lapsed := []placement.NodeID{}, map[placement.NodeID]int64{}
	a.state.read(func(r *records) {
		for id := range r.nodes {
			if id == a.cluster.self {
				continue
			}
			others = append(others, id)
			if _, alive := r.alive[id]; !alive {
				lapsed[id] = r.revisions[nodeKey(id)]
			}
		}
	})
	// A node that hears none of those that are known to be alive is the one that is cut off.
	alive := slices.DeleteFunc(slices.Clone(others), func(id placement.NodeID) bool { return lapsed[id] != 0 })
	if len(alive) > 0 && !slices.ContainsFunc(alive, a.peers.Heard) {
		clear(a.unheard)
		return nil
	}
	unheard, overdue, patience := map[placement.NodeID]int{}, map[placement.NodeID]int{}, a.patience()
	var dead []placement.NodeID
	for _, id := range others {
		if a.peers.Heard(id) {
			continue
		}
		unheard[id] = a.unheard[id] + 1
		if lapsed[id] == 0 || unheard[id] <= evictAfter {
			continue
		}
		overdue[id] = a.overdue[id] + 1
		if overdue[id] > patience {
			dead = append(dead, id)
		}
	}
	a.unheard, a.overdue = unheard, overdue
	slices.Sort(dead)
	for some := range slices.Chunk(dead, removedAtOnce) {
		conditions, changes := a.rostersOfRemoved()
		unchanged, displaced := a.withDisplaced(some...)
		conditions, changes = append(conditions, unchanged), append(changes, displaced)
		for _, id := range some {
			conditions = append(conditions, a.unchanged(aliveKey(id), 0), a.unchanged(nodeKey(id), lapsed[id]))
			changes = append(changes, remove(nodeKey(id)))
		}
		if err := a.commit(ctx, conditions, changes...); errors.Is(err, errRaced) {
			return nil // the next round goes by the new records
		} else if err != nil {
			return err
		}
		a.log.Warn("removed silent nodes from the cluster", "peers", some)
	}
	return nil
}

// patience is for how many rounds this node leaves to others a chore that any node could do. etcd logs a transaction even if its
// conditions fail, so they must not all try. The first by name goes at once, and then twice as many nodes every second.
func (a *agent) patience() int {
	var before []placement.NodeID
	a.state.read(func(r *records) {
		for id, alive := range r.alive {
			if id < a.cluster.self && !alive.Starting {
				before = append(before, id)
			}
		}
	})
	before = slices.DeleteFunc(before, func(id placement.NodeID) bool { return !a.peers.Heard(id) })
	return int(time.Second/renewEvery) * bits.Len(uint(len(before)))
}

// deregister removes this node's records, unless another process has taken its name.
func (a *agent) deregister(ctx context.Context) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	patience, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	for tries := new(retries); ; {
		err := a.deregisterOnce(ctx)
		if !errors.Is(err, errRaced) && !errors.Is(err, errBehind) || !tries.wait(patience) {
			return err
		}
	}
}

// deregisterOnce first gives etcd all that this node knows, since a new home would await it for ever.
func (a *agent) deregisterOnce(ctx context.Context) error {
	if err := a.putBackIfBehind(ctx); err != nil {
		return err
	}
	id, o := a.cluster.self, a.own()
	if o.aliveRevision != 0 && o.alive.Process != a.process {
		return nil
	} else if err := a.arrive(ctx); err != nil {
		return err
	}
	return a.commit(ctx, []clientv3.Cmp{a.unchanged(aliveKey(id), o.aliveRevision)}, remove(nodeKey(id)), remove(aliveKey(id)))
}

// Gone reports whether this node has asked to be removed, and so will not join again.
func (c *Cluster) Gone() bool {
	_, gone := c.wished()
	return gone
}
