package cluster

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/placement"
)

func awaitTripwire(t *testing.T, c *Cluster) {
	t.Helper()
	eventually(t, "the tripwire is unbroken", func() bool {
		var v tripwire
		c.state.read(func(r *records) { v = r.tripwire })
		unbroken, _ := c.agent.unbroken(t.Context(), v)
		return unbroken
	})
}

func requireMarkStands(t *testing.T, c *Cluster) {
	t.Helper()
	if inService(c) != "x" || c.View().Dispute != "" {
		t.Fatalf("the cluster has %s, and the dispute %q", inService(c), c.View().Dispute)
	}
}

func TestARestartOfEtcdIsNotHeldAgainstALaterMark(t *testing.T) {
	w, r, a := marking(t)
	eventually(t, "y is marked in", func() bool { return a.MarkOut(t.Context(), 0, "y", false) == nil })
	w.snapshot(r) // which restarts etcd
	awaitTripwire(t, a)
	eventually(t, "y is marked out", func() bool { return a.MarkOut(t.Context(), 0, "y", true) == nil })
	a.Close()
	requireMarkStands(t, w.joinWith("a", r.addr, file("xy", 1)))
}

func TestAMarkStandsIfTheLastNodeLeavesJustAfterEtcdHasRestarted(t *testing.T) {
	w, r, a := marking(t)
	w.snapshot(r) // which restarts etcd
	eventually(t, "the node has left", func() bool { return a.Leave(t.Context()) == nil })
	a.Close()
	requireMarkStands(t, w.joinWith("a", r.addr, file("xy", 1)))
}

func TestAMarkDoesNotComeBackWithASnapshotFromAReleaseWithoutTripwires(t *testing.T) {
	w, r, a := marking(t)
	a.Close()
	_, err := w.client.Delete(t.Context(), "/freshet/"+tripwireKey)
	must(t, err)
	restore := w.snapshot(r)
	a = w.joinWith("a", r.addr, file("xy", 1))
	requireMarkStands(t, a) // This is the upgrade, which finds the very records that the restore will bring back.
	eventually(t, "y is marked in", func() bool { return a.MarkOut(t.Context(), 0, "y", false) == nil })
	a.Close()
	restore()
	var broken error
	if a = w.joinWith("a", r.addr, file("xy", 1)); inService(a) != "xy" && a.View().Dispute == "" {
		broken = errors.New("the cluster serves under a mark that was withdrawn")
	}
	knownbug.Assumed(t, "TF6", broken)
}

func TestARecordIsDoubtedOnlyIfEtcdMayHaveGoneBackUnseen(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	start := func() *Cluster { return w.joinWith("a", r.addr, store) }
	a := start()
	old := name(t, a, 0, 0)
	awaitTripwire(t, a)
	a.Close()
	a = start()
	awaitRecord(t, a, old)

	restore := w.snapshot(r) // which restarts etcd
	awaitTripwire(t, a)
	awaitRecord(t, a, old)
	latest := name(t, a, 0, 1)
	a.Close()
	a = start()
	awaitRecord(t, a, latest)

	a.Close()
	restore()
	awaitRecord(t, start(), old.Doubt())
}

func TestARunningNodeUndoesTheRestoreOfARecord(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a := w.joinWith("a", r.addr, store)
	old := name(t, a, 0, 0)
	awaitTripwire(t, a)
	restore := w.snapshot(r)
	awaitRecord(t, a, old)
	latest := name(t, a, 0, 1)
	restore()
	b := w.joinWith("b", r.addr, store)
	if got := b.View().Records[0]; got.Count < latest.Count {
		t.Errorf("a node started with %+v", got)
	}
	awaitRecord(t, a, latest)
	awaitRecord(t, b, latest)
}

// With lease checkpoints, a restored copy may have the first lease's checkpoint and not the second's.
func TestAGapThatACheckpointHasLeftIsNoTripwire(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	early, err := w.client.Grant(t.Context(), tripwireSeconds-300)
	must(t, err)
	late, err := w.client.Grant(t.Context(), tripwireSeconds)
	must(t, err)
	unbroken, err := a.agent.unbroken(t.Context(), tripwire{early.ID, late.ID})
	if must(t, err); unbroken {
		t.Error("it is taken for unbroken")
	}
}

// interrupted is a network in which something happens before each greeting.
type interrupted struct {
	network
	happen func()
}

func (n interrupted) Greet(ctx context.Context, node placement.Node) error {
	n.happen()
	return n.network.Greet(ctx, node)
}

func TestANodeJoinsThoughEtcdIsRestoredAfterItHasReadTheRecords(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a := w.joinWith("a", r.addr, store)
	name(t, a, 0, 0)
	restore := w.snapshot(r)
	awaitTripwire(t, a)
	for range 500 { // The restored etcd must not reach the revision that the node waits for.
		_, err := w.client.Put(t.Context(), "/other", "")
		must(t, err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := w.config("b", r.addr, store)
	b, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: interrupted{network{w, cfg}, sync.OnceFunc(restore)}})
	must(t, err)
	b.Close()
}

func TestARecordStandsIfTheOnlyNodeDiesJustAfterTheFounding(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "TF6", knownbug.Provoke(t, func(t *testing.T) error {
		w := &world{t: t}
		w.startEtcd()
		a := w.join("a")
		w.awaitNaming(a, "x")
		a.Close()
		var broken error
		if w.join("a").View().Records[0].Doubted {
			broken = errors.New("the record is doubted, though etcd has run throughout")
		}
		return broken
	}))
}

func TestAMarkStandsIfANodeReturnsThatWasLostTogetherWithEtcd(t *testing.T) {
	w, r, a := marking(t)
	b := w.joinWith("b", r.addr, file("xy", 1))
	w.settle(a, b)
	w.lose(r, b.Close)
	eventually(t, "the records are back", func() bool { return w.alive("a") && a.HomeProblem() != nil })
	requireMarkStands(t, w.joinWith("b", r.addr, file("xy", 1)))
}

// Each of them renames the home. The members' slots have its first name, and would otherwise pass for another cluster's.
func TestAHomeKeepsItsNameFromBeforeAPowerCutHoweverManyNodesStartAtOnce(t *testing.T) {
	w := newWorld(t)
	nodes := w.joinMany(formerHomes+4, store)
	name(t, nodes[0], 0, 0)
	awaitTripwire(t, nodes[0])
	before := nodes[0].Homes().Present()
	for _, node := range nodes {
		node.Close()
	}
	var laid tripwire
	nodes[0].state.read(func(r *records) { laid = r.tripwire })
	_, err := w.client.Revoke(t.Context(), laid.Early) // which breaks it, as a restart of etcd does
	must(t, err)

	var starting errgroup.Group
	for i, node := range nodes {
		cfg := w.config(string(node.self), w.addr(), store)
		starting.Go(func() (err error) {
			nodes[i], err = Join(t.Context(), Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: restarting{network{w, cfg}}, CheckReach: w.reach})
			if err == nil {
				t.Cleanup(nodes[i].Close)
			}
			return err
		})
	}
	must(t, starting.Wait())
	for _, node := range nodes {
		if renamed := node.Homes().Renamed; !slices.Contains(renamed, before) {
			t.Fatalf("%s remembers %d earlier homes, but not the one from before the power cut", node.self, len(renamed))
		}
	}
}
