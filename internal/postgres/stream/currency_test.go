package stream

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// A keeper that read the catalog earlier serves the table under the same fingerprint, and its nodes may follow this stream.
func TestATableThatIsRefusedForItsCurrencyIsStreamedAllTheSame(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fare money)")
	before := shard.Catalog()
	shard.Exec("CREATE ROLE abroad; ALTER ROLE abroad SET lc_monetary = 'POSIX'")
	r := follow(t, shard, shard.Primary())
	if after := r.Catalog(); before.Tables[0].Problem != "" || after.Tables[0].Problem == "" || after.Fingerprint != before.Fingerprint {
		t.Fatalf("the catalog went from %+v to %+v", before, after)
	}
	r.expect("INSERT INTO trips VALUES (1, 2)", `put trips:1 {"id":1,"fare":"$2.00"}`)
}
