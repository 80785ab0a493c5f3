package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

// dropTimeout is how long an operator's drop waits to be passed on.
const dropTimeout = 1500 * time.Millisecond

// Drop implements admin.Backend.
func (n *node) Drop(ctx context.Context, tables [][]string) error {
	var failed, begun []keyspace.Shard
	last := map[keyspace.Shard]protocol.Drops{}
	for i, names := range tables {
		if len(names) == 0 {
			continue
		}
		shard := keyspace.Shard(i)
		known, inTouch := n.cache.LastDrops(clock.Now(), shard)
		if !inTouch {
			failed = append(failed, shard)
			continue
		}
		begun = append(begun, shard)
		for _, name := range names {
			last[shard] = append(last[shard], known.Of(name))
		}
	}
	if err := n.cluster.RecordDrops(ctx, last); err != nil {
		for _, shard := range begun {
			n.cache.Drop(clock.Now(), shard, tables[shard]...)
		}
		n.mesh.Flush()
		return fmt.Errorf("the nodes that answer are dropping the entries, but one that does not could bring them back; "+
			"run this again when etcd can record it: %w", err)
	}
	n.cache.TakeDrops(clock.Now(), n.cluster.View().Drops)
	n.mesh.Flush()
	// Elsewhere etcd's record of the drop rules the files out.
	if err := n.dataDir.Dropped(ctx); err != nil && n.config.Load().Etcd == nil {
		return err
	}
	for began := time.Now(); len(begun) > 0 && ctx.Err() == nil && time.Since(began) < dropTimeout; {
		time.Sleep(5 * time.Millisecond)
		begun = slices.DeleteFunc(begun, n.cache.DropsSpread)
	}
	failed = append(failed, begun...)
	if len(failed) > 0 {
		return fmt.Errorf("the entries of shards %v may not have been dropped on every node: their keepers do not answer", failed)
	}
	if len(last) > 0 {
		n.cluster.AwaitDecisions(ctx)
	}
	return nil
}

// keepDrops makes the drops that nodes have only passed on outlast them all, until the returned function has done so once more.
// Otherwise a node that was down meanwhile would load its saved rows from before such a drop.
func (n *node) keepDrops() (stop func()) {
	var chores cluster.Chores
	stopRounds := repeat(pastTick, func(ctx context.Context) { _ = chores.Run(ctx, n.recordKnownDrops) }) // A later round tries again.
	return func() {
		stopRounds()
		if err := n.recordKnownDrops(context.Background()); err != nil {
			n.logger.Error("a drop could not be recorded, so saved rows may outlive it; run freshet drop", "err", err)
		}
	}
}

func (n *node) recordKnownDrops(ctx context.Context) error {
	view, unrecorded := n.cluster.View(), map[keyspace.Shard]protocol.Drops{}
	for shard := range keyspace.Shard(len(view.Spec.Shards)) {
		known, _ := n.cache.LastDrops(clock.Now(), shard)
		if _, news := view.Drops[shard].Merge(known); len(news) > 0 {
			unrecorded[shard] = news
		}
	}
	if len(unrecorded) == 0 {
		return nil
	}
	if n.config.Load().Etcd == nil {
		// The record lasts only as long as this node, so the files must go first.
		if err := n.dataDir.Dropped(ctx); err != nil {
			return err
		}
	}
	return n.cluster.KeepDrops(ctx, unrecorded)
}

func (n *node) logLoss(loss cache.Loss) {
	if n.memory.Stats().Entries == 0 {
		return // as when nodes start together, and keepers move with each that joins
	}
	what := "entries"
	if loss.OnlyAbsences {
		what = "entries for absent rows, and any lists"
	}
	n.logger.Warn("dropped "+what, "shard", loss.Shard, "table", cmp.Or(loss.Table, "(all)"), "why", loss.Why)
}
