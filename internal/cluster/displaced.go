package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// Half of the nodes may go on without etcd, and they hear of a change only from another node or through a shard's members.
// So while that many are silent, and may have some members to themselves, the cluster makes no change. Nothing tells
// a dead node from one that is cut off. That takes its return, or the operator's word.

const (
	// rememberedDisplaced bounds the record of them.
	rememberedDisplaced = 500
	// greetPatience is how long a node has to answer, before its liveness key is watched instead.
	greetPatience = 300 * time.Millisecond
)

// errUntold says that a change would not reach nodes which may be serving.
var errUntold = fmt.Errorf("%w: some nodes might never hear of it", ErrUnsettled)

// CheckReach fails unless enough members of each of some shards answer that no keeper can do without all of those.
type CheckReach func(ctx context.Context, asker string, spec config.Spec, shards []keyspace.Shard, logins config.Logins) error

// displacedNode is a process that lost its place in the cluster without saying that it had stopped.
type displacedNode struct {
	ID   placement.NodeID `json:"id"`
	Peer string           `json:"peer"`
	// Among is how many nodes it knew of, at least, without the displaced nodes before it.
	Among int `json:"among"`
}

func (s displacedNode) is(node placement.Node) bool { return s.ID == node.ID && s.Peer == node.Peer }

// among counts the nodes that some silent ones must know of. They may have missed those that are still joining.
func (r *records) among(silent []placement.NodeID) (n int) {
	for id, node := range r.nodes {
		if node.State != placement.Joining || slices.Contains(silent, id) {
			n++
		}
	}
	return n
}

// withDisplaced returns the record of the displaced nodes with listed nodes added, and the condition for writing it.
func (a *agent) withDisplaced(ids ...placement.NodeID) (unchanged clientv3.Cmp, record change) {
	a.state.read(func(r *records) {
		var added []displacedNode
		among := r.among(append(r.absent(), ids...))
		for before, id := range ids {
			added = append(added, displacedNode{ID: id, Peer: r.nodes[id].Peer, Among: among - before})
		}
		unchanged, record = a.unchanged(displacedKey, r.revisions[displacedKey]), put(displacedKey, remember(r.displaced, added, rememberedDisplaced))
	})
	return unchanged, record
}

// mayServe returns the displaced nodes and the silent nodes, if they are enough to go on by themselves.
func (r *records) mayServe(silent []placement.NodeID) []placement.NodeID {
	for i, first := range r.displaced {
		if group := r.displaced[i:]; 2*(len(group)+len(silent)) >= first.Among {
			names := slices.Clone(silent)
			for _, s := range group {
				names = append(names, s.ID)
			}
			slices.Sort(names)
			return slices.Compact(names)
		}
	}
	if len(silent) > 0 && 2*len(silent) >= r.among(silent) {
		return silent
	}
	return nil
}

// reviewDisplaced notes the process whose name this one has taken at another address, and forgets one that had this address.
func (a *agent) reviewDisplaced(ctx context.Context) error {
	self := a.cluster.config.Load().Self()
	var listed placement.Node
	var displaced []displacedNode
	var unchanged clientv3.Cmp
	a.state.read(func(r *records) {
		listed, displaced, unchanged = r.nodes[self.ID].Node, slices.Clone(r.displaced), a.unchanged(displacedKey, r.revisions[displacedKey])
	})
	if others := slices.DeleteFunc(slices.Clone(displaced), func(s displacedNode) bool { return s.is(self) }); len(others) < len(displaced) {
		if err := a.commit(ctx, []clientv3.Cmp{unchanged}, put(displacedKey, others)); err != nil {
			return err
		}
	}
	if listed.ID == "" || listed.Peer == self.Peer || slices.ContainsFunc(displaced, func(s displacedNode) bool { return s.is(listed) }) {
		return nil
	}
	unchanged, record := a.withDisplaced(self.ID)
	return a.commit(ctx, []clientv3.Cmp{unchanged}, record)
}

// forgetDisplaced drops displaced nodes that are too few to serve, once it is clear that no other node is about to join them. It is called after each renewal.
func (a *agent) forgetDisplaced(ctx context.Context) error {
	var revision int64
	a.state.read(func(r *records) {
		if len(r.displaced) > 0 && len(r.absent()) == 0 && r.mayServe(nil) == nil {
			revision = r.revisions[displacedKey]
		}
	})
	a.harmless = map[int64]int{revision: a.harmless[revision] + 1}
	if revision == 0 || a.harmless[revision] < settleAfter+a.patience() {
		return nil
	}
	return a.commit(ctx, []clientv3.Cmp{a.unchanged(displacedKey, revision)}, remove(displacedKey))
}

