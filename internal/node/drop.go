package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/scout"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// dropTimeout is how long an operator's drop waits to be passed on.
	dropTimeout = 1500 * time.Millisecond
	// markTimeout is how long a node without etcd waits for the primaries to log one.
	markTimeout = 5 * time.Second
)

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
	if n.config.Load().Etcd != nil {
		_ = n.dataDir.Dropped(ctx) // etcd's record of the drop rules the files out.
	} else if err := n.outlastSavedRows(ctx, last); err != nil {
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
		if err := n.outlastSavedRows(ctx, unrecorded); err != nil {
			return err
		}
	}
	return n.cluster.KeepDrops(ctx, unrecorded)
}

// outlastSavedRows keeps rows from before some drops from being loaded, for a node without etcd. The drops must have been carried out.
func (n *node) outlastSavedRows(ctx context.Context, dropped map[keyspace.Shard]protocol.Drops) error {
	removal := n.dataDir.Dropped(ctx)
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	var marks errgroup.Group
	for shard, drops := range dropped {
		marks.Go(func() error {
			if err := n.markDrops(ctx, shard, drops); err != nil {
				return fmt.Errorf("the entries were dropped, but an earlier copy of data_dir could bring them back; "+
					"run this again when the primary of shard %d can log the drop: %w", shard, err)
			}
			return nil
		})
	}
	return errors.Join(removal, marks.Wait())
}

func (n *node) markDrops(ctx context.Context, shard keyspace.Shard, drops protocol.Drops) error {
	r := n.keepers.get(shard)
	if r == nil {
		return errStopped
	}
	primary := r.status().Primary
	if primary < 0 {
		return errors.New("no member is known to be it")
	}
	target := r.target(primary)
	r.mu.Lock()
	target.Probed = r.probed[primary]
	r.mu.Unlock()
	var tables []string
	for _, drop := range drops {
		tables = append(tables, drop.Table)
	}
	return scout.MarkDrop(ctx, target, tables)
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
