// Package local answers reads from the memory of a node on the same machine, with no packet and no
// wake-up. It judges an entry as the node's own hits do, by package board.
//
// It only ever says "here is the answer" or "ask a node". Whatever the node does, and whatever its
// memory holds, a read ends soon and harms nothing.
package local

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// redialInterval paces attempts to attach, and patience bounds each.
	redialInterval = 100 * time.Millisecond
	patience       = time.Second
	stripes        = 64
)

// Options say how to reach the node.
type Options struct{ Path, Password string }

// Client is the rest of the client, as a reader needs it. A dispatch.Dispatcher is one.
type Client interface {
	// Prefer is told of each node that answers at the path, whether or not it gives its memory.
	Prefer(placement.Node)
	// Welcome fails unless the client may read from a cluster.
	Welcome(placement.ClusterID) error
	Labeller(tables column.Type) labeller
}

// labeller copies a row, into buffer if that is large enough. The row may be garbage, and the copy is then not used.
type labeller = func(buffer, row []byte, key string) (copied, grown []byte)

// Reader keeps a node's memory mapped, and attaches again when the node restarts. It is safe for concurrent use.
type Reader struct {
	options Options
	client  Client
	clock   clock.Quick
	// attached is nil while there is no memory to read.
	attached atomic.Pointer[attachment]
	problem  atomic.Pointer[error]

	// outdated says that a read has found a new edition on the board.
	outdated        chan struct{}
	sampled, atRisk keys
	stop            context.CancelFunc
	running         sync.WaitGroup
	hits            [stripes]struct {
		_ [56]byte
		atomic.Uint64
	}
}

// Start returns a reader, which must be closed. Tried is closed after its first attempt to attach, whatever came of it.
func Start(options Options, client Client) (_ *Reader, tried <-chan struct{}) {
	r := &Reader{options: options, client: client, outdated: make(chan struct{}, 1), sampled: make(keys, 1024), atRisk: make(keys, 1024)}
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	first := make(chan struct{})
	noteTry := sync.OnceFunc(func() { close(first) })
	r.running.Go(func() {
		for ctx.Err() == nil {
			err := r.stayAttached(ctx, noteTry)
			r.problem.Store(&err)
			noteTry()
			select {
			case <-ctx.Done():
			case <-time.After(redialInterval):
			}
		}
	})
	return r, first
}

// Close lets go of the memory. Later reads are not answered.
func (r *Reader) Close() {
	r.stop()
	r.running.Wait()
}

// Problem says why no memory is mapped, and is nil if some is.
func (r *Reader) Problem() error {
	if r.attached.Load() != nil {
		return nil
	} else if last := r.problem.Load(); last != nil {
		return *last
	}
	return errors.New("the node has not answered")
}

// Hits counts the reads that were answered.
func (r *Reader) Hits() (sum uint64) {
	for i := range r.hits {
		sum += r.hits[i].Load()
	}
	return sum
}
