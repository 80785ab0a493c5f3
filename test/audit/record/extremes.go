package record

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/freshet/freshet/test/audit/history"
)

const (
	leastLargeBytes = 256 << 10
	slowTimeout     = 3 * time.Second

	flooders = 4
	// The rest between spells outlasts whatever a client sets up for one.
	floodSpell, floodRest = 12 * time.Second, 6 * time.Second
)

// slowClient asks for more rows than a socket holds, so that they are rewritten while it takes them.
type slowClient struct{ redisClient }

func (c slowClient) read(ctx context.Context, q request) ([]reply, string) {
	pipeline := c.Pipeline()
	var gets []*redis.StringCmd
	for _, key := range q.keys {
		gets = append(gets, pipeline.Get(ctx, key))
	}
	_, failure := pipeline.Exec(ctx)
	if _, fromNode := errors.AsType[redis.Error](failure); failure != nil && !fromNode {
		return failAll(q, failure), ""
	}
	replies := make([]reply, len(gets))
	for i, get := range gets {
		if row, err := get.Bytes(); !errors.Is(err, redis.Nil) {
			replies[i] = reply{row: row, err: err}
		}
	}
	return replies, ""
}

type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	time.Sleep(2 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 32<<10)])
}

func dialSlowly(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return slowConn{conn}, nil
}

func (a *actor) readSlowly(ctx context.Context) {
	for pause(ctx, a.think()) {
		keys := make([]int64, 32)
		for i := range keys {
			keys[i] = a.anyKey()
		}
		a.read(history.Multi, keys, standing{})
	}
}

// deepClient sends strict reads in one pipeline.
type deepClient struct{ redisClient }

func (c deepClient) read(ctx context.Context, q request) ([]reply, string) {
	pipeline := c.Pipeline()
	var calls []*redis.Cmd
	for _, key := range q.keys {
		calls = append(calls, pipeline.FCallRO(ctx, "get_strict", []string{key}, ""))
	}
	_, failure := pipeline.Exec(ctx)
	if _, fromNode := errors.AsType[redis.Error](failure); failure != nil && !fromNode {
		return failAll(q, failure), ""
	}
	replies := make([]reply, len(calls))
	for i, call := range calls {
		pair, err := call.Slice()
		if replies[i].err = err; err == nil {
			row, _ := pair[0].(string)
			replies[i].row = []byte(row)
		}
	}
	return replies, ""
}

// readDeeply reads 60 keys 400 times each in every call. A node holds about half of them.
func (a *actor) readDeeply(ctx context.Context) {
	for pause(ctx, 40*a.think()) {
		var keys []int64
		for range 60 {
			keys = append(keys, slices.Repeat([]int64{a.random.Int64N(a.load.Keys)}, 400)...)
		}
		a.read(history.Strict, keys, standing{})
	}
}

// flood reads one key 2,000 times in each call, with another key first and last.
func (a *actor) flood(ctx context.Context) {
	for pause(ctx, a.think()/2) {
		const turn = floodSpell + floodRest
		if now := a.log.Now(); now%turn < floodSpell {
			keys := slices.Repeat([]int64{int64(now/turn) % a.load.HotKeys}, 2000)
			keys[0], keys[len(keys)-1] = a.anyKey(), a.anyKey()
			a.read(history.Multi, keys, []standing{{}, a.standing, a.shelf.borrow(a.random)}[a.random.IntN(3)])
		}
	}
}
