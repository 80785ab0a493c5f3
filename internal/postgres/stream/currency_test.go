package stream

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// A keeper whose session has another currency serves the table under the same fingerprint, and its nodes may follow this stream.
func TestATableThatIsRefusedForItsCurrencyIsStreamedAllTheSame(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fare money)")
	shard.Exec("CREATE ROLE abroad; ALTER ROLE abroad SET lc_monetary = 'POSIX'")
	conn, err := shard.Target(shard.Primary()).Connect(t.Context(), postgres.ConnOptions{Settings: map[string]string{"lc_monetary": "POSIX"}})
	shardtest.Must(t, err)
	defer postgres.Close(conn)
	theirs, err := catalog.Load(t.Context(), conn, shard.Spec)
	shardtest.Must(t, err)
	r := follow(t, shard, shard.Primary())
	if ours := r.Catalog(); theirs.Tables[0].Problem != "" || ours.Tables[0].Problem == "" || ours.Fingerprint != theirs.Fingerprint {
		t.Fatalf("the catalogs are %+v and %+v", theirs, ours)
	}
	r.expect("INSERT INTO trips VALUES (1, 2)", `put trips:1 {"id":1,"fare":"$2.00"}`)
}
