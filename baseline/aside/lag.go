package aside

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/baseline/origin"
	"github.com/freshet/freshet/baseline/pool"
)

const (
	markPoll = 100 * time.Millisecond
	// markLife is how long after its commit a mark lets the cache answer. It is what a proof has in Freshet.
	markLife = 1900 * time.Millisecond
)

// lag keeps a client from reading a shard's rows in servers that are too far behind it. It goes by the
// updater's marks, and so by the clocks of the primaries. A shard that has never had a mark counts as fresh.
type lag struct {
	// freshUntil is in Unix milliseconds, by server and then by shard.
	freshUntil [][]atomic.Int64
}

func watchLag(p *pool.Pool, shards int) *lag {
	l := &lag{freshUntil: make([][]atomic.Int64, len(p.Addrs))}
	keys := make([]string, shards)
	for shard := range keys {
		keys[shard] = entry.MarkKey(shard)
	}
	for server := range p.Addrs {
		l.freshUntil[server] = make([]atomic.Int64, shards)
		for shard := range shards {
			l.freshUntil[server][shard].Store(math.MaxInt64)
		}
	}
	// One item of this lane is one poll.
	polls := pool.NewLane(p, 0, func(server int, conn pool.Conn, _ []struct{}) (int, error) {
		return 0, conn.Lookup(pool.Peek, keys, func(shard int, item pool.Item) {
			if item.State == pool.Hit {
				l.freshUntil[server][shard].Store(entry.Rev(item.Entry) + markLife.Milliseconds())
			}
		})
	}, func(struct{}) {})
	go func() {
		for ; p.Context().Err() == nil; time.Sleep(markPoll) {
			for server := range polls {
				if !p.Replicas || server == p.Route("") {
					polls[server].Add(struct{}{})
				}
			}
		}
	}()
	return l
}

// behind reports whether a server may lack a write to the key from longer ago than the bound.
func (l *lag) behind(server int, key string) bool {
	id, err := origin.ID(key)
	shards := l.freshUntil[server]
	return err == nil && len(shards) > 0 && time.Now().UnixMilli() >= shards[id%int64(len(shards))].Load()
}
