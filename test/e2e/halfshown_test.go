package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// A primary decodes under DDL from its commit record on, and may show it to queries much later. Here the
// DDL's backend stalls in between. A wait for a standby that is not there brings it to that point.
func TestAWriteBehindDDLThatIsLoggedButNotShownIsNotMissed(t *testing.T) {
	const rename = "ALTER TYPE %[1]s RENAME VALUE 'a' TO 'x'; ALTER TYPE %[1]s RENAME VALUE 'b' TO 'a'; ALTER TYPE %[1]s RENAME VALUE 'x' TO 'b'"
	variants(t, map[string]string{
		"unpublished":    "ALTER PUBLICATION freshet DROP TABLE trips",
		"only inserts":   "ALTER PUBLICATION freshet SET (publish = 'insert')",
		"key's labels":   fmt.Sprintf(rename, "kind"),
		"value's labels": fmt.Sprintf(rename, "state"),
		"detaching":      "ALTER TABLE trips DETACH PARTITION part CONCURRENTLY",
	}, func(t *testing.T, ddl string) {
		c := deploy(t, solo.with(`CREATE TYPE kind AS ENUM ('a', 'b'); CREATE TYPE state AS ENUM ('a', 'b');
			CREATE TABLE trips (id bigint, kind kind, state state, rev bigint, PRIMARY KEY (id, kind)) PARTITION BY RANGE (id);
			CREATE TABLE part PARTITION OF trips FOR VALUES FROM (0) TO (1000);
			INSERT INTO trips SELECT generate_series(1, 100), 'a', 'a', 0`, "trips"))
		s := c.shards[0]
		readAll := func(rev int) {
			for id := 1; id <= straddledRows; id++ {
				c.reads(c.client.Get, fmt.Sprintf("trips:%d:a", id), fmt.Sprintf(`{"id":%d,"kind":"a","state":"a","rev":%d}`, id, rev))
			}
		}
		s.set(s.Primary(), "synchronous_standby_names", "nobody")
		s.exec("CHECKPOINT") // the checkpointer is what turns waiting on
		migrator := pgtest.Connect(t, s.Primary().DSN).PgConn()
		backend := []int{int(migrator.PID())}
		migrator.Exec(t.Context(), ddl)
		s.await(s.Primary(), fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d)", backend[0]))
		signalAll(backend, syscall.SIGSTOP)
		defer signalAll(backend, syscall.SIGCONT)
		s.set(s.Primary(), "synchronous_standby_names", "")
		c.awaitFresh()
		c.warm("trips:1:a")
		readAll(0)
		s.exec("UPDATE trips SET rev = 1")
		time.Sleep(bound)
		readAll(1)
		c.requireNoneMended()
	})
}
