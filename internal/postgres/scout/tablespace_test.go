package scout

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// Moving a database renames every file in the log, and touches no table's row in the catalog.
func TestAScoutFindsAWriteFromBeforeItsDatabaseMoved(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"allow_in_place_tablespaces": "on", "wal_keep_size": "128MB"}})
	shard.Exec("CREATE TABLESPACE fast LOCATION ''")
	before := shard.NextRecord()
	shard.Exec("INSERT INTO trips VALUES (1)")

	outside := pgtest.Connect(t, shard.Primary().DSN).Config()
	outside.Database = "template1"
	conn, err := pgx.ConnectConfig(t.Context(), outside)
	shardtest.Must(t, err)
	defer conn.Close(t.Context())
	for _, sql := range []string{
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres'",
		"ALTER DATABASE postgres SET TABLESPACE fast",
	} {
		_, err = conn.Exec(t.Context(), sql)
		shardtest.Must(t, err)
	}

	end := shard.Flushed()
	scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
	if scout.reach(end); scout.found() != "keys" {
		t.Errorf("the scout found %s", scout.found())
	}
}
