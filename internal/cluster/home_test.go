package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// readRecord is a keeper's read of shard 0's record.
func readRecord(c *Cluster) (protocol.Record, error) {
	view, err := c.agent.confirm(context.Background(), retryEvery)
	if err != nil {
		return protocol.Record{}, err
	}
	return view.Records[0], nil
}

func tryNaming(c *Cluster, server string) error {
	was := c.View().Standing(0)
	next := was.Record.Name(server, wal.History{})
	next.Count++
	return c.WriteRecord(context.Background(), 0, was, next)
}

func (w *world) awaitNaming(c *Cluster, server string) {
	w.t.Helper()
	eventually(w.t, server+" is named", func() bool { return tryNaming(c, server) == nil })
}

// awaitTrust fails if a node believes any other record on the way.
func (w *world) awaitTrust(c *Cluster, server string) {
	w.t.Helper()
	eventually(w.t, "the record is trusted", func() bool {
		record, err := readRecord(c)
		if record.Believed() && record.Server != server {
			w.t.Fatalf("node %s trusts a record that names %s, though %s has been named since", c.self, record.Server, server)
		}
		return err == nil && record.Believed()
	})
}

func (w *world) moveTo(c *Cluster, addr string) {
	w.t.Helper()
	must(w.t, c.Reconnect(w.t.Context(), w.config("a", addr, store).Etcd))
}

func trustsNothing(t *testing.T, c *Cluster) {
	t.Helper()
	if record, _ := readRecord(c); record.Believed() {
		t.Fatalf("node %s trusts the record %+v", c.self, record)
	}
	if tryNaming(c, "z") == nil {
		t.Fatalf("node %s has named a primary", c.self)
	}
}

// aboutToMove returns two nodes whose record names x, and the first one's way to their etcd. It then starts another etcd.
func aboutToMove(t *testing.T) (w *world, a, b *Cluster, way *route) {
	w = newWorld(t)
	way = w.newRoute()
	a, b = w.joinWith("a", way.addr, store), w.join("b")
	w.settle(a, b)
	w.awaitNaming(a, "x")
	w.startEtcd(func(cfg *embed.Config) { cfg.InitialClusterToken = "another" })
	return w, a, b, way
}

func TestNoNodeTrustsTheRecordInAnEtcdThatAnotherHasLeft(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"empty", "a copy"} {
		t.Run(target, func(t *testing.T) {
			w, a, b, old := aboutToMove(t)
			if target == "a copy" {
				w.copyFrom(b)
			}
			w.moveTo(a, w.addr())
			w.awaitNaming(a, "y")
			trustsNothing(t, b)
			if b.MarkOut(t.Context(), 0, "s0m1", true) == nil || OrderThroughEtcd(t.Context(), w.config("c", old.addr, store), 0, "s0m1") == nil {
				t.Error("the old etcd has taken a command")
			}
			if _, err := w.tryJoin(t.Context(), w.config("c", old.addr, store)); err == nil || !strings.Contains(err.Error(), "has moved") {
				t.Errorf("a start with the old file gave %v", err)
			}
			w.moveTo(b, w.addr())
			w.awaitTrust(b, "y")
		})
	}
}

func TestANodeThatGoesBackToTheOldEtcdTakesTheRecordWithIt(t *testing.T) {
	w, a, b, old := aboutToMove(t)
	w.moveTo(a, w.addr())
	w.moveTo(b, w.addr())
	w.awaitNaming(b, "y")
	w.moveTo(a, old.addr)
	w.awaitTrust(a, "y")
	trustsNothing(t, b)
	w.moveTo(b, old.addr)
	w.awaitTrust(b, "y")
}

func TestAnotherAddressOfTheSameEtcdLeavesNoNodeBehind(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.awaitNaming(a, "x")
	w.join("dead").Close()
	w.moveTo(a, w.newRoute().addr)
	w.awaitTrust(a, "x")
	w.awaitTrust(b, "x")
}

func TestAnEtcdThatCouldNotBeClosedKeepsTheRecordUntilItsLastNodeHasLeft(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"a reload", "its address"} {
		for _, end := range []string{"moves", "restarts", "is stopped"} {
			t.Run("by "+by+", and the other "+end, func(t *testing.T) {
				w, a, b, way := aboutToMove(t)
				if by == "a reload" {
					way.leadTo("")
					w.moveTo(a, w.addr())
				} else {
					way.leadTo(w.addr())
				}
				eventually(t, "the node has moved", func() bool { return w.alive("a") && w.has(primariesDir+"0") })
				trustsNothing(t, a)
				w.awaitNaming(b, "y")
				switch end {
				case "moves":
					w.moveTo(b, w.addr())
					w.awaitTrust(a, "y")
					return
				case "restarts":
					b.Close()
					w.join("b")
				default:
					b.Close()
					must(t, NoteStopped(t.Context(), w.config("a", w.addr(), store).Etcd, []placement.NodeID{"b"}))
				}
				eventually(t, "the record is doubted", func() bool {
					record, _ := readRecord(a)
					if record.Believed() {
						t.Fatal("the node trusts a record that lacks a naming")
					}
					return record.Doubted
				})
			})
		}
	}
}

func TestAnEtcdThatWasOutOfReachIsClosedWhenItReturns(t *testing.T) {
	w, a, b, way := aboutToMove(t)
	old := way.target
	way.leadTo("")
	w.moveTo(a, w.addr())
	way.leadTo(old)
	eventually(t, "the old etcd is closed", func() bool {
		_, err := readRecord(b)
		return err != nil && strings.Contains(err.Error(), "has moved")
	})
}

