// Package pool spreads keys over cache servers, and routes round a server that is down.
//
// A key has one copy, on its home server. While that is down another server stands in, starting
// cold. Each process decides for itself which servers are down.
package pool

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/baseline/batch"
)

const (
	retryEvery = 100 * time.Millisecond
	// standInTTL clears out a stand-in's entries, which get no updates once their home is back.
	standInTTL = 30 * time.Second
)

// Options describes the servers.
type Options struct {
	Addrs []string
	Dial  Dial
	// Replicas says that every server has every key. All then go to the first that is up.
	Replicas bool
	// EmptyOnReturn is for the updater: a server that it could not reach has missed changes.
	EmptyOnReturn bool
}

// Pool is safe for concurrent use.
type Pool struct {
	Options
	ctx  context.Context
	down []atomic.Bool
}

// New returns a pool that works until ctx ends.
func New(ctx context.Context, o Options) *Pool {
	return &Pool{Options: o, ctx: ctx, down: make([]atomic.Bool, len(o.Addrs))}
}

// Context ends with the pool.
func (p *Pool) Context() context.Context { return p.ctx }

// Route returns a key's server. If all are down, that is its home.
func (p *Pool) Route(key string) int {
	if p.Replicas {
		for server := range p.down {
			if !p.down[server].Load() {
				return server
			}
		}
		return 0
	}
	hash, n := xxhash.Sum64String(key), uint64(len(p.Addrs))
	home := hash % n
	if !p.down[home].Load() {
		return int(home)
	}
	for i := range n - 1 {
		if other := (home + 1 + (hash/n+i)%(n-1)) % n; !p.down[other].Load() {
			return int(other)
		}
	}
	return int(home)
}

// TTL returns how long a key may stay on a server.
func (p *Pool) TTL(key string, server int) time.Duration {
	if xxhash.Sum64String(key)%uint64(len(p.Addrs)) == uint64(server) {
		return 0
	}
	return standInTTL
}

// Eject routes round a server until it answers again.
func (p *Pool) Eject(server int) {
	if p.down[server].Swap(true) {
		return
	}
	go func() {
		for time.Sleep(retryEvery); p.ctx.Err() == nil && p.greet(server) != nil; {
			time.Sleep(retryEvery)
		}
		p.down[server].Store(false)
	}()
}

func (p *Pool) greet(server int) error {
	conn, err := p.Dial(p.Addrs[server])
	if err != nil {
		return err
	}
	defer conn.Close()
	if p.EmptyOnReturn {
		return conn.Empty()
	}
	return conn.Lookup(Peek, []string{"greeting"}, func(int, Item) {})
}

// Lane carries one kind of work, with a queue and a connection for each server.
type Lane[T any] []*batch.Queue[T]

// NewLane returns a lane whose batches go to send, which says how many items it has dealt with.
// After an error the server is ejected, and the other items go to failed.
func NewLane[T any](p *Pool, linger time.Duration, send func(server int, conn Conn, items []T) (int, error), failed func(T)) Lane[T] {
	lane := make(Lane[T], len(p.Addrs))
	for server, addr := range p.Addrs {
		var conn Conn
		var hangUp func()
		attempt := func(items []T) (done int, err error) {
			if conn == nil {
				if conn, err = p.Dial(addr); err != nil {
					return 0, err
				}
				closeNow := conn.Close
				cancel := context.AfterFunc(p.ctx, closeNow)
				hangUp = func() { cancel(); closeNow() }
			}
			if done, err = send(server, conn, items); err != nil {
				hangUp()
				conn = nil
			}
			return done, err
		}
		lane[server] = batch.New(p.ctx, linger, func(items []T) {
			done, err := attempt(items)
			if err != nil && !p.down[server].Load() {
				// The connection may date from before a restart.
				items = items[done:]
				done, err = attempt(items)
			}
			if err != nil {
				p.Eject(server)
				for _, item := range items[done:] {
					failed(item)
				}
			}
		})
	}
	return lane
}
