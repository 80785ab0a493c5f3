package scout

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
)

var (
	seedFlag  = flag.Uint64("seed", 1, "the seed of the differential test")
	stepsFlag = flag.Int("steps", 1500, "how many statements the differential test runs")
)

// Every table has a column n, from which its key follows, and a body. What lies before a key has
// every size and alignment, and may be null, dropped, compressed or out of line.
const variedTables = `
CREATE TABLE plain (id bigint PRIMARY KEY, n int, body text);
CREATE TABLE late (flag bool DEFAULT true, gone float8 DEFAULT 1, body text, tiny int2, lost text DEFAULT 'x', n int,
  span interval DEFAULT '1 day', mac macaddr DEFAULT '1:2:3:4:5:6', list float8[], id int PRIMARY KEY);
INSERT INTO late (id, n) SELECT n, n FROM generate_series(-50, 50) n;
ALTER TABLE late DROP gone, DROP lost, ADD extra int DEFAULT 7;
CREATE TABLE named (body text, n int, id text PRIMARY KEY);
ALTER TABLE named REPLICA IDENTITY FULL;
CREATE TABLE paired (body text, u uuid, s int2, n int, v varchar(300), PRIMARY KEY (v, s, u));
ALTER TABLE paired REPLICA IDENTITY USING INDEX paired_pkey;
CREATE TABLE parted (id bigint PRIMARY KEY, n int, body text) PARTITION BY RANGE (id);
CREATE TABLE below PARTITION OF parted FOR VALUES FROM (MINVALUE) TO (0);
CREATE TABLE above (body text, n int, id bigint PRIMARY KEY) PARTITION BY HASH (id);
CREATE TABLE even PARTITION OF above FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE odd (n int, junk bool, id bigint PRIMARY KEY, body text);
ALTER TABLE odd DROP junk;
ALTER TABLE above ATTACH PARTITION odd FOR VALUES WITH (MODULUS 2, REMAINDER 1);
ALTER TABLE parted ATTACH PARTITION above FOR VALUES FROM (0) TO (MAXVALUE);
CREATE TYPE mood AS ENUM ('calm', 'a:b', '');
CREATE TABLE timed (body text, day date, n int, at timestamp, zoned timestamptz, sum bytea, mood mood, PRIMARY KEY (zoned, mood, day, sum, at));
CREATE TABLE uncached (id bigint PRIMARY KEY, n int, body text)`

// keyed gives a table's key columns, and their values for a number n.
var keyed = []struct{ table, columns, values string }{
	{"plain", "id", "n * 10000000000"},
	{"late", "id", "n"},
	{"named", "id", "repeat('é:', abs(n) % 100) || n"},
	{"paired", "v, s, u", "repeat('%:', abs(n) % 80), n % 100, md5(n::text)::uuid"},
	{"parted", "id", "n"},
	{"timed", "zoned, mood, day, sum, at", `'2000-01-01Z'::timestamptz + n * interval '1.25 s', (enum_range(NULL::mood))[1 + abs(n) % 3],
		'0001-01-01'::date + n, int4send(n), CASE n WHEN 0 THEN '-infinity' ELSE '2024-02-29'::timestamp + n * interval '1 day 1 us' END`},
	{"uncached", "id", "n"},
}

var bodies = []string{
	"NULL", "''", "'short'", "repeat('ab', 100)",
	"repeat('compressed', 900)",
	"(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 400) i)",
}

// compressionSQL picks one of the methods that the server was built with.
const compressionSQL = `SELECT set_config(name, enumvals[1 + %d %% cardinality(enumvals)], false) FROM pg_settings WHERE name = 'wal_compression'`

// writer is a session that runs random statements. Writers share no key, so none waits for another.
type writer struct {
	*rand.Rand
	t      *testing.T
	conn   *pgx.Conn
	number int
	// depth is one inside a transaction, and one more for each savepoint.
	depth int
	// fresh is the last n that a COPY used.
	fresh int
}

const writers = 3

func pick[T any](w *writer, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *writer) exec(sql string) {
	w.t.Helper()
	_, err := w.conn.Exec(w.t.Context(), sql)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == "23505" { // unique_violation
		if err = nil; w.depth > 0 {
			w.end("ROLLBACK")
		}
	}
	if err != nil {
		w.t.Fatalf("%s: %v", sql, err)
	}
}

func (w *writer) end(sql string) {
	w.depth = 0
	w.exec(sql)
}

