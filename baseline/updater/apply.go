// Package updater keeps a baseline's servers up to date from each shard's change stream.
//
// It replaces entries in place, by compare-and-swap, and never with an older version. Where it
// cannot tell which is newer, or lacks the whole row, it deletes the key, which is always safe.
package updater

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/baseline/pool"
)

// Together these match Freshet's aim of 10 ms from a commit until every node shows it.
const (
	readEvery   = 8 * time.Millisecond
	applyLinger = time.Millisecond
)

// change is a row's new state.
type change struct {
	key string
	// entry is nil after a delete, and when the stream left out a large column that did not change.
	entry []byte
}

// Run follows a member of each shard, at the given URLs, until ctx ends. Each needs a slot named Slot.
func Run(ctx context.Context, servers pool.Options, members []string) error {
	servers.EmptyOnReturn = true
	p := pool.New(ctx, servers)
	var lane pool.Lane[change]
	add := func(c change) { lane[p.Route(c.key)].Add(c) }
	lane = pool.NewLane(p, applyLinger, func(server int, conn pool.Conn, changes []change) (int, error) {
		return 0, apply(conn, changes, func(key string) time.Duration { return p.TTL(key, server) })
	}, func(c change) { add(change{key: c.key}) }) // A later change may have overtaken it.
	var group errgroup.Group
	for shard, url := range members {
		mark := func(committed time.Time) {
			for _, server := range lane {
				server.Add(change{entry.MarkKey(shard), entry.Mark(committed)})
			}
		}
		group.Go(func() error { return follow(ctx, url, add, mark) })
	}
	return group.Wait()
}

func apply(conn pool.Conn, changes []change, ttl func(key string) time.Duration) error {
	latest := make(map[string][]byte, len(changes))
	var keys []string
	for _, c := range changes {
		if _, seen := latest[c.key]; !seen {
			keys = append(keys, c.key)
		}
		latest[c.key] = c.entry
	}
	var writes []pool.Write
	err := conn.Lookup(pool.Peek, keys, func(i int, old pool.Item) {
		switch key, next := keys[i], latest[keys[i]]; {
		case next == nil || entry.IsAbsent(old.Entry):
			writes = append(writes, pool.Write{Key: key})
		case entry.Rev(old.Entry) < entry.Rev(next):
			writes = append(writes, pool.Write{Key: key, Entry: next, Stamp: string(old.Stamp), TTL: ttl(key)})
		}
	})
	for err == nil && len(writes) > 0 {
		var lost []int
		lost, err = conn.Write(writes)
		deletes := make([]pool.Write, len(lost))
		for i, index := range lost {
			deletes[i].Key = writes[index].Key
		}
		writes = deletes
	}
	return err
}
