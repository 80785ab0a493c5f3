package scout

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// A scout's session has another lc_monetary than the probe's, by which the table is served.
func TestAScoutFindsWritesToATableWithMoneyInAnyCurrency(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fare money); ALTER DATABASE postgres SET lc_monetary = 'POSIX'")
	before := shard.NextRecord()
	shard.Exec("INSERT INTO trips VALUES (1)")
	end := shard.Flushed()
	scout := ask(t, shard.Target(shard.Primary()), origin.ScoutRequest{Restart: origin.Restart{From: before, After: before}})
	if scout.reach(end); scout.found() != "keys" {
		t.Errorf("the scout found %s", scout.found())
	}
}
