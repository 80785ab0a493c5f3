package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// migrateAsynchronously commits DDL that nothing flushes for seconds, if the WAL writer has a long delay.
// The commit before it wakes the WAL writer, which then sleeps.
func (s *shard) migrateAsynchronously(ddl string) {
	s.t.Helper()
	migrator := pgtest.Connect(s.t, s.Primary().DSN).PgConn()
	for _, sql := range []string{"SET synchronous_commit = off", "INSERT INTO migrations VALUES (1)", "SELECT pg_sleep(0.1)", ddl} {
		check(s.t, migrator.Exec(s.t.Context(), sql).Close())
	}
}

func TestAColumnThatAReadHasShownOutlivesACrash(t *testing.T) {
	t.Parallel()
	l := solo.with(tripsSchema+"CREATE TABLE migrations (n int)", "")
	l.store.Settings = map[string]string{"wal_writer_delay": "10s"}
	c := deploy(t, l)
	s := c.shards[0]
	c.warm("trips:1")
	s.migrateAsynchronously("ALTER TABLE trips ADD fare int DEFAULT 1")
	var row string
	eventually(t, func() error {
		read, err := c.client.Get(t.Context(), "trips:1")
		row = string(read)
		return complain(strings.Contains(row, "fare"), "the row is %s: %v", row, err)
	})
	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	s.exec("ALTER TABLE trips ADD IF NOT EXISTS fare int DEFAULT 2")
	if stored := pgtest.Value[string](t, s.Primary(), "SELECT to_json(t)::text FROM trips t WHERE id = 1"); stored != row {
		t.Errorf("a read gave %s, and the store now has %s", row, stored)
	}
	c.allRead("trips", func(id int) string { return fmt.Sprintf(`{"id":%d,"rev":0,"fare":1}`, id) })
}
