// Package valkey reaches a Valkey server with no Lua, and for all but batched reads through rueidis.
//
// A read is a plain GET or MGET. A lease is a random value, set with NX, and a conditional write
// is SET IFEQ. Servers run without cluster mode, in which an MGET could not span slots. A
// connection is safe for concurrent use, and pipelines its callers.
package valkey

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/redis/rueidis"

	"github.com/freshet/freshet/baseline/pool"
)

// Args returns the server's command line.
func Args(host, port string, megabytes int) []string {
	return []string{
		"--bind", host, "--port", port, "--save", "", "--repl-diskless-sync-delay", "0",
		"--maxmemory", fmt.Sprint(megabytes, "mb"), "--maxmemory-policy", "allkeys-lfu",
	}
}

// SocketArgs are the further arguments of a server that also has a Unix socket.
func SocketArgs(path string) []string { return []string{"--unixsocket", path} }

// dial takes host:port, or the path of a Unix socket.
func dial(addr string) (net.Conn, error) {
	if filepath.IsAbs(addr) {
		return net.DialTimeout("unix", addr, pool.Timeout)
	}
	return net.DialTimeout("tcp", addr, pool.Timeout)
}

// ReplicaArgs are the further arguments of a replica.
func ReplicaArgs(primary string) []string {
	host, port, _ := net.SplitHostPort(primary)
	return []string{"--replicaof", host, port, "--repl-diskless-load", "swapdb"}
}

// cacheTTL is long, since the server says when a key that a client has cached changes.
const cacheTTL = 10 * time.Minute

const leaseMark = "?"

type conn struct {
	rueidis.Client
	*mget
	// caches says that rueidis keeps what it has read, until the server tells it of a change.
	caches bool
}

func (c conn) Close() {
	c.Client.Close()
	c.close()
}

// Dialer returns a pool.Dial whose connections wait up to flushDelay for concurrent callers.
func Dialer(flushDelay time.Duration) pool.Dial {
	return dialer(flushDelay, -1, false) // One connection makes the largest batches.
}

// DialUntuned leaves rueidis its own number of connections, and no flush delay.
func DialUntuned(addr string) (pool.Conn, error) { return dialer(0, 0, false)(addr) }

// CachingDialer is Dialer with rueidis's own cache, of its default size. One connection means one cache.
func CachingDialer(flushDelay time.Duration) pool.Dial { return dialer(flushDelay, -1, true) }

func dialer(flushDelay time.Duration, multiplex int, caches bool) pool.Dial {
	return func(addr string) (pool.Conn, error) {
		client, err := rueidis.NewClient(rueidis.ClientOption{
			InitAddress: []string{addr}, ForceSingleClient: true, DisableRetry: true, DisableCache: !caches,
			PipelineMultiplex: multiplex, MaxFlushDelay: flushDelay,
			// These bound a call more cheaply than a context would.
			Dialer: net.Dialer{Timeout: pool.Timeout}, ConnWriteTimeout: pool.Timeout,
			DialCtxFn: func(_ context.Context, addr string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
				return dial(addr)
			},
		})
		if err != nil {
			if client != nil {
				client.Close()
			}
			return nil, err
		}
		return conn{client, &mget{addr: addr}, caches}, nil
	}
}

// itemOf describes a key's value, which is nil if it has none.
func itemOf(value []byte) pool.Item {
	switch {
	case len(value) == 0:
		return pool.Item{State: pool.Missing}
	case value[0] == leaseMark[0]:
		return pool.Item{State: pool.Leased, Stamp: value}
	}
	return pool.Item{State: pool.Hit, Entry: value, Stamp: value}
}

func (c conn) Lookup(mode pool.Mode, keys []string, each func(int, pool.Item)) error {
	if mode == pool.Lease {
		return c.lease(keys, each)
	}
	if c.caches && mode == pool.Read {
		return c.lookupCached(keys, each)
	}
	if len(keys) == 1 {
		value, err := c.Do(context.Background(), c.B().Get().Key(keys[0]).Build()).AsBytes()
		if err != nil && !rueidis.IsRedisNil(err) {
			return err
		}
		each(0, itemOf(value))
		return nil
	}
	values, err := c.Do(context.Background(), c.B().Mget().Key(keys...).Build()).ToArray()
	for i := range values {
		value, _ := values[i].AsBytes() // An element is a string or nil.
		each(i, itemOf(value))
	}
	return err
}

func (c conn) lookupCached(keys []string, each func(int, pool.Item)) error {
	var replies []rueidis.RedisResult
	if len(keys) == 1 {
		replies = []rueidis.RedisResult{c.DoCache(context.Background(), c.B().Get().Key(keys[0]).Cache(), cacheTTL)}
	} else {
		commands := make([]rueidis.CacheableTTL, len(keys))
		for i, key := range keys {
			commands[i] = rueidis.CT(c.B().Get().Key(key).Cache(), cacheTTL)
		}
		replies = c.DoMultiCache(context.Background(), commands...)
	}
	for i, reply := range replies {
		value, err := reply.AsBytes()
		if err != nil && !rueidis.IsRedisNil(err) {
			return err
		}
		each(i, itemOf(value))
	}
	return nil
}

func (c conn) lease(keys []string, each func(int, pool.Item)) error {
	lease := leaseMark + strconv.FormatUint(rand.Uint64(), 36)
	commands := make(rueidis.Commands, len(keys))
	for i, key := range keys {
		commands[i] = c.B().Set().Key(key).Value(lease).Nx().Get().Px(pool.LeaseTTL).Build()
	}
	for i, reply := range c.DoMulti(context.Background(), commands...) {
		switch old, err := reply.AsBytes(); {
		case rueidis.IsRedisNil(err):
			each(i, pool.Item{State: pool.Won, Stamp: []byte(lease)})
		case err != nil:
			return err
		default:
			each(i, itemOf(old))
		}
	}
	return nil
}

func (c conn) command(w pool.Write) rueidis.Completed {
	if w.Entry == nil {
		return c.B().Del().Key(w.Key).Build()
	}
	set := c.B().Arbitrary("SET").Keys(w.Key).Args(rueidis.BinaryString(w.Entry))
	if w.Stamp == "" {
		set = set.Args("NX")
	} else {
		set = set.Args("IFEQ", w.Stamp)
	}
	if w.TTL > 0 {
		set = set.Args("PX", strconv.FormatInt(w.TTL.Milliseconds(), 10))
	}
	return set.Build()
}

func (c conn) Write(writes []pool.Write) (lost []int, err error) {
	commands := make(rueidis.Commands, len(writes))
	for i, w := range writes {
		commands[i] = c.command(w)
	}
	for i, reply := range c.DoMulti(context.Background(), commands...) {
		if err := reply.Error(); rueidis.IsRedisNil(err) {
			lost = append(lost, i)
		} else if err != nil {
			return nil, err
		}
	}
	return lost, nil
}

func (c conn) Empty() error {
	return c.Do(context.Background(), c.B().Flushall().Async().Build()).Error()
}
