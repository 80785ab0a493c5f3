package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// dropTimeout is how long an operator's drop waits to be passed on. The command itself waits a little longer.
const dropTimeout = 1500 * time.Millisecond

// Drop implements admin.Backend.
func (n *node) Drop(ctx context.Context, tables [][]string) error {
	var failed, begun []keyspace.Shard
	for i, names := range tables {
		if shard := keyspace.Shard(i); len(names) > 0 && n.cache.Drop(clock.Now(), shard, names...) {
			begun = append(begun, shard)
		} else if len(names) > 0 {
			failed = append(failed, shard)
		}
	}
	n.mesh.Flush()
	for began := time.Now(); len(begun) > 0 && ctx.Err() == nil && time.Since(began) < dropTimeout; {
		time.Sleep(5 * time.Millisecond)
		begun = slices.DeleteFunc(begun, n.cache.DropsSpread)
	}
	if failed = append(failed, begun...); len(failed) > 0 {
		return fmt.Errorf("the entries of shards %v may not have been dropped on every node: their keepers do not answer", failed)
	}
	return nil
}

func (n *node) logLoss(loss cache.Loss) {
	if n.memory.Stats().Entries == 0 {
		return // as when nodes start together, and keepers move with each that joins
	}
	what := "entries"
	if loss.OnlyAbsences {
		what = "entries for absent rows"
	}
	n.logger.Warn("dropped "+what, "shard", loss.Shard, "table", cmp.Or(loss.Table, "(all)"), "why", loss.Why)
}
