package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

func TestAFillThatIsNeverReadOverAUnixSocketGivesUpItsLock(t *testing.T) {
	t.Parallel()
	f := start(t, 0, "CREATE TABLE t (id bigint PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', 900000))")
	lease := f.lease(f.Primary(), "t:1")
	lease.Member = bySocket(t, f.Primary())
	thaw, ended := make(chan struct{}), make(chan error, 1)
	go onLoop(t)(func(task postgres.Task) { ended <- fill.Frozen(t.Context(), task, lease, func() { <-thaw }) })
	defer func() {
		close(thaw)
		shardtest.Must(t, <-ended)
	}()
	shardtest.AwaitSQL(t, f.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'frozen' AND wait_event = 'ClientWrite')")
	f.exec("SET lock_timeout = '10s'; ALTER TABLE t ADD fare int")
}
