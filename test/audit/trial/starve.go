package trial

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/test/audit/record"
)

// starveFor is far past the staleness bound, and short of the ten seconds after which a keeper
// gives a silent stream up.
const starveFor = 8 * time.Second

// starve stops the processes that decode for a shard's keepers, while replay goes on. They may run
// for a glimpse in every second, so that their streams creep on behind the scouts.
func (r *run) starve(ctx context.Context, shard int, glimpse time.Duration) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	var senders []*os.Process
	for _, m := range c.Shards[shard].Members {
		senders = append(senders, decoders(ctx, m)...)
	}
	if senders == nil {
		return errors.New("no stream is open")
	}
	signal := func(s syscall.Signal) {
		for _, p := range senders {
			_ = p.Signal(s) // Another fault may have ended it.
		}
	}
	defer signal(syscall.SIGCONT)
	for range starveFor / time.Second {
		signal(syscall.SIGSTOP)
		if time.Sleep(time.Second); glimpse > 0 {
			signal(syscall.SIGCONT)
			time.Sleep(glimpse)
		}
	}
	return nil
}

// decoders returns a member's logical WAL senders, or none if it does not answer.
func decoders(ctx context.Context, m record.Member) (found []*os.Process) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := pgx.Connect(ctx, m.DSN)
	if err != nil {
		return nil
	}
	defer conn.Close(ctx)
	var pids []int
	_ = conn.QueryRow(ctx, `SELECT ARRAY(SELECT pid FROM pg_stat_replication
		WHERE application_name LIKE 'freshet:%:stream' AND write_lsn IS NOT NULL)`).Scan(&pids)
	for _, pid := range pids {
		// A Process does not pass to a stranger when its number is used again.
		if p, err := os.FindProcess(pid); err == nil {
			found = append(found, p)
		}
	}
	return found
}
