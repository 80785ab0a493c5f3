package survey_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/survey"
)

// Each row has a bucket to itself, so the buckets that are found show that no stretch skips or repeats a row.
func TestStretchesCoverEveryKeyOnce(t *testing.T) {
	const keys, rows = 100, 1000
	primary := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"timezone": "Asia/Kathmandu", "datestyle": "German"}}).Primary()
	pgtest.Exec(t, primary, "CREATE TYPE mood AS ENUM ('z', 'a'); CREATE DOMAIN tag AS varchar(40)")
	spec := config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1 << 14},
		Shards:  []config.Shard{{Members: []config.Member{{Name: "m", URL: primary.TierURL}}}},
	}
	for i, first := range []struct{ kind, value, partitioned string }{
		{"smallint", "-(n % 3)", ""},
		{"tag", `(ARRAY['', 'a''\', 'É:'])[n % 3 + 1]`, ""},
		{"uuid", "md5((n % 3)::text)::uuid", ""},
		{"bytea", "int4send(n % 3)", ""},
		{"mood", "(enum_range(NULL::mood))[n % 2 + 1]", ""},
		{"timestamptz", "now() + n % 3 * interval '1 us'", ""},
		{"date", "current_date + n % 3", "PARTITION BY HASH (id); CREATE TABLE p0 PARTITION OF t6 FOR VALUES WITH (MODULUS 2, REMAINDER 0);" +
			"CREATE TABLE p1 PARTITION OF t6 FOR VALUES WITH (MODULUS 2, REMAINDER 1)"},
	} {
		name := fmt.Sprint("t", i)
		pgtest.Exec(t, primary, fmt.Sprintf(`CREATE TABLE %s (id integer, "A b" %s, secret text, PRIMARY KEY ("A b", id)) %s;
			INSERT INTO %[1]s SELECT n, %[4]s FROM generate_series(1, %[5]d) n`, name, first.kind, first.partitioned, first.value, rows))
		spec.Tables = append(spec.Tables, config.Table{Name: name, Relation: name, RouteBy: "id", Columns: []string{"id"}})
	}
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	schema, err := catalog.Load(t.Context(), pgtest.Connect(t, primary.TierURL).PgConn(), spec)
	shardtest.Must(t, err)
	conn, err := survey.Connect(t.Context(), postgres.Target{Spec: spec})
	shardtest.Must(t, err)
	defer postgres.Close(conn)

	for _, table := range schema.Tables {
		scan := origin.Scan{Table: &table, Ownership: &origin.Ownership{Claims: []origin.Claim{{Bucket: 1, Owned: true}, {Bucket: 2}}}, Keys: keys}
		if _, err := survey.Read(t.Context(), conn, &scan); !errors.Is(err, survey.ErrVoid) {
			t.Errorf("%s: with void permits: %v", table.Name, err)
		}
		scan.Void = origin.ServerTime(time.Now().Add(time.Hour).UnixMicro())
		found, count := map[keyspace.Bucket]bool{}, 0
		for more := true; more; more = scan.After != nil {
			stretch, err := survey.Read(t.Context(), conn, &scan)
			shardtest.Must(t, err)
			maps.Copy(found, stretch.Buckets)
			scan.After, count = stretch.Last, count+len(stretch.Buckets)
		}
		if _, owned := found[1]; len(found) != rows-1 || count != rows-1 || owned || found[2] || !found[3] {
			t.Errorf("%s: %d buckets were found %d times; owned: %t, released: %t, never had: %t", table.Name, len(found), count, owned, found[2], found[3])
		}
	}
}
