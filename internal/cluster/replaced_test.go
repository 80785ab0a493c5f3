package cluster

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/model/placement"
)

// takenOver is a network in which a new node has every old one's address.
type takenOver struct{ network }

func (takenOver) Greet(context.Context, placement.Node) error { return peer.ErrRejected }

func TestANodeOutwaitsTheLeaseOfADeadOneWhoseAddressRejectsIt(t *testing.T) {
	w := newWorld(t)
	dead := w.join("old")
	w.settle(dead)
	dead.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := w.config("new", w.addr(), store)
	next, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: takenOver{network{w, cfg}}})
	must(t, err)
	next.Close()
}

// restarting is a network in which a process is starting at every address.
type restarting struct{ network }

func (restarting) Greet(context.Context, placement.Node) error { return peer.ErrStarting }

// keepAliveKey gives a node that does not run a liveness key that outlasts the test.
func (w *world) keepAliveKey(id placement.NodeID, record aliveRecord) {
	lease, err := w.client.Grant(w.t.Context(), int64(time.Hour/time.Second))
	must(w.t, err)
	alive := put(aliveKey(id), record)
	_, err = w.client.Put(w.t.Context(), "/freshet/"+alive.key, string(alive.value), clientv3.WithLease(lease.ID))
	must(w.t, err)
}

func TestANodeDoesNotWaitForTheLeaseOfOneThatIsStartingAgain(t *testing.T) {
	w := newWorld(t)
	dead := w.join("b")
	w.settle(dead)
	awaitTripwire(t, dead)
	dead.Close()
	w.keepAliveKey("b", aliveRecord{Process: "killed"})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := w.config("a", w.addr(), store)
	joined, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: restarting{network{w, cfg}}})
	must(t, err)
	joined.Close()
}

// joiningSoon is a network in which the other node is starting at the first greeting, and has joined by the next.
type joiningSoon struct {
	network
	greeted *atomic.Bool
}

func (n joiningSoon) Greet(context.Context, placement.Node) error {
	if !n.greeted.Swap(true) {
		return peer.ErrStarting
	}
	return nil
}

func TestANodeWithAnotherStoresFileDoesNotOvertakeThoseThatStartWithIt(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]aliveRecord{"the key is old": {Process: "killed"}, "the key is new": {Process: "next", Starting: true}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.join("a"), w.join("b")
			w.settle(a, b)
			awaitTripwire(t, a)
			a.Close()
			b.Close()
			w.keepAliveKey("b", key)

			cfg := w.config("a", w.addr(), "tables: [trips]\nshards: [{url: 'postgres://u@elsewhere/app'}]\n")
			peers := joiningSoon{network{w, cfg}, new(atomic.Bool)}
			joined, err := Join(t.Context(), Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: peers, CheckReach: w.reach})
			if err == nil {
				joined.Close()
			}
			if !errors.Is(err, ErrOtherCluster) {
				t.Errorf("got %v", err)
			}
		})
	}
}
