//go:build linux

package main

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/reactor"
)

// commitAt returns the last commit that ends at or before a position.
func commitAt(lsn wal.LSN) commit { return commit((int64(lsn) - int64(commit(0).end())) >> 10) }

// OpenScout names the keys of the commits since a position. Only a run that saves rows has scouts, and in any other this fails at once.
func (m *members) OpenScout(id keeper.ScoutID, _ int, request origin.ScoutRequest) {
	const mostAtOnce = 1000
	closed, closeScout := context.WithCancel(context.Background())
	m.closeScout = closeScout
	m.Go(func(ctx context.Context, task *reactor.Task) {
		defer m.Do(func(now clock.Instant, k *keeper.Keeper) { k.ScoutEnded(now, id) })
		// The loading commits change no row's version.
		at := max(commitAt(request.After), m.rig.store.loaded)
		if !m.rig.SaveRows || at > m.rig.world.latest() {
			return
		}
		start := origin.ScoutStart{After: request.After, Timeline: 1, Fingerprint: m.catalog.Fingerprint, Described: request.After}
		m.Do(func(now clock.Instant, k *keeper.Keeper) { k.ScoutStarted(now, id, start) })
		for ctx.Err() == nil && closed.Err() == nil {
			if at == m.rig.world.latest() {
				task.Wait(10 * time.Millisecond)
			}
			task.Leave()
			commits := make([]origin.Commit, min(m.rig.world.latest()-at, mostAtOnce))
			for i := range commits {
				at++
				key := m.rig.store.written(m.shard, at).appendKey(nil)
				change := origin.Change{Op: origin.Invalidate, Key: string(key), Slot: keyspace.SlotOf(key), Bucket: keyspace.Bucket(m.shard)}
				commits[i] = origin.Commit{End: at.end(), XID: at.xid(), Changes: []origin.Change{change}}
			}
			m.rig.spin(time.Duration(len(commits)) * m.rig.CommitCost)
			m.Do(func(now clock.Instant, k *keeper.Keeper) { k.ScoutProgress(now, id, commits, at.end()) })
		}
	})
}

func (m *members) CloseScout() { m.closeScout() }
