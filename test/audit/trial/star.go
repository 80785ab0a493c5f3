package trial

import (
	"context"
	"errors"
	"time"

	"github.com/freshet/freshet/test/audit/record"
)

// anyStandby lets any standby acknowledge shard 0's commits, as Patroni's strict mode does, and then
// takes the replicas away. Only the tier is left, and no commit may be acknowledged on its word.
func (r *run) anyStandby(ctx context.Context) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	var errs []error
	alter := func(role, sql string) {
		for _, m := range c.Shards[0].Members {
			if m.Role == role {
				errs = append(errs, execute(ctx, m, "ALTER SYSTEM "+sql, "SELECT pg_reload_conf()"))
			}
		}
		time.Sleep(2 * time.Second)
	}
	script := r.recorder.NewScript(0, 5)
	defer script.Close()
	alter(record.Primary, "SET synchronous_standby_names = '*'")
	alter(record.Replica, "SET primary_conninfo = ''")
	if script.WriteAsStranger() == nil {
		errs = append(errs, errors.New("a commit was acknowledged with no replica"))
	}
	alter(record.Replica, "RESET primary_conninfo")
	alter(record.Primary, "RESET synchronous_standby_names")
	return errors.Join(errs...)
}