// copyFrom gives the newest etcd the keys of a node's, as a snapshot would.
func (w *world) copyFrom(c *Cluster) {
	all, err := c.agent.client.Load().Get(w.t.Context(), "/", clientv3.WithPrefix())
	must(w.t, err)
	for _, kv := range all.Kvs {
		for n := kv.Version; n > 0 && kv.Lease == 0; n-- {
			_, err := w.client.Put(w.t.Context(), string(kv.Key), string(kv.Value))
			must(w.t, err)
		}
	}
}

func TestANodeThatStartsOnACopyOfEtcdSharesNoHomeWithTheOriginal(t *testing.T) {
	w, a, b, _ := aboutToMove(t)
	eventually(t, "there is a tripwire", func() (set bool) {
		b.state.read(func(r *records) { set = r.tripwire != tripwire{} })
		return set
	})
	w.copyFrom(b)
	a.Close()
	if a = w.join("a"); slices.Contains(a.Homes().IDs, b.Homes().IDs[0]) || a.View().Records[0].Believed() {
		t.Errorf("the copy has the homes %q, and the record %+v", a.Homes().IDs, a.View().Records[0])
	}
}

func TestACopyFromAClustersFirstSecondsSharesNoHomeWithTheOriginal(t *testing.T) {
	t.Parallel()
	for name, named := range map[string]bool{"with a record": true, "before any record": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := w.join("b")
			if named {
				w.awaitNaming(b, "x")
			}
			w.startEtcd()
			w.copyFrom(b)
			_, err := w.client.Delete(t.Context(), "/freshet/"+tripwireKey) // A slow machine has had the time to set one.
			must(t, err)
			if a := w.join("a"); slices.Contains(a.Homes().IDs, b.Homes().IDs[0]) || a.View().Records[0].Believed() {
				t.Errorf("the copy has the homes %q, and the record %+v", a.Homes().IDs, a.View().Records[0])
			}
		})
	}
}

func TestANodeWhoseAddressLeadsToACopyOfEtcdAwaitsTheOthers(t *testing.T) {
	w, a, b, way := aboutToMove(t)
	w.copyFrom(b)
	way.leadTo(w.addr())
	eventually(t, "the node has moved", func() bool { return w.alive("a") })
	trustsNothing(t, a)
	w.awaitNaming(b, "y")
	w.moveTo(b, w.addr())
	w.awaitTrust(a, "y")
}

// The members' slots have the home from before the restore. A node that does not know it takes them for another cluster's.
func TestARunningNodeKnowsItsHomeAfterEtcdIsRestoredToAnEarlierOne(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	w.awaitNaming(a, "x")
	way := w.newRoute()
	w.startEtcd() // It has the first one's cluster id, as after a restore in place.
	w.copyFrom(a)
	w.moveTo(a, way.addr)
	w.awaitTrust(a, "x")
	var had placement.HomeID
	eventually(t, "the node is in its new home", func() bool {
		homes := a.Homes()
		had = homes.Present()
		return len(homes.IDs) > 1 && homes.InForce
	})

	way.leadTo(w.addr())
	eventually(t, "the node has put the records back", func() (adopted bool) {
		if w.alive("a") && a.agent.startAfresh(t.Context()) == nil {
			a.state.read(func(r *records) { adopted = !r.behind })
		}
		return adopted
	})
	var broken error
	if homes := a.Homes(); !slices.Contains(homes.IDs, had) && !slices.Contains(homes.Renamed, had) {
		broken = fmt.Errorf("the node had the home %s, and now knows only %+v", had, *homes)
	}
	knownbug.Expect(t, "O804", broken)
}

func TestANodeLeavesThoughItsLivenessKeyLapsesMeanwhile(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	a := w.joinWith("a", r.addr, store)
	r.delay.Store(int64(200 * time.Millisecond))
	left := make(chan error)
	go func() { left <- a.Leave(t.Context()) }()
	eventually(t, "the node is leaving", a.Gone)
	_, err := w.client.Delete(t.Context(), "/freshet/"+aliveKey("a"))
	must(t, errors.Join(err, <-left))
	if w.has(nodeKey("a")) {
		t.Error("the node is still listed")
	}
}

func TestANodeThatLeavesBeforeItsTurnToArriveIsNotAwaited(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	a.mu.Lock()
	a.gone = true // which ends its upkeep
	a.mu.Unlock()
	must(t, a.agent.amendHome(t.Context(), func(*records) (home, bool) { return a.state.kept.nextHome(), true }))
	must(t, a.Leave(t.Context()))
	must(t, a.HomeProblem())
}

func TestNoRecordIsDoubtedForCompanyThatWasSeenUnderAnEarlierHome(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.awaitNaming(b, "x")
	doubt := func(under *Homes) error {
		was := b.View().Standing(0)
		return b.WriteRecordAt(t.Context(), under.Present(), 0, was, was.Record.Doubt())
	}
	earlier := b.Homes()
	w.moveTo(a, w.newRoute().addr)
	w.awaitTrust(b, "x")
	if err := doubt(earlier); !errors.Is(err, ErrRecordChanged) {
		t.Fatalf("the write gave %v", err)
	}
	must(t, doubt(b.Homes()))
}
