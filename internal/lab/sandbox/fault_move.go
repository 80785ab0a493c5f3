package sandbox

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// moveRange moves the first buckets that began on a shard, from wherever each is now. Naming
// that same shard as the destination therefore moves them back.
func (r *run) moveRange() error {
	r.moving.Lock()
	defer r.moving.Unlock()
	bySource := map[int][]int{}
	for i := range min(BucketsPerShard, max(1, int(math.Round(r.Share*BucketsPerShard)))) {
		b := r.Shard + i*len(r.shards)
		if owner := r.gate.owner(b); owner != r.ToShard {
			bySource[owner] = append(bySource[owner], b)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		m := &move{run: r, from: r.shards[source], to: r.shards[r.ToShard], buckets: bySource[source]}
		if err := m.execute(r.life); err != nil {
			return err
		}
	}
	return nil
}

// move takes buckets from one shard to another. Each step is safe to repeat, so it survives a
// failover of either shard.
type move struct {
	run      *run
	from, to *shard
	buckets  []int
}

func (m *move) execute(ctx context.Context) error {
	copied, err := m.copyAll(ctx)
	if err != nil {
		return err
	}
	// A second pass leaves little to copy while writers wait.
	if copied, err = m.copyChanges(ctx, copied); err != nil {
		return err
	}
	if err := m.handOver(ctx, copied); err != nil {
		return err
	}
	m.run.report("%d buckets have moved from shard %d to shard %d", len(m.buckets), m.from.number, m.to.number)
	m.run.notify(m.from.number, "moved", "{}")
	m.run.notify(m.to.number, "moved", "{}")
	return m.purge(ctx, m.from)
}

func (m *move) handOver(ctx context.Context, copied versions) error {
	// A bulk transaction, or a write whose client gave up, does not show at the gate. The first
	// wait outlasts a long one before writers are held up.
	if err := m.outlastTransactions(ctx); err != nil {
		return err
	}
	defer m.run.gate.drain(ctx, m.buckets)()
	if err := m.outlastTransactions(ctx); err != nil {
		return err
	}

	for {
		taken, err := m.switchOwner(ctx, copied)
		if taken {
			m.run.gate.update(m.buckets, func(b *bucket) { b.owner = m.to.number })
		}
		if taken || err != nil {
			return err
		}
		// The new shard has lost rows. The old one serves during the next copy.
		err = m.from.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "SELECT freshet.seize($1)", m.buckets)
			return err
		})
		if err == nil {
			copied, err = m.copyAll(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// switchOwner copies the last changes, releases and takes. It reports false if the copy differs all the same.
func (m *move) switchOwner(ctx context.Context, copied versions) (taken bool, err error) {
	if copied, err = m.copyChanges(ctx, copied); err != nil {
		return false, err
	}
	err = m.to.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		receipt, err := m.release(ctx)
		if err != nil {
			return err
		}
		if taken, err = m.take(ctx, conn, *receipt); taken || err != nil {
			return err
		}
		// A writer that does not use the gate may have gone on until the release.
		if _, err = m.copyChanges(ctx, copied); err == nil {
			taken, err = m.take(ctx, conn, *receipt)
		}
		return err
	})
	return taken, err
}

func (m *move) release(ctx context.Context) (receipt *int64, err error) {
	err = m.from.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
		for err == nil && receipt == nil || hasCode(err, lacksReplicas) { // nil until the replicas have the release
			if err = m.from.nameReplicas(ctx, conn); err == nil {
				err = conn.QueryRow(ctx, "SELECT freshet.release($1)", m.buckets).Scan(&receipt)
			}
		}
		return err
	})
	return receipt, err
}

func (m *move) take(ctx context.Context, conn *pgx.Conn, receipt int64) (taken bool, _ error) {
	for {
		if err := m.to.nameReplicas(ctx, conn); err != nil {
			return false, err
		}
		switch _, err := conn.Exec(ctx, "SELECT freshet.take($1, $2)", m.buckets, receipt); {
		case hasCode(err, copyDiffers):
			return false, nil
		case !hasCode(err, lacksReplicas):
			return err == nil, err
		}
	}
}

// nameReplicas lets a move under a quorum go on while a member is down, as an operator would. The
// sandbox then promotes no replica that lacks an acknowledged commit.
func (sh *shard) nameReplicas(ctx context.Context, conn *pgx.Conn) error {
	var names []string
	for _, m := range sh.replicas() {
		if m.healthy() && !sh.sandbox.opts.Async {
			names = append(names, m.Name)
		}
	}
	_, err := conn.Exec(ctx, "SELECT set_config('freshet.in_service', $1, false)", strings.Join(names, ","))
	return err
}

// The SQLSTATEs with which a step of a move gives up waiting for a replica, or asks for a new copy.
const (
	lacksReplicas = "55000"
	copyDiffers   = "FR001"
)

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

// outlastTransactions waits until the source's present writing transactions have ended.
func (m *move) outlastTransactions(ctx context.Context) error {
	return m.from.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		const writers = "SELECT ARRAY(SELECT backend_xid::text FROM pg_stat_activity WHERE backend_xid IS NOT NULL)"
		var waitingFor []string
		for first := true; ; first = false {
			var now []string
			if err := conn.QueryRow(ctx, writers).Scan(&now); err != nil {
				return err
			}
			if first {
				waitingFor = now
			}
			if !slices.ContainsFunc(waitingFor, func(xid string) bool { return slices.Contains(now, xid) }) {
				return nil
			}
			if err := sleep(ctx, pollInterval/4); err != nil {
				return err
			}
		}
	})
}
