package sandbox

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

// pauseReplay stops the replay of every replica, which goes on receiving.
func (r *run) pauseReplay(sh *shard) (err error) {
	replicas := sh.awakeReplicas()
	if len(replicas) == 0 {
		return pgshard.ErrNoReplica
	}
	for _, m := range replicas {
		err = errors.Join(err, m.Exec(r.life, "SELECT pg_wal_replay_pause()"))
	}
	r.last()
	for _, m := range replicas {
		// A promotion ends the pause by itself.
		err = errors.Join(err, m.Exec(r.life, "SELECT pg_wal_replay_resume() WHERE pg_is_in_recovery()"))
	}
	return err
}

// blockReplay runs a report on every replica, and then locks its table on the primary for a moment, as DDL
// does. Replay waits for the reports to end, and every other query of that table waits behind it.
func (r *run) blockReplay(sh *shard) error {
	replicas := sh.awakeReplicas()
	if len(replicas) == 0 {
		return pgshard.ErrNoReplica
	}
	for _, m := range replicas {
		report, err := pgx.Connect(r.life, m.DSN)
		if err != nil {
			return err
		}
		defer report.Close(r.life)
		if _, err := report.Exec(r.life, "BEGIN; SELECT FROM "+Table+" LIMIT 1"); err != nil {
			return err
		}
	}
	err := sh.withPrimary(r.life, func(ctx context.Context, primary *member) error {
		return primary.Exec(ctx, "BEGIN; LOCK TABLE "+Table+"; COMMIT")
	})
	if err == nil {
		r.last()
	}
	return err
}
