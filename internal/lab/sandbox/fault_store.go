package sandbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/workload"
)

// loseReplica kills the first running replica that suits.
func (r *run) loseReplica(sh *shard, suits func(*member) bool) error {
	var lost *member
	// An election's winner that died as a replica would be left out of the shard.
	sh.promoting.Lock()
	r = r.fromNow()
	sh.locked(func() {
		awake := sh.awakeReplicas()
		if i := slices.IndexFunc(awake, suits); i >= 0 {
			lost = awake[i]
			lost.soleCopies++
			lost.Kill()
		}
	})
	sh.promoting.Unlock()
	if lost == nil {
		return pgshard.ErrNoReplica
	}
	r.report("%s is killed", lost.Name)

	// Once another replica has passed the primary's present position, it has all that this one had.
	r.background(func() {
		_ = sh.withPrimary(r.life, func(ctx context.Context, _ *member) error {
			witnesses := len(sh.awakeReplicas())
			err := sh.pg.CatchUp(ctx)
			if err == nil && witnesses > 0 {
				sh.locked(func() { lost.soleCopies-- })
			}
			return err
		})
	})
	if r.For == 0 {
		return nil
	}
	r.last()
	if sh.role(lost) != Replica { // an election needed it, and it won
		return nil
	}
	return lost.Start(r.life)
}

// delayReplicas makes one replica apply changes late, or all of them.
func (r *run) delayReplicas(sh *shard) error {
	late, delay := sh.awakeReplicas(), r.Delay.Duration()
	if len(late) == 0 {
		return pgshard.ErrNoReplica
	}
	if r.Do == workload.ReplicaLag {
		late = late[:1]
	}
	var err error
	change := func(edit func([]time.Duration) []time.Duration) {
		sh.locked(func() {
			for _, m := range late {
				m.delays = edit(m.delays)
				err = errors.Join(err, m.SetApplyDelay(slices.Max(append(m.delays, 0))))
			}
		})
	}
	change(func(delays []time.Duration) []time.Duration { return append(delays, delay) })
	for _, m := range late {
		r.report("%s applies changes %s late", m.Name, delay)
	}
	r.last()
	change(func(delays []time.Duration) []time.Duration {
		i := slices.Index(delays, delay)
		return slices.Delete(delays, i, i+1)
	})
	return err
}

// stallDecoding stops each logical sender of the shard's members, and those that start later.
func (r *run) stallDecoding(sh *shard) error {
	ctx, cancel := context.WithDeadline(r.waits, r.began.Add(r.For.Duration()))
	defer cancel()
	var members sync.WaitGroup
	for _, m := range sh.members {
		members.Go(func() { m.StallDecoding(ctx) })
	}
	members.Wait()
	return nil
}

func (r *run) delayStreams() error {
	for _, number := range r.Shards {
		defer r.shards[number].streams.Delay(r.Delay.Duration())()
	}
	r.last()
	return nil
}

func (r *run) cutStreams() error {
	for _, number := range r.Shards {
		defer r.shards[number].streams.Cut()()
	}
	r.last()
	if !r.LosePosition {
		return nil
	}
	// A temporary slot ended with its connection. This is for a reader that keeps a lasting one.
	const dropSlots = `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE slot_type = 'logical' AND NOT temporary AND NOT active`
	ctx, cancel := context.WithTimeout(r.life, time.Second)
	defer cancel()
	for _, number := range r.Shards {
		for _, m := range r.shards[number].members {
			if m.Awake() {
				_ = m.Exec(ctx, dropSlots) // another fault may be stopping the member
			}
		}
	}
	return nil
}

// updateInBulk changes the status of the rows with the lowest ids, or of all if there are fewer.
func (r *run) updateInBulk(sh *shard) error {
	const update = "UPDATE " + Table + " SET status = $1 WHERE id IN (SELECT id FROM " + Table +
		" WHERE freshet.owns_row('" + Table + "', id) ORDER BY id LIMIT $2)" // A move's copies are not the application's.
	return sh.withConn(r.life, func(ctx context.Context, conn *pgx.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			tag, err := tx.Exec(ctx, update, fmt.Sprintf("bulk-%d", r.began.UnixMilli()), r.Rows)
			if err == nil {
				r.report("%d rows of shard %d are updated, but not yet committed", tag.RowsAffected(), sh.number)
				r.wait(r.Hold.Duration())
			}
			return err
		})
	})
}

// withConn is withPrimary for a step that needs a connection.
func (sh *shard) withConn(ctx context.Context, step func(context.Context, *pgx.Conn) error) error {
	return sh.withPrimary(ctx, func(ctx context.Context, primary *member) error {
		conn, err := pgx.Connect(ctx, primary.DSN)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		return step(ctx, conn)
	})
}
