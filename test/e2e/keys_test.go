package e2e

import (
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

func TestEveryTypeOfKeyIsFilledStreamedAndNamedInTokens(t *testing.T) {
	t.Parallel()
	at := time.Date(2024, 2, 29, 0, 30, 0, 250_000_000, time.FixedZone("Berlin", 3600))
	type keyed struct {
		table, sql string
		value      any
	}
	keys := []keyed{
		{"days", "'2024-02-29'::date", freshet.Date(at)},
		{"ancient", "'0044-03-15 12:00Z BC'::timestamptz", time.Date(-43, 3, 15, 12, 0, 0, 0, time.UTC)},
		{"local", "'2024-02-29 00:30:00.25'::timestamp", freshet.Timestamp(at)},
		{"zoned", "'2024-02-28 23:30:00.25Z'::timestamptz", at},
		{"blobs", `'\x00ff'::bytea`, []byte{0, 255}},
		{"moods", "'a:b'::private.mood", "a:b"},
	}
	schema, tables := "CREATE SCHEMA private; CREATE TYPE private.mood AS ENUM ('a:b');", []string{}
	for _, k := range keys {
		_, kind, _ := strings.Cut(k.sql, "::")
		schema += fmt.Sprintf(`CREATE TABLE %[1]s (id int, at %[2]s, rev int, PRIMARY KEY (id, at)) PARTITION BY LIST (at);
			CREATE TABLE %[1]s_1 PARTITION OF %[1]s FOR VALUES IN (%[3]s); INSERT INTO %[1]s VALUES (1, %[3]s, 0);`, k.table, kind, k.sql)
		tables = append(tables, fmt.Sprintf("{name: %s, columns: [rev]}", k.table))
	}
	c := deploy(t, quorum.with(schema, strings.Join(tables, ", ")))
	s := c.shards[0]
	for _, k := range keys {
		key, other := freshet.Key(k.table, 1, k.value), freshet.Key(k.table, 2, k.value)
		c.follows(key, `{"rev":0}`)
		c.warm(key, other)
		session := c.client.NewSession()
		s.write(session, "SET LOCAL TimeZone = 'Asia/Tokyo'; UPDATE "+k.table+" SET id = 2, rev = 1", key, other)
		if parts, err := token.Parse(nil, []byte(session.Token())); err != nil || len(parts) != 2 {
			t.Errorf("the token of %s and %s is %q (%v)", key, other, session.Token(), err)
		}
		c.reads(session.Get, key, absent)
		c.reads(session.Get, other, `{"rev":1}`)
	}
	c.rejects("zoned:2:2024-02-29 00:30:00.250+01", `must be spelled "zoned:2:2024-02-28T23%3A30%3A00.25Z"`)
	c.follows("moods:2:unheard", absent)
}

func TestAWriteThatStraddlesTheRenameOfAKeysLabelIsNotMissed(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(`CREATE TYPE state AS ENUM ('paid'); CREATE TABLE totals (state state PRIMARY KEY, rev int);
			INSERT INTO totals VALUES ('paid', 0)`, "{name: totals, columns: [rev]}"))
		s := c.shards[0]
		c.warm("totals:paid", "totals:settled")
		writer := pgtest.Connect(t, s.Primary().DSN)
		_, err := writer.Exec(t.Context(), "BEGIN; UPDATE totals SET rev = 1")
		check(t, err)
		s.exec("ALTER TYPE state RENAME VALUE 'paid' TO 'settled'")
		c.follows("totals:paid", absent)
		c.follows("totals:settled", `{"rev":0}`)
		_, err = writer.Exec(t.Context(), "COMMIT")
		check(t, err)
		time.Sleep(bound)
		c.reads(c.client.Get, "totals:settled", `{"rev":1}`)
		c.warm("totals:settled")
	})
}

func TestEachTableHasItsOwnRouting(t *testing.T) {
	t.Parallel()
	const riders = "{name: riders, columns: [rev], routing: {by: hash, function: crc32}}"
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo, buckets: 4}"}.with(
		tripsSchema+"CREATE TABLE riders (id uuid PRIMARY KEY, rev int)", "trips, "+riders))
	session := c.client.NewSession()
	for rev := range 8 {
		id := fmt.Sprintf("%08d-0000-0000-0000-000000000000", rev)
		c.warm("riders:" + id)
		c.shards[crc32.ChecksumIEEE([]byte(id))%2].write(session, fmt.Sprintf("INSERT INTO riders VALUES ('%s', %d)", id, rev), "riders:"+id)
		c.reads(session.Get, "riders:"+id, fmt.Sprintf(`{"rev":%d}`, rev))
		c.shards[rev%2].setRev(rev, 1)
		c.follows(tripKey(rev), tripRow(rev, 1))
	}

	// Another routing is taken neither by a reload, nor after a restart unless the shards agree.
	c.tables = "trips, " + strings.Replace(riders, "crc32", "fnv1a", 1)
	c.configure(c.nodes[0])
	c.prints("the routing of table riders cannot change", c.nodes[0], "reload")
	c.nodes[0].Kill()
	c.launch()
	c.rejects("riders:00000000-0000-0000-0000-000000000000", "another routing")
	c.follows("trips:1", tripRow(1, 1))
}

func TestATableThatIsSwappedInIsServedWithNoFurtherStep(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with("CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; "+tripsSchema, ""))
		c.migrate(
			migration{`SET ROLE app; CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next VALUES (1, 9);
				ALTER TABLE trips RENAME TO old; ALTER TABLE next RENAME TO trips`, "trips:1", tripRow(1, 9)},
			migration{"UPDATE trips SET rev = 10", "trips:1", tripRow(1, 10)},
		)
	})
}
