package freshet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/local"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// localPatience is how long Connect waits for the machine's own node, if it has others to turn to.
const localPatience = 200 * time.Millisecond

// maxLocalBytes is what fits in the address of a Unix socket.
const maxLocalBytes = 107

// startLocally is dispatch.Start for a client with Options.Local.
func startLocally(ctx context.Context, settings dispatch.Options) (*dispatch.Dispatcher, *local.Reader, error) {
	options, meeting := local.Options{Path: settings.Socket, Password: settings.Link.Password}, ctx
	if len(settings.Seeds) > 0 {
		var cancel context.CancelFunc
		meeting, cancel = context.WithTimeout(ctx, localPatience)
		defer cancel()
	}
	near, absence := local.Meet(meeting, options)
	if absence != nil && len(settings.Seeds) == 0 {
		return nil, nil, fmt.Errorf("%w: Options.Addrs is empty, and Options.Local has no node: %w", ErrUnavailable, absence)
	}
	settings.Near = near
	dispatcher, err := dispatch.Start(ctx, settings)
	if err != nil {
		return nil, nil, err
	}
	reader, tried := local.Start(options, dispatcher)
	if absence == nil {
		select {
		case <-tried:
		case <-ctx.Done():
		}
	}
	return dispatcher, reader, nil
}

// localSource is the client's local reader, or one of its batches.
type localSource interface {
	Read(key string, mode read.Mode, session *token.Session, buffer *[]byte) (row []byte, ok bool)
}

// readLocally answers a read from the memory of the machine's own node, if that can prove it.
func (c *Client) readLocally(ctx context.Context, from localSource, request dispatch.Request, key string, buffer *[]byte) ([]byte, bool) {
	if c.local == nil || request.Mode == read.Strict || ctx.Err() != nil {
		return nil, false
	}
	if c.observe == nil {
		return from.Read(key, request.Mode, request.Session, buffer)
	}
	start := time.Now()
	row, ok := from.Read(key, request.Mode, request.Session, buffer)
	if ok {
		c.observe(Observation{Context: ctx, Key: key, Took: time.Since(start)})
	}
	return row, ok
}

// keepLocally is readLocally for a row that the caller may keep.
func (c *Client) keepLocally(ctx context.Context, from localSource, request dispatch.Request, key string) ([]byte, bool) {
	return c.readLocally(ctx, from, request, key, new([]byte))
}

var lentRows = sync.Pool{New: func() any { return new([]byte) }}

// lendLocally is readLocally for a row that is valid only during a callback.
func (c *Client) lendLocally(ctx context.Context, from localSource, request dispatch.Request, key string, index int, to dispatch.Receiver) bool {
	if c.local == nil {
		return false
	}
	if rand.Uint32()%markEvery == 0 {
		defer markedCallbacks.Add(-1)
		if markedCallbacks.Add(1) > 1 && stackIsDeep() {
			return false
		}
	}
	buffer := lentRows.Get().(*[]byte)
	defer lentRows.Put(buffer)
	row, ok := c.readLocally(ctx, from, request, key, buffer)
	if ok {
		to.Receive(index, row, nil)
	}
	return ok
}

// Callbacks that each start the next read would overflow the stack, which ends the process. So a read that finds
// it deep goes to the node, and its callback starts afresh. A look costs as much as thirty hits. So one read in
// markEvery is marked, and looks only if another's callback is running, as it must be in a deep stack.
const markEvery = 512

var markedCallbacks atomic.Int64

func stackIsDeep() bool {
	const maxFrames = 1000
	var frame [1]uintptr
	return runtime.Callers(maxFrames, frame[:]) > 0
}

// remainder is the keys of a multi-get that are left for the nodes, and their places among all its keys.
type remainder struct {
	keys   []string
	places []int
}

func (r remainder) place(index int) int {
	if r.places == nil {
		return index
	}
	return r.places[index]
}

// sift offers each key to answered, and returns those that it did not take.
func (c *Client) sift(keys []string, answered func(from localSource, index int) bool) (rest remainder) {
	if c.local == nil {
		return remainder{keys: keys}
	}
	c.local.Offer(keys, func(batch *local.Batch, i int) {
		if !answered(batch, i) {
			rest.keys, rest.places = append(rest.keys, keys[i]), append(rest.places, i)
		}
	})
	return rest
}
