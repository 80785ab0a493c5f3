package stream

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/changes"
)

func TestEveryKindOfWriteNamesItsKeys(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, streamsEarly)
	shard.Exec("INSERT INTO trips VALUES (7, 'before the stream')")
	r := follow(t, shard, shard.Primary())

	xid := pgtest.Value[int64](t, shard.Primary(), "INSERT INTO trips VALUES (42, 'a') RETURNING txid_current()")
	if commits := r.take(); len(commits) != 1 || commits[0].XID != origin.XID(xid) ||
		commits[0].Changes[0].Bucket != 2 || commits[0].Changes[0].Slot != keyspace.SlotOf([]byte("trips:42")) {
		t.Errorf("transaction %d came as %+v", xid, commits)
	}
	r.expect("UPDATE trips SET body = '' WHERE id = 42", `put trips:42 {"id":42,"body":""}`)
	r.expect("UPDATE trips SET id = -1, body = NULL WHERE id = 42", "delete trips:42", `put trips:-1 {"id":-1,"body":null}`)
	r.expect("DELETE FROM trips WHERE id = -1", "delete trips:-1")
	r.expect("BEGIN; INSERT INTO trips VALUES (1); ROLLBACK")
	r.expect("UPDATE freshet.ownership SET owned = false, epoch = epoch + 1 WHERE bucket = 1")
	r.expect("BEGIN; INSERT INTO trips VALUES (2); PREPARE TRANSACTION 'kept'")
	r.expect("BEGIN; INSERT INTO trips VALUES (3); PREPARE TRANSACTION 'dropped'")
	r.expect("ROLLBACK PREPARED 'dropped'")
	r.expect("COMMIT PREPARED 'kept'", `put trips:2 {"id":2,"body":null}`)
	r.expect("TRUNCATE trips; INSERT INTO trips VALUES (1)", "table trips")
}

func TestCommitsComeInCommitOrderNotWriteOrder(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	r := follow(t, shard, shard.Primary())
	early := begin(t, shard, "INSERT INTO trips VALUES (1)")
	r.expect("INSERT INTO trips VALUES (2)", `put trips:2 {"id":2,"body":null}`)
	exec(t, early, "COMMIT")
	r.expect("SELECT", `put trips:1 {"id":1,"body":null}`)
}

func TestARowThatTheStreamDoesNotCarryWholeIsInvalidated(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "small", Relation: "trips", Columns: []string{"n"}})
	shard.SetUp("CREATE TABLE trips (id bigint PRIMARY KEY, n int, body text STORAGE EXTERNAL)")
	r := follow(t, shard, shard.Primary())
	body := strings.Repeat("x", 100_000)

	r.expect("INSERT INTO trips VALUES (1, 1, repeat('x', 100000))", `put trips:1 {"id":1,"n":1,"body":"`+body+`"}`, `put small:1 {"n":1}`)
	r.expect("UPDATE trips SET n = 2", `invalidate trips:1 {"id":1,"n":2}`, `put small:1 {"n":2}`)
	r.expect("UPDATE trips SET id = 2", "delete trips:1", "invalidate trips:2", "delete small:1", `put small:2 {"n":2}`)
	r.expect("ALTER TABLE trips REPLICA IDENTITY FULL")
	r.expect("UPDATE trips SET n = 3", `put trips:2 {"id":2,"n":3,"body":"`+body+`"}`, `put small:2 {"n":3}`)
	r.expect("ALTER TABLE trips REPLICA IDENTITY DEFAULT")
	for _, size := range []int{origin.MaxRowBytes, 3 * maxMessageBytes} {
		r.expect(fmt.Sprintf("UPDATE trips SET body = repeat('x', %d)", size), "invalidate trips:2", `put small:2 {"n":3}`)
	}
	r.expect("DELETE FROM trips", "delete trips:2", "delete small:2")
}

func TestKeysOutOfLineOrTooLongOrPastTheCut(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Tables[0].Columns = []string{"n"}
	// Plain padding leaves PostgreSQL only the key to move out of line.
	shard.SetUp("CREATE TABLE trips (blob text, id text STORAGE EXTERNAL PRIMARY KEY, n int, padding text STORAGE PLAIN)")
	r := follow(t, shard, shard.Primary())
	key := "trips:" + strings.Repeat("k", 900)

	r.expect("INSERT INTO trips VALUES (NULL, repeat('k', 900), 1, repeat('p', 3000))", "put "+key+` {"n":1}`)
	if !pgtest.Value[bool](t, shard.Primary(), "SELECT pg_relation_size(reltoastrelid) > 0 FROM pg_class WHERE relname = 'trips'") {
		t.Fatal("the key is not out of line")
	}
	r.expect("UPDATE trips SET n = 2", "put "+key+` {"n":2}`)
	r.expect("UPDATE trips SET id = repeat('k', 1100)", "delete "+key)
	r.expect("UPDATE trips SET n = 3")
	r.expect("UPDATE trips SET id = 'k'", `put trips:k {"n":3}`)
	r.expect(fmt.Sprintf("UPDATE trips SET blob = repeat('x', %d)", maxMessageBytes), `put trips:k {"n":3}`)
}

