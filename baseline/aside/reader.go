package aside

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
)

// Reader is a traffic.Target with callbacks, or one of its sessions.
type Reader struct {
	// Each call goes to any of the applications, which share the sessions' memory.
	apps    []*client
	session *memory
}

// New returns a client for each application. They work as long as their pools and store do.
func New(apps ...Options) (r Reader) {
	for _, o := range apps {
		r.apps = append(r.apps, newClient(o))
	}
	return r
}

func (r Reader) client() *client { return r.apps[rand.IntN(len(r.apps))] }

// NewSession returns a session that reads its own writes, unless the updater is over 2 s behind.
func (r Reader) NewSession() traffic.Session {
	s := &struct {
		Reader
		memory memory
	}{}
	s.Reader = Reader{r.apps, &s.memory}
	return s
}

// GetAsync calls done with the row, which is valid only during that call.
func (r Reader) GetAsync(ctx context.Context, key string, done freshet.Callback) {
	if c, one := r.client(), (read{ctx: ctx, key: key, session: r.session, one: done}); c.needsCache(&one) {
		c.enqueue(one)
	}
}

// GetManyAsync is GetAsync for several keys.
func (r Reader) GetManyAsync(ctx context.Context, keys []string, each freshet.ManyCallback) {
	r.gather(ctx, r.client(), keys, each)
}

func (r Reader) gather(ctx context.Context, c *client, keys []string, each freshet.ManyCallback) {
	for i, key := range keys {
		if one := (read{ctx: ctx, key: key, session: r.session, each: each, index: i}); c.needsCache(&one) {
			c.enqueue(one)
		}
	}
}

// waiter turns a callback into a return. Waiters are pooled, so that a hit allocates only its row.
type waiter struct {
	answered sync.WaitGroup
	result   freshet.Result
	key      [1]string
	read     read
	server   int
	client   *client
	// These are bound once, since making a closure allocates.
	onAnswer freshet.Callback
	onItem   func(int, pool.Item)
}

var waiters = sync.Pool{New: func() any {
	w := new(waiter)
	w.onAnswer = func(row freshet.Row, err error) {
		w.result = freshet.Result{Row: w.client.keep(row), Err: err}
		w.answered.Done()
	}
	w.onItem = func(_ int, item pool.Item) { w.client.found(w.server, &w.read, item) }
	return w
}}

// keep makes a row outlive its callback. rueidis allocates each reply, so its rows already do.
func (c *client) keep(row []byte) []byte {
	if c.Pipelined != nil {
		return row
	}
	return bytes.Clone(row)
}

func (r Reader) wait(ctx context.Context, key string, floor int64) (freshet.Row, error) {
	c, w := r.client(), waiters.Get().(*waiter)
	defer waiters.Put(w)
	w.client, w.read = c, read{ctx: ctx, key: key, session: r.session, one: w.onAnswer}
	w.answered.Add(1)
	switch {
	case floor == newest:
		c.readPrimary(w.read)
	case !c.needsCache(&w.read):
	case c.Pipelined == nil:
		c.enqueue(w.read)
	default:
		w.server, w.key[0] = c.Pool.Route(key), key
		if c.Pipelined[w.server].Lookup(pool.Read, w.key[:], w.onItem) != nil {
			c.enqueue(w.read) // The queue finds out whether the server is down.
		}
	}
	w.answered.Wait()
	return w.result.Row, w.result.Err
}

// Get returns a row, or nil if there is none.
func (r Reader) Get(ctx context.Context, key string) (freshet.Row, error) { return r.wait(ctx, key, 0) }

// GetStrict reads from the primary.
func (r Reader) GetStrict(ctx context.Context, key string) (freshet.Row, error) {
	return r.wait(ctx, key, newest)
}

// GetMany is Get for several keys.
func (r Reader) GetMany(ctx context.Context, keys []string) []freshet.Result {
	c, results := r.client(), make([]freshet.Result, len(keys))
	var answered sync.WaitGroup
	answered.Add(len(keys))
	each := func(i int, row freshet.Row, err error) {
		results[i] = freshet.Result{Row: c.keep(row), Err: err}
		answered.Done()
	}
	if c.Pipelined == nil {
		r.gather(ctx, c, keys, each)
	} else {
		r.scatter(ctx, c, keys, each)
	}
	answered.Wait()
	return results
}

// scatter sends each server its keys at once, as rueidis's own cluster client does.
func (r Reader) scatter(ctx context.Context, c *client, keys []string, each freshet.ManyCallback) {
	byServer := make([][]read, len(c.Pipelined))
	for i, key := range keys {
		if one := (read{ctx: ctx, key: key, session: r.session, each: each, index: i}); c.needsCache(&one) {
			server := c.Pool.Route(key)
			byServer[server] = append(byServer[server], one)
		}
	}
	for server, reads := range byServer {
		if len(reads) == 0 {
			continue
		}
		go func() {
			done, _ := c.lookup(pool.Read)(server, c.Pipelined[server], reads)
			for _, unanswered := range reads[done:] {
				c.enqueue(unanswered)
			}
		}()
	}
}
