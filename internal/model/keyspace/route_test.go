package keyspace_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
)

func bucketOf(t *testing.T, routing keyspace.Routing, kind keyspace.KeyType, value string) int {
	t.Helper()
	if err := routing.Fits(kind); err != nil {
		t.Fatal(err)
	}
	table := keyspace.Table{Name: "t", Key: []keyspace.KeyType{keyspace.Text, kind}, RouteColumn: 1, Routing: routing}
	_, bucket, err := table.Format([]string{"other", value})
	if err != nil {
		t.Fatal(err)
	}
	return int(bucket)
}

func hash(function string, buckets int) keyspace.Routing {
	return keyspace.Routing{By: keyspace.Hash, Function: function, Buckets: buckets}
}

func ranges(bounds ...string) keyspace.Routing {
	return keyspace.Routing{By: keyspace.Range, Buckets: len(bounds) + 1, Bounds: bounds}
}

func TestValuesLandInTheDocumentedBuckets(t *testing.T) {
	modulo := keyspace.Routing{By: keyspace.Modulo, Buckets: 10}
	absolute := keyspace.Routing{By: keyspace.Modulo, Buckets: 10, Function: "abs"}
	for _, c := range []struct {
		routing keyspace.Routing
		kind    keyspace.KeyType
		value   string
		want    int
	}{
		{modulo, keyspace.Int64, "42", 2},
		{modulo, keyspace.Int64, "-1", 9},
		{modulo, keyspace.Int64, "-10", 0},
		{absolute, keyspace.Int64, "-9223372036854775808", 8},
		{ranges("9", "100"), keyspace.Int32, "-5", 0},
		{ranges("9", "100"), keyspace.Int32, "9", 1},
		{ranges("9", "100"), keyspace.Int32, "99", 1},
		{ranges("9", "100000"), keyspace.Int16, "32767", 1},
		{ranges("9", "100"), keyspace.Int32, "100", 2},
		{ranges("a", "n"), keyspace.Text, "Z", 0},
		{ranges("a", "n"), keyspace.Text, "n:", 2},
		// The hashes are the functions' published check values.
		{hash("crc32", 1009), keyspace.Int64, "123456789", 0xCBF43926 % 1009},
		{hash("fnv1a", 1009), keyspace.Text, "foobar", 0xBF9CF968 % 1009},
		{hash("fnv1a64", 1009), keyspace.Text, "foobar", 0x85944171F73967E8 % 1009},
		{hash("murmur3", 1009), keyspace.Text, "hello", 0x248BFA47 % 1009},
		{hash("xxhash64", 1009), keyspace.Text, "", 0xEF46DB3751D8E999 % 1009},
	} {
		if got := bucketOf(t, c.routing, c.kind, c.value); got != c.want {
			t.Errorf("%v of %q: got bucket %d, want %d", c.routing, c.value, got, c.want)
		}
	}
}

func TestUnusableRoutingIsRefused(t *testing.T) {
	for _, c := range []struct {
		routing keyspace.Routing
		kind    keyspace.KeyType
		want    string
	}{
		{keyspace.Routing{By: keyspace.Modulo}, keyspace.Int64, "from 1 to 65536"},
		{keyspace.Routing{By: "list", Buckets: 1}, keyspace.Int64, "use modulo, range or hash"},
		{keyspace.Routing{By: keyspace.Modulo, Buckets: 2}, keyspace.UUID, "needs an integer"},
		{keyspace.Routing{By: keyspace.Range, Buckets: 3, Bounds: []string{"1"}}, keyspace.Int64, "make 2 buckets"},
		{hash("md4", 4), keyspace.Text, "one of crc32"},
		{ranges("2", "1"), keyspace.Int64, "must ascend"},
		{ranges("9", "10"), keyspace.Text, "must ascend"},
		{ranges("10", "9"), keyspace.Int64, "must ascend"},
		{ranges("m"), keyspace.UUID, "not a UUID"},
	} {
		if err := c.routing.Fits(c.kind); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v on %s: got %v, want %q", c.routing, c.kind, err, c.want)
		}
	}
}

func TestThePostgresHashSelectsTheServersPartition(t *testing.T) {
	const partitions = 13
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	conn := pgtest.Connect(t, primary.DSN)
	for kind, value := range map[keyspace.KeyType]string{
		keyspace.Int16: "(n - 100) * 300",
		keyspace.Int32: "hashint4(n)",
		keyspace.Int64: "hashint4extended(n, 1) >> n % 64",
		keyspace.Text:  "left(repeat(md5(n::text) || 'é', 7), n)",
		keyspace.UUID:  "md5(n::text)",
	} {
		pgtest.Exec(t, primary, fmt.Sprintf(`
			DROP TABLE IF EXISTS t;
			CREATE TABLE t (k %[1]s) PARTITION BY HASH (k);
			DO $$ BEGIN FOR i IN 0..%[2]d - 1 LOOP
				EXECUTE format('CREATE TABLE %%I PARTITION OF t FOR VALUES WITH (MODULUS %[2]d, REMAINDER %%s)', i, i);
			END LOOP; END $$;
			INSERT INTO t SELECT (%[3]s)::%[1]s FROM generate_series(0, 200) n`, kind, partitions, value))
		rows, _ := conn.Query(t.Context(), "SELECT k::text, relname::text::int FROM t JOIN pg_class c ON c.oid = t.tableoid")
		var (
			key  string
			want int
		)
		tag, err := pgx.ForEachRow(rows, []any{&key, &want}, func() error {
			if got := bucketOf(t, hash("postgres", partitions), kind, key); got != want {
				return fmt.Errorf("%q is in partition %d, but bucket %d", key, want, got)
			}
			return nil
		})
		if err != nil || tag.RowsAffected() != 201 {
			t.Errorf("%s: %d rows, %v", kind, tag.RowsAffected(), err)
		}
	}
}

func TestAListOfBucketsPrintsAsRuns(t *testing.T) {
	for want, buckets := range map[string]keyspace.Buckets{
		"none":                     nil,
		"3,7":                      {3, 7},
		"0-2,4-12/4,13":            {0, 1, 2, 4, 8, 12, 13},
		"1,2,4,8,16,32 and 2 more": {1, 2, 4, 8, 16, 32, 64, 128},
	} {
		if got := buckets.String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
