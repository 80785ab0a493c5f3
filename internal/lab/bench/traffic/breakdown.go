package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/report"
)

const (
	bareEvery = 2 * time.Millisecond
	// bareBytes is about one row.
	bareBytes = 640
)

// breakdown times hits and misses apart, from the call and so without the generator's own lateness.
type breakdown [8]struct {
	sync.Mutex
	hits, misses report.Histogram
}

// ownWriteKey marks the context of a read of one's own write, which has a class already.
type ownWriteKey struct{}

// Observe is for freshet.Options. A miss is any read that a node could not answer at once.
func (g *Generator) Observe(o freshet.Observation) {
	if o.Err != nil || g.Now() < 0 || o.Context.Value(ownWriteKey{}) != nil {
		return
	}
	stripe := &g.breakdown[rand.IntN(len(g.breakdown))]
	stripe.Lock()
	defer stripe.Unlock()
	if o.Waited {
		stripe.misses.Add(o.Took)
	} else {
		stripe.hits.Add(o.Took)
	}
}

func (b *breakdown) addTo(t *report.Tally) {
	for i := range b {
		b[i].Lock()
		t.Include(report.Hit, &b[i].hits)
		t.Include(report.Miss, &b[i].misses)
		b[i].Unlock()
	}
}

// timeBareTrips sends a row back and forth between two sleeping threads until ctx ends. No read over a socket
// can be quicker, so that shows the machine's share of the latency.
func (g *Generator) timeBareTrips(ctx context.Context, t *report.Tally) error {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return fmt.Errorf("time bare round trips: %w", err)
	}
	defer syscall.Close(ends[0])
	go func() {
		defer syscall.Close(ends[1])
		for row := make([]byte, bareBytes); moves(syscall.Read, ends[1], row) && moves(syscall.Write, ends[1], row); {
		}
	}()
	for row := make([]byte, bareBytes); ctx.Err() == nil; time.Sleep(bareEvery) {
		if sent := g.Now(); moves(syscall.Write, ends[0], row) && moves(syscall.Read, ends[0], row) {
			t.RoundTrip(sent, g.Now()-sent)
		}
	}
	return nil
}

// moves reports whether a read or write moves all of a message.
func moves(transfer func(int, []byte) (int, error), fd int, message []byte) bool {
	n, _ := transfer(fd, message)
	return n == len(message)
}
