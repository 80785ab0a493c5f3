package setup_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// The shards and the nodes each have their own code for spelling and routing, and must agree.
func TestSQLSpellsAndRoutesAsTheNodesDo(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(1), 0).DSN)
	_, err := conn.Exec(t.Context(), "SET TimeZone = 'UTC'")
	shardtest.Must(t, err)
	const (
		series   = " FROM generate_series(-70, 70) n"
		extremes = " UNION ALL VALUES ('infinity'::%[1]s), ('-infinity'), ('4714-11-24 BC'), ('0001-12-31 BC'), ('0001-01-01'), ('%[2]s')"
		instants = "SELECT '2024-02-29'::%[1]s + n * interval '1000 days 1.001 s'" + series + extremes
		lastTime = "294276-12-31 23:59:59.999999"
	)
	for _, c := range []struct {
		kind   keyspace.KeyType
		name   string
		values string
		bounds []string
	}{
		{keyspace.Int64, "integer", "SELECT n::bigint * n * n * n * n * n * n" + series + " UNION ALL VALUES (9223372036854775807), (-9223372036854775808)", []string{"-1", "128", "1000"}},
		{keyspace.Text, "text", "SELECT left(repeat(md5(n::text) || 'é:Z', 3), n + 70)" + series, []string{"4", "B", "a"}},
		{keyspace.Enum, "enum", "SELECT md5(n::text)" + series, nil},
		{keyspace.UUID, "uuid", "SELECT md5(n::text)::uuid" + series, []string{"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
		{keyspace.Bytes, "bytea", "SELECT substr(sha512(n::text::bytea), 1, abs(n))" + series, []string{"10", "a0ff"}},
		{keyspace.Date, "date", fmt.Sprintf("SELECT '2024-02-29'::date + n * 1000"+series+extremes, "date", "5874897-12-31"), []string{"2024-02-29", "10000-01-01"}},
		{keyspace.Timestamp, "timestamp", fmt.Sprintf(instants, "timestamp", lastTime), []string{"1999-01-01T00:00:00", "2024-02-29T00:00:00.5"}},
		{keyspace.TimestampTZ, "timestamptz", fmt.Sprintf(instants, "timestamptz", lastTime), []string{"2024-02-29T00:00:00Z", "2024-02-29T00:00:00.5Z"}},
	} {
		routings := []keyspace.Routing{
			{By: keyspace.Modulo, Buckets: 400}, {By: keyspace.Modulo, Buckets: 400, Function: "abs"},
			{By: keyspace.Range, Buckets: len(c.bounds) + 1, Bounds: c.bounds},
		}
		for _, function := range []string{"crc32", "fnv1a", "fnv1a64", "murmur3", "xxhash64", "postgres"} {
			routings = append(routings, keyspace.Routing{By: keyspace.Hash, Buckets: 65521, Function: function})
		}
		for _, r := range routings {
			table, fits, compared := keyspace.Table{Name: "t", Key: []keyspace.KeyType{c.kind}, Routing: r}, r.Fits(c.kind) == nil, 0
			run(t, conn, fmt.Sprintf("UPDATE freshet.shard SET buckets = %d", r.Buckets))
			bucketOf := func(value string) (sql string) {
				shardtest.Must(t, conn.QueryRow(t.Context(), `SELECT coalesce(freshet.bucket_sql(jsonb_populate_record(NULL::freshet.keys, jsonb_build_object(
					'method', $1::text, 'function', $2::text, 'bounds', $3::text[], 'kinds', ARRAY[$4::text], 'route', 1)), $5), 'NULL::integer')`,
					r.By, r.Function, r.Bounds, c.name, value).Scan(&sql))
				return sql
			}
			// The triggers go by the typed value, and tokens by the key's text.
			typed, keyed := bucketOf("v"), bucketOf("spelled")
			if c.name == "bytea" {
				keyed = bucketOf("decode(spelled, 'hex')")
			}
			rows, _ := conn.Query(t.Context(), `SELECT v::text, spelled, `+keyed+`, `+typed+`
				FROM (`+c.values+`) AS given(v), freshet.spell($1, CASE WHEN $1 = 'bytea' THEN substr(v::text, 3) ELSE v::text END) spelled`, c.name)
			var output, spelled string
			var got, tested *keyspace.Bucket
			_, err := pgx.ForEachRow(rows, []any{&output, &spelled, &got, &tested}, func() error {
				compared++
				if !reflect.DeepEqual(got, tested) {
					return fmt.Errorf("%q is not in the same bucket for a token and for %s", output, typed)
				}
				if !fits {
					if got != nil && r.Buckets > 1 {
						return fmt.Errorf("%q has bucket %d under a routing that does not fit", output, *got)
					}
					return nil
				}
				if key, want, err := table.Format([]string{output}); err != nil || key != "t:"+spelled || got == nil || *got != want {
					return fmt.Errorf("%q is %q in bucket %v, and for a node %q in bucket %d (%w)", output, spelled, got, key, want, err)
				}
				return nil
			})
			if err != nil || compared < 141 {
				t.Errorf("%s by %+v, after %d values: %v", c.name, r, compared, err)
			}
		}
	}
}
