package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Bulk runs a bulk_txn fault on this generator's rows. It is the generator's job because the
// checker must know of every write. stays reports whether a row is still on the shard it began on.
func (g *Generator) Bulk(ctx context.Context, f workload.Fault, stays func(trips.ID) bool) error {
	p := g.shards[f.Shard]
	cold := ask(g.main, func() []trips.Key { return slices.Clone(p.cold) })
	b := bulk{g: g, rows: f.Rows, stays: stays}
	defer b.release()
	b.claim(cold, p.hot)
	if len(b.keys) == 0 {
		return fmt.Errorf("shard %d has no cold row left to update", f.Shard)
	}
	return g.store.transact(ctx, g.Share.ID(b.keys[0]), "BEGIN", func(ctx context.Context, tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = 0"); err != nil {
			return err
		}
		if err := b.update(ctx, tx, b.keys); err != nil {
			return err
		}
		select {
		case <-time.After(f.Hold.Duration()):
		case <-ctx.Done():
			return ctx.Err()
		}
		active, colds := ask(g.main, func() []trips.Key { return slices.Clone(p.active) }), len(b.keys)
		rng := rand.New(rand.NewPCG(g.Workload.Seed, uint64(f.At.Duration())))
		rng.Shuffle(len(active), func(i, j int) { active[i], active[j] = active[j], active[i] })
		b.claim(active, p.hot)
		if err := b.update(ctx, tx, b.keys[colds:]); err != nil {
			return err
		}
		// A few rows are always deleted or being written.
		if len(b.keys) < f.Rows*95/100 {
			return fmt.Errorf("shard %d has only %d of the %d rows to update; raise data.cold", f.Shard, len(b.keys), f.Rows)
		}
		return b.commit(ctx, tx)
	})
}

type bulk struct {
	g     *Generator
	rows  int
	stays func(trips.ID) bool
	keys  []trips.Key
}

// claim takes rows until there are enough. It passes over those that are being written, whose
// state is in doubt, or whose writers it would hold up for long.
func (b *bulk) claim(candidates []trips.Key, hot trips.Key) {
	g := b.g
	for _, key := range candidates {
		if len(b.keys) == b.rows {
			return
		}
		if key == hot || !b.stays(g.Share.ID(key)) || !g.store.rows.try(key) {
			continue
		}
		if v, certain := g.Checker.Newest(key); certain && v.Present() {
			b.keys = append(b.keys, key)
		} else {
			g.store.rows.release(key)
		}
	}
}

func (b *bulk) update(ctx context.Context, tx pgx.Tx, keys []trips.Key) error {
	const sql = `UPDATE trips SET rev = rev + 1, status = ($2::text[])[(rev + 1) % cardinality($2::text[]) + 1] WHERE id = ANY($1::bigint[])`
	for chunk := range slices.Chunk(keys, 10_000) {
		ids := make([]int64, len(chunk))
		for i, key := range chunk {
			ids[i] = int64(b.g.Share.ID(key))
		}
		tag, err := tx.Exec(ctx, sql, ids, trips.Statuses[:])
		if err != nil {
			return err
		}
		if tag.RowsAffected() != int64(len(ids)) {
			return errRowMissing
		}
		if err := b.moveStops(ctx, tx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (b *bulk) commit(ctx context.Context, tx pgx.Tx) error {
	g := b.g
	now := g.Now()
	for _, key := range b.keys {
		v, _ := g.Checker.Newest(key)
		g.Checker.Committing(key, trips.Version{Rev: v.Rev + 1, Body: v.Body}, now)
	}
	if err := g.target.NewSession().Commit(ctx, tx); err != nil {
		return err
	}
	now = g.Now()
	for _, key := range b.keys {
		g.Checker.Acknowledged(key, check.NoSession, now)
	}
	return nil
}

func (b *bulk) release() {
	for _, key := range b.keys {
		b.g.store.rows.release(key)
	}
}
