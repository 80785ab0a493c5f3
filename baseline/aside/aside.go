// Package aside is the application's side of a baseline: a look-aside cache with leases.
//
// Of all who miss a key, one gets its lease, reads the row and stores it. A change in between voids
// the lease. While the updater is too far behind a shard, its reads go to the primary.
package aside

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/baseline/batch"
	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/baseline/origin"
	"github.com/freshet/freshet/baseline/pool"
)

const (
	// retryAfter is about the time that another client's fill takes to arrive.
	retryAfter = 2 * time.Millisecond
	// storeLinger delays only those who miss a key just after its fill.
	storeLinger = 8 * time.Millisecond
)

var errNoServer = errors.New("no cache server answered")

// Options describes a client.
type Options struct {
	// Reads go to Pool. Leases and stores go to Writes, which is the same unless Pool has replicas.
	Pool, Writes *pool.Pool
	Store        *origin.Store
	Shards       int
	// Copied says that an application may read an older copy of an entry than another has read.
	Copied bool
	// Linger is how long reads gather for one request to each server.
	Linger time.Duration
	// Pipelined, if set, holds a connection to each server that does the gathering itself. Each
	// blocking call is then sent from its own goroutine.
	Pipelined []pool.Conn
}

type client struct {
	Options
	lag      *lag
	gathered *batch.Queue[read]
	// reads takes those that a server failed to answer, and finds out whether it is down.
	reads, leases pool.Lane[read]
	stores        pool.Lane[pool.Write]
}

// read is one key on its way to an answer.
type read struct {
	ctx     context.Context
	key     string
	session *memory // or nil
	// floor is the oldest version that will do.
	floor int64
	// The answer goes to one, or else to each with the index.
	one      freshet.Callback
	each     freshet.ManyCallback
	index    int
	failures uint8
}

func (r *read) finish(row []byte, err error) {
	if entry.IsAbsent(row) {
		row = nil
	}
	if r.one != nil {
		r.one(row, err)
	} else {
		r.each(r.index, row, err)
	}
}

func newClient(o Options) *client {
	o.Writes = cmp.Or(o.Writes, o.Pool)
	c := &client{Options: o, lag: watchLag(o.Pool, o.Shards)}
	c.gathered = batch.NewBusy(o.Pool.Context(), o.Linger, newRound(c).run)
	c.reads = pool.NewLane(o.Pool, o.Linger, c.lookup(pool.Read), c.reroute)
	c.leases = pool.NewLane(o.Writes, 0, c.lookup(pool.Lease), c.reroute)
	c.stores = pool.NewLane(o.Writes, storeLinger, func(_ int, conn pool.Conn, writes []pool.Write) (int, error) {
		_, err := conn.Write(writes) // A fill that loses its race was out of date.
		return 0, err
	}, func(pool.Write) {})
	return c
}

// needsCache applies the session's knowledge and the lag, which may send the read to the primary instead.
func (c *client) needsCache(r *read) bool {
	if r.session != nil {
		r.floor = r.session.floor(r.key)
	}
	if c.lag.behind(c.Pool.Route(r.key), r.key) {
		r.floor = newest
	}
	if r.floor == newest {
		c.readPrimary(*r)
	}
	return r.floor != newest
}

func (c *client) enqueue(r read) {
	if c.Pipelined != nil {
		c.reads[c.Pool.Route(r.key)].Add(r) // Callers keep these rows, and a round only lends them.
	} else {
		c.gathered.Add(r)
	}
}

func (c *client) reroute(r read) {
	if r.failures++; int(r.failures) > len(c.reads) {
		r.finish(nil, errNoServer)
		return
	}
	c.reads[c.Pool.Route(r.key)].Add(r)
}

var keyLists = sync.Pool{New: func() any { return new([]string) }}

func (c *client) lookup(mode pool.Mode) func(int, pool.Conn, []read) (int, error) {
	return func(server int, conn pool.Conn, reads []read) (done int, err error) {
		keys := keyLists.Get().(*[]string)
		defer keyLists.Put(keys)
		*keys = (*keys)[:0]
		for i := range reads {
			*keys = append(*keys, reads[i].key)
		}
		err = conn.Lookup(mode, *keys, func(i int, item pool.Item) {
			done++
			c.found(server, &reads[i], item)
		})
		return done, err
	}
}

func (c *client) found(server int, r *read, item pool.Item) {
	switch {
	case item.State == pool.Hit && (r.floor == 0 || entry.Rev(item.Entry) >= r.floor):
		if c.Copied && r.session != nil {
			r.session.raise(r.key, entry.Rev(item.Entry))
		}
		r.finish(item.Entry, nil)
	case item.State == pool.Hit:
		c.readPrimary(*r)
	case item.State == pool.Won:
		c.fill(server, *r, string(item.Stamp))
	case r.ctx.Err() != nil:
		r.finish(nil, r.ctx.Err())
	case item.State == pool.Missing:
		c.leases[c.Writes.Route(r.key)].Add(*r)
	default:
		again := *r
		time.AfterFunc(retryAfter, func() { c.enqueue(again) })
	}
}

func (c *client) fill(server int, r read, lease string) {
	c.Store.Read(r.key, origin.Followed, func(row []byte, err error) {
		// After an error the row is nil, which gives the lease back.
		c.stores[server].Add(pool.Write{Key: r.key, Entry: row, Stamp: lease, TTL: c.Writes.TTL(r.key, server)})
		switch {
		case errors.Is(err, origin.ErrOverLimit):
			r.finish(nil, err)
		case err != nil || entry.Rev(row) < r.floor:
			c.readPrimary(r)
		default:
			r.finishFromStore(row, nil)
		}
	})
}

func (c *client) readPrimary(r read) { c.Store.Read(r.key, origin.Primary, r.finishFromStore) }

// finishFromStore answers with a row that may be ahead of the cache.
func (r *read) finishFromStore(row []byte, err error) {
	if err == nil && r.session != nil {
		r.session.raise(r.key, entry.Rev(row))
	}
	r.finish(row, err)
}
