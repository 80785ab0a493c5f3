package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/placement"
)

func manyShards(count int) string {
	var text strings.Builder
	text.WriteString("tables: [trips]\nrouting: {buckets: 4096}\nshards:\n")
	for i := range count {
		fmt.Fprintf(&text, "  - members: ['postgres://u@s%[1]d-a.db.internal/app', 'postgres://u@s%[1]d-b.db.internal/app', 'postgres://u@s%[1]d-c.db.internal/app']\n", i)
	}
	return text.String()
}

func (w *world) joinMany(count int, text string) []*Cluster {
	nodes := make([]*Cluster, count)
	for i := range nodes {
		nodes[i] = w.joinWith(fmt.Sprint("n", i), w.addr(), text)
	}
	return nodes
}

// plantDead lists nodes that nobody hears, and that have no liveness keys.
func (w *world) plantDead(through *Cluster, prefix string, count int) (names []placement.NodeID) {
	var changes []change
	for i := range count {
		id := placement.NodeID(fmt.Sprint(prefix, i))
		w.silent.Store(id, true)
		names = append(names, id)
		changes = append(changes, put(nodeKey(id), nodeRecord{Node: placement.Node{ID: id, State: placement.Active, Seat: uint16(1000 + i)}}))
	}
	for some := range slices.Chunk(changes, maxOperations) {
		// A write waits for the node's view, and placing hundreds of nodes under the race detector can outlast its timeout.
		eventually(w.t, "the dead are listed", func() bool { return through.write(w.t.Context(), nil, some...) == nil })
	}
	return names
}

func awaitCount(t *testing.T, c *Cluster, nodes int) {
	t.Helper()
	eventually(t, fmt.Sprint("there are ", nodes, " nodes"), func() bool { return len(c.View().Map.Nodes) == nodes })
}

func TestTheLossOfManyNodesCostsEtcdFewerWritesThanThereAreDead(t *testing.T) {
	const live, dead = 8, 60
	w := newWorld(t)
	nodes := w.joinMany(live, manyShards(40))
	w.plantDead(nodes[0], "dead", dead)
	before := w.etcd.Server.AppliedIndex()
	awaitCount(t, nodes[0], live)
	if proposals := w.etcd.Server.AppliedIndex() - before; proposals >= dead {
		t.Errorf("etcd logged %d proposals", proposals)
	}

	w.plantDead(nodes[0], "later", 1)
	awaitCount(t, nodes[0], live)
	rosters, err := w.client.Get(t.Context(), "/freshet/"+removedKey)
	if must(t, err); rosters.Kvs[0].Version != 1 {
		t.Errorf("the same rosters were written %d times", rosters.Kvs[0].Version)
	}
}

func TestALaterNodeRemovesOneThatTheFirstDoesNot(t *testing.T) {
	w := newWorld(t)
	nodes := w.joinMany(3, store)
	w.deaf.Store(nodes[0].self, true)
	w.plantDead(nodes[0], "dead", 1)
	awaitCount(t, nodes[0], len(nodes))
}

func TestALivenessKeyOutlastsUpkeepThatIsHeldUp(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	a.agent.mu.Lock()
	defer a.agent.mu.Unlock()
	// This lease is twice as long as the node's, and nobody renews it.
	timer, err := w.client.Grant(t.Context(), 2*aliveSeconds)
	must(t, err)
	_, err = w.client.Put(t.Context(), "/freshet/timer", "", clientv3.WithLease(timer.ID))
	must(t, err)
	eventually(t, "the other lease lapses", func() bool { return !w.has("timer") })
	if !w.alive("a") {
		t.Error("the liveness key has lapsed")
	}
}

func TestAnyNumberOfNodesCanBeSaidToHaveStopped(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	a.agent.mu.Lock() // so that it removes none itself
	resume := sync.OnceFunc(a.agent.mu.Unlock)
	defer resume()
	names := w.plantDead(a, "dead", 300)
	must(t, NoteStopped(t.Context(), a.config.Load().Etcd, names))
	awaitCount(t, a, 1)
	a.state.read(func(r *records) {
		if serving := r.mayServe(nil); serving != nil {
			t.Errorf("%d nodes may still serve", len(serving))
		}
	})
}

func TestChoresThatKeepFailingAreTriedLessAndLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Chores
		tries, outcome := 0, context.DeadlineExceeded
		rounds := func(count int) int {
			tries = 0
			for range count {
				if err := c.Run(t.Context(), func(context.Context) error { tries++; return outcome }); err == nil && outcome != nil {
					t.Fatal("a round that was sat out hid the failure")
				}
				time.Sleep(renewEvery)
			}
			return tries
		}
		if rounds(20); rounds(60) > 30 || tries < 12 {
			t.Errorf("%d tries in 60 rounds", tries)
		}
		if outcome = nil; rounds(5) == 0 || rounds(10) != 10 {
			t.Errorf("%d tries in 10 rounds, after one that worked", tries)
		}
	})
}