// callRoll returns mayServe of the nodes that give no sign of life from now on. A liveness key alone may be seconds old.
func (a *agent) callRoll(ctx context.Context) (serving []placement.NodeID) {
	var others []placement.Node
	var alive map[placement.NodeID]aliveRecord
	a.state.read(func(r *records) { others, alive = r.members(), maps.Clone(r.alive) })
	others = slices.DeleteFunc(others, func(n placement.Node) bool { return n.ID == a.cluster.self })

	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var silent []placement.NodeID
	answered := make(chan placement.NodeID, len(others))
	for _, node := range others {
		silent = append(silent, node.ID)
		calling.Go(func() {
			greeting, cancel := context.WithTimeout(ctx, greetPatience)
			defer cancel()
			if _, inTouch := alive[node.ID]; a.peers.Greet(greeting, node) == nil || inTouch && a.renews(ctx, node.ID) {
				answered <- node.ID
			} else {
				answered <- ""
			}
		})
	}
	for left := len(others); ; left-- {
		a.state.read(func(r *records) { serving = r.mayServe(silent) })
		if serving == nil || left == 0 {
			return serving
		}
		id := <-answered
		silent = slices.DeleteFunc(silent, func(other placement.NodeID) bool { return other == id })
	}
}

// checkTold returns errUntold if nodes may be serving some shards, or any if none is named, and could not be told of a change.
func (c *Cluster) checkTold(ctx context.Context, shards ...keyspace.Shard) error {
	if c.agent == nil || c.checkReach == nil {
		return nil
	}
	serving := c.agent.callRoll(ctx)
	if serving == nil {
		return nil
	}
	spec := c.View().Spec
	if shards == nil {
		for shard := range spec.Shards {
			shards = append(shards, keyspace.Shard(shard))
		}
	}
	if err := c.checkReach(ctx, string(c.self), spec, shards, c.Logins); err != nil {
		return fmt.Errorf("%w. Nodes %q are silent, and %w, so they may be cut off together and still serving. "+
			"Bring either back, or make sure that those nodes have stopped and run freshet stopped with their names", errUntold, serving, err)
	}
	return nil
}

// NoteStopped records the operator's word that silent nodes have stopped. It needs no running node.
func NoteStopped(ctx context.Context, cfg *config.Etcd, names []placement.NodeID) error {
	if cfg == nil {
		return errors.New("this file names no etcd, so it has no other nodes")
	}
	for tries := new(retries); ; {
		if err := noteStopped(ctx, cfg, names); !errors.Is(err, errRaced) || !tries.wait(ctx) {
			return err
		}
	}
}

func noteStopped(ctx context.Context, cfg *config.Etcd, names []placement.NodeID) error {
	client, reply, err := open(ctx, cfg)
	if err != nil {
		return err
	}
	defer client.Close()
	a, s := &agent{prefix: cfg.Prefix + "/"}, newState(nil)
	if err := s.reset(0, changesOf(a.prefix, reply)); err != nil {
		return err
	}
	r := &s.records
	if r.home.ClosedFor != "" {
		return ErrMoved
	}
	listed, err := r.stillListed(names)
	if err != nil {
		return err
	}
	write := func(conditions []clientv3.Cmp, changes ...change) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		conditions = append(conditions, a.unchanged(displacedKey, r.revisions[displacedKey]))
		written, err := client.Txn(ctx).If(conditions...).Then(append(a.operations(changes), a.touch(editionKey))...).Commit()
		if err == nil && !written.Succeeded {
			return errRaced
		}
		return err
	}
	// The word is true of each node by itself, so it need not be written all at once.
	for some := range slices.Chunk(listed, maxOperations) {
		var conditions []clientv3.Cmp
		var changes []change
		for _, id := range some {
			conditions, changes = append(conditions, a.unchanged(aliveKey(id), 0)), append(changes, remove(nodeKey(id)))
		}
		if err := write(conditions, changes...); err != nil {
			return err
		}
	}
	if next := r.home.withoutStopped(names...); len(next.Awaited) < len(r.home.Awaited) {
		if err := write([]clientv3.Cmp{a.unchanged(homeKey, r.revisions[homeKey])}, next.changes()...); err != nil {
			return err
		}
	}
	return write(nil, put(displacedKey, slices.DeleteFunc(slices.Clone(r.displaced), func(s displacedNode) bool { return slices.Contains(names, s.ID) })))
}

// stillListed returns those of some stopped nodes that have yet to be removed. It fails if one cannot have stopped.
func (r *records) stillListed(names []placement.NodeID) (listed []placement.NodeID, err error) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(names))) {
		_, alive := r.alive[id]
		_, known := r.files[id]
		switch wasDisplaced := slices.ContainsFunc(r.displaced, func(s displacedNode) bool { return s.ID == id }); {
		case !known && !wasDisplaced && r.nodes[id].ID == "":
			return nil, fmt.Errorf("the cluster has had no node %q", id)
		case alive && !wasDisplaced:
			return nil, fmt.Errorf("node %q is in touch with etcd; if it has just stopped, try again in a few seconds", id)
		case !alive && r.nodes[id].ID != "":
			listed = append(listed, id)
		}
	}
	return listed, nil
}
