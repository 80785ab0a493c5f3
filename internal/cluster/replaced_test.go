package cluster

import (
	"context"
	"log/slog"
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

func TestANodeDoesNotWaitForTheLeaseOfOneThatIsStartingAgain(t *testing.T) {
	w := newWorld(t)
	dead := w.join("b")
	w.settle(dead)
	awaitTripwire(t, dead)
	dead.Close()
	lease, err := w.client.Grant(t.Context(), int64(time.Hour/time.Second))
	must(t, err)
	alive := put(aliveKey("b"), aliveRecord{Process: "killed"})
	_, err = w.client.Put(t.Context(), "/freshet/"+alive.key, string(alive.value), clientv3.WithLease(lease.ID))
	must(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := w.config("a", w.addr(), store)
	joined, err := Join(ctx, Options{Config: cfg, Logger: slog.New(slog.DiscardHandler), Peers: restarting{network{w, cfg}}})
	must(t, err)
	joined.Close()
}