func (w *writer) step() {
	k, body, low := pick(w, keyed...), pick(w, bodies...), writers*(w.IntN(80)-40)+w.number
	numbers := fmt.Sprintf("generate_series(%d, %d, %d)", low, low+writers*w.IntN(6), writers)
	where := " WHERE n IN (SELECT " + numbers + ")"
	insert := fmt.Sprintf("INSERT INTO %s (%s, n, body) SELECT %s, n, %s FROM %s n ON CONFLICT (%[2]s) DO ", k.table, k.columns, k.values, body, numbers)
	switch choice := w.IntN(100); {
	case choice < 15:
		w.exec(insert + "NOTHING")
	case choice < 30:
		w.exec(insert + "UPDATE SET body = excluded.body")
	case choice < 45:
		w.exec("UPDATE " + k.table + " SET " + pick(w, "n = n", "body = "+body) + where)
	case choice < 55:
		w.exec(fmt.Sprintf("UPDATE %s SET (%s, n) = (SELECT %s, n FROM (SELECT %d - n AS n) moved)%s", k.table, k.columns, k.values, 2*w.number+writers*w.IntN(9), where))
	case choice < 62:
		w.exec("DELETE FROM " + k.table + where)
	case choice < 66:
		w.copy()
	case choice < 69:
		w.exec(pick(w, fmt.Sprintf(compressionSQL, w.IntN(60)), "SELECT FROM "+k.table+where+" FOR UPDATE",
			"SELECT pg_logical_emit_message(true, 'test', repeat('m', 40000))"))
	case choice < 71:
		w.exec(pick(w, "CHECKPOINT", "SELECT pg_switch_wal()", "SELECT pg_log_standby_snapshot()"))
	default:
		w.control()
	}
}

func (w *writer) copy() {
	var rows strings.Builder
	for range w.IntN(400) {
		w.fresh += writers
		fmt.Fprintf(&rows, "%d\t%[1]d\t%s\n", w.fresh, strings.Repeat("c", w.IntN(40)))
	}
	_, err := w.conn.PgConn().CopyFrom(w.t.Context(), strings.NewReader(rows.String()),
		"COPY "+pick(w, "plain", "late", "named", "parted", "uncached")+" (id, n, body) FROM STDIN")
	shardtest.Must(w.t, err)
}

func (w *writer) control() {
	switch choice := w.IntN(10); {
	case w.depth == 0 && choice == 0:
		w.exec(pick(w, "VACUUM (TRUNCATE false) ", "ANALYZE ") + pick(w, keyed...).table)
	case w.depth == 0:
		w.exec("BEGIN")
		w.depth++
	case choice < 3:
		w.exec("SAVEPOINT s")
		w.depth++
	case choice < 6 && w.depth > 1:
		w.exec(pick(w, "RELEASE s", "ROLLBACK TO s; RELEASE s"))
		w.depth--
	case choice < 8:
		w.end(pick(w, "COMMIT", "COMMIT", "ROLLBACK"))
	default:
		// A dropped table gives the commit record all its optional parts.
		w.exec(pick(w, "SELECT", fmt.Sprintf("CREATE TABLE scratch%d (a text); DROP TABLE scratch%[1]d", w.number)))
		w.end("PREPARE TRANSACTION 'p'")
		w.exec(pick(w, "COMMIT", "COMMIT", "ROLLBACK") + " PREPARED 'p'")
	}
}

// Scouts that start at any moment, with transactions open, find exactly the stream's keys at
// exactly its positions.
func TestScoutsAgreeWithTheStream(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Async: true, Settings: map[string]string{
		"max_prepared_transactions": "2", "fsync": "off", "autovacuum": "off",
	}})
	shard.Spec.Routing = keyspace.Routing{By: keyspace.Hash, Function: "crc32", Buckets: 10}
	shard.Spec.Tables = []config.Table{{Name: "plain"}, {Name: "late"}, {Name: "named"}, {Name: "paired"}, {Name: "parted"},
		{Name: "timed"}, {Name: "alias", Relation: "plain"}}
	shard.SetUp(variedTables)
	logical := startStream(t, shard)

	random := rand.New(rand.NewPCG(*seedFlag, 0))
	var all []*writer
	for number := range writers {
		all = append(all, &writer{Rand: random, t: t, conn: pgtest.Connect(t, shard.Primary().DSN), number: number, fresh: 3000 + number})
	}
	var scouts []*reader
	for step := range *stepsFlag {
		if step%(*stepsFlag/5) == 0 {
			logical.reach(shard.Flushed()) // commits from before a scout starts would come as one
			scouts = append(scouts, startScout(t, shard, logical.position()))
		}
		all[random.IntN(writers)].step()
	}
	for _, w := range all {
		w.end("COMMIT")
	}
	shard.Exec("INSERT INTO plain VALUES (1)")
	end := shard.Flushed()
	logical.reach(end)

	for i, scout := range scouts {
		scout.reach(end)
		want, got, keys := logical.keys(scout.after), scout.keys(0), 0
		for at := range want {
			if keys += len(want[at]); !slices.Equal(got[at], want[at]) {
				t.Fatalf("scout %d, commit at %s:\n got %q\nwant %q", i, at, got[at], want[at])
			}
		}
		if len(got) != len(want) || len(want) < *stepsFlag/100 {
			t.Errorf("scout %d found %d commits, and the stream %d", i, len(got), len(want))
		}
		t.Logf("scout %d: %d commits, %d keys", i, len(want), keys)
	}
}
