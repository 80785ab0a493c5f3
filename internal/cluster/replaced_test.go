package cluster

import (
	"context"
	"log/slog"
	"testing"
	"time"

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
