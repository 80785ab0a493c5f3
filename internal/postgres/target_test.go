package postgres_test

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

func TestNeitherTheURLNorTheEnvironmentChangesHowValuesPrint(t *testing.T) {
	shard := shardtest.Start(t, pgtest.Options{})
	t.Setenv("PGTZ", "Europe/Berlin")
	t.Setenv("PGOPTIONS", "-c extra_float_digits=-5")
	shard.Spec.Shards[0].Members[0].URL += "&datestyle=German&INTERVALSTYLE=sql_standard"
	for i := range 20 { // rival settings would be sent in any order
		conn, err := shard.Target(shard.Primary()).Connect(t.Context(), postgres.ConnOptions{Replication: i%2 == 0})
		shardtest.Must(t, err)
		rows, err := postgres.Query(t.Context(), conn, "SELECT timestamptz '2024-02-03 10:00Z', interval '1 day', 1 / 3::float8")
		postgres.Close(conn)
		shardtest.Must(t, err)
		if want := []string{"2024-02-03 10:00:00+00", "P1D", "0.3333333333333333"}; !slices.Equal(rows[0], want) {
			t.Fatalf("got %q, want %q", rows[0], want)
		}
	}
}