func TestAMembersOwnSettingsDoNotChangeRows(t *testing.T) {
	t.Parallel()
	var rows [][]string
	for _, settings := range []map[string]string{nil, {
		"timezone": "Asia/Kathmandu", "datestyle": "German", "intervalstyle": "sql_standard",
		"extra_float_digits": "-5", "bytea_output": "escape",
	}} {
		shard := shardtest.Start(t, pgtest.Options{Settings: settings})
		shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, at timestamptz, day date, span interval, f float8, b bytea)")
		r := follow(t, shard, shard.Primary())
		shard.Exec(`INSERT INTO trips VALUES (1, '2026-03-04 05:06:07+00', '2026-03-04', '1 day 2 hours', pi(), '\x00ff41')`)
		rows = append(rows, describe(r.take()))
	}
	if !slices.Equal(rows[0], rows[1]) || !strings.Contains(rows[0][0], "3.141592653589793") {
		t.Errorf("%s\n%s", rows[0], rows[1])
	}
}

func TestALargeTransactionKeepsRowsThenKeysThenAFilter(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, streamsEarly)
	r := follow(t, shard, shard.Primary())

	shard.Exec("INSERT INTO trips SELECT i, repeat('x', 1000) FROM generate_series(1, 6000) i")
	list, kept := r.take()[0].Changes, 0
	for _, change := range list {
		kept += len(change.Row)
	}
	if len(list) != 6000 || list[0].Op != origin.Put || list[5999].Op != origin.Invalidate || kept > changes.MaxRowBytes {
		t.Errorf("%d changes with %d bytes of rows", len(list), kept)
	}

	bulk := begin(t, shard, fmt.Sprintf("INSERT INTO trips SELECT -i FROM generate_series(0, %d) i", changes.MaxKeys))
	r.expect("UPDATE trips SET body = 'meanwhile' WHERE id = 1", `put trips:1 {"id":1,"body":"meanwhile"}`)
	exec(t, bulk, "COMMIT")
	commit := r.take()[0]
	for id := -changes.MaxKeys; id <= 0; id++ {
		if commit.Filter == nil || len(commit.Tables) > 0 || !commit.Filter.Has(origin.HashKey(fmt.Append(nil, "trips:", id))) {
			t.Fatalf("key %d is not in a filter", id)
		}
	}

	// A long message in a segment has one more field.
	shard.Exec(fmt.Sprintf("INSERT INTO trips SELECT generate_series(10001, 12000); UPDATE trips SET body = repeat('x', %d) WHERE id = 1", maxMessageBytes))
	if lines := describe(r.take()); len(lines) != 2001 || lines[2000] != "invalidate trips:1" {
		t.Errorf("got %d changes, ending with %.100s", len(lines), lines[len(lines)-1])
	}
}

// Three sessions write their own ranges of keys, in large and small transactions that nest
// savepoints, roll parts back, abort, and commit in one phase or two.
func TestReplayingInterleavedTransactionsGivesTheTable(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, streamsEarly)
	r := follow(t, shard, shard.Primary())
	random := rand.New(rand.NewPCG(1, 2))
	conns := []*pgx.Conn{begin(t, shard, ""), begin(t, shard, ""), begin(t, shard, "")}
	depths := make([]int, len(conns))
	mirror := map[string]string{}

	for step := range 600 {
		i := random.IntN(len(conns))
		low := i*10_000 + random.IntN(1000)
		span := fmt.Sprintf("%d, %d", low, low+[]int{0, 3, 700}[random.IntN(3)])
		switch choice := random.IntN(20); {
		case choice < 8:
			exec(t, conns[i], fmt.Sprintf("INSERT INTO trips SELECT generate_series(%s), '%d' ON CONFLICT (id) DO UPDATE SET body = excluded.body", span, step))
		case choice < 10:
			exec(t, conns[i], "DELETE FROM trips WHERE id IN (SELECT generate_series("+span+"))")
		case choice < 14 || depths[i] == 0 && choice < 18:
			exec(t, conns[i], fmt.Sprintf("SAVEPOINT s%d", depths[i]))
			depths[i]++
		case choice < 18:
			depths[i] = random.IntN(depths[i])
			exec(t, conns[i], fmt.Sprintf("%s s%d", []string{"ROLLBACK TO", "RELEASE"}[choice%2], depths[i]))
		default:
			for _, sql := range [][]string{{"COMMIT"}, {"ROLLBACK"}, {"PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"}}[random.IntN(3)] {
				exec(t, conns[i], sql)
			}
			exec(t, conns[i], "BEGIN")
			depths[i] = 0
			shardtest.Must(t, ForceRecord(t.Context(), shard.Target(shard.Primary())))
			table := pgtest.Value[map[string]string](t, shard.Primary(), "SELECT coalesce(json_object_agg('trips:' || id, body), '{}') FROM trips")
			replay(t, mirror, r.take(), table)
			if !maps.Equal(mirror, table) {
				t.Fatalf("step %d: the stream gives %d rows, which differ from the table's %d", step, len(mirror), len(table))
			}
		}
	}
	shardtest.AwaitSQL(t, shard.Primary(), "SELECT sum(stream_txns) > 10 FROM pg_stat_replication_slots")
}

// replay applies commits as a node does, and fills what they invalidate from the table.
func replay(t *testing.T, bodies map[string]string, commits []origin.Commit, table map[string]string) {
	for _, commit := range commits {
		for _, change := range commit.Changes {
			delete(bodies, change.Key)
			if body, found := table[change.Key]; found && change.Op == origin.Invalidate {
				bodies[change.Key] = body
			} else if change.Op == origin.Put {
				var row struct{ Body string }
				shardtest.Must(t, json.Unmarshal(change.Row, &row))
				bodies[change.Key] = row.Body
			}
		}
	}
}
