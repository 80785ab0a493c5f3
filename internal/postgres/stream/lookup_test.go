package stream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/changes"
)

// describeEdit is for rows whose primary key ends in a number from 1 to 255.
func describeEdit(change origin.Change) string {
	rows, _ := list.AppendEdits(nil, change.Row)
	id := rows[0].ID[len(rows[0].ID)-1]
	if len(rows[0].JSON) == 0 {
		return fmt.Sprintf("%s -%d", change.Key, id)
	}
	return fmt.Sprintf("%s +%d %s", change.Key, id, rows[0].JSON)
}

var active = config.Where{"status": {Values: []string{"active"}}}

const ridesTable = `CREATE TYPE status AS ENUM ('new', 'active', 'done');
	CREATE TABLE rides (id int PRIMARY KEY, rider int, status status, n int, body text STORAGE EXTERNAL);
	CREATE UNIQUE INDEX by_rider ON rides (rider, id);
	ALTER TABLE rides REPLICA IDENTITY FULL;`

const indexAsIdentity = "ALTER TABLE rides ALTER rider SET NOT NULL; ALTER TABLE rides REPLICA IDENTITY USING INDEX by_rider"

func followLookups(t *testing.T, schema string, tables ...config.Table) *reader {
	t.Parallel()
	shard := shardtest.Start(t, streamsEarly)
	shard.Spec.Tables = tables
	shard.SetUp(schema)
	return follow(t, shard, shard.Primary())
}

func TestAWriteEditsTheListsOfItsOldAndNewValue(t *testing.T) {
	r := followLookups(t, ridesTable+"CREATE INDEX ON rides (rider, status)",
		config.Table{Name: "live", Relation: "rides", By: []string{"rider"}, Where: active, MaxRows: 9, Columns: []string{"id", "n", "body"}})
	long := strings.Repeat("x", 10_000)

	r.expect("INSERT INTO rides VALUES (1, NULL, 'active', 1)")
	r.expect("UPDATE rides SET rider = 7, body = repeat('x', 10000)", `live:7 +1 {"id":1,"n":1,"body":"`+long+`"}`)
	r.expect("UPDATE rides SET rider = 8", "live:7 -1", `live:8 +1 {"id":1,"n":1,"body":"`+long+`"}`)
	r.expect("UPDATE rides SET rider = NULL", "live:8 -1")
	r.expect("UPDATE rides SET rider = 7, status = 'new'", "live:7 -1")

	r.expect(indexAsIdentity)
	r.learn()
	r.expect("UPDATE rides SET status = 'active'", "invalidate live:7") // the body was not sent
	r.expect("UPDATE rides SET status = 'done'", "live:7 -1")
	r.expect("UPDATE rides SET status = 'active', body = ''", `live:7 +1 {"id":1,"n":1,"body":""}`)
	r.expect("UPDATE rides SET id = 2", "live:7 -1", `live:7 +2 {"id":2,"n":1,"body":""}`)
	r.expect("UPDATE rides SET rider = 8", "live:7 -2", `live:8 +2 {"id":2,"n":1,"body":""}`)
	r.expect(fmt.Sprintf("UPDATE rides SET rider = 9, body = repeat('x', %d)", maxMessageBytes), "live:8 -2", "invalidate live:9")
	r.expect("DELETE FROM rides", "live:9 -2")

	r.expect("INSERT INTO rides VALUES (3, 7, 'active', 3), (4, 7, 'active', 4)", `live:7 +3 {"id":3,"n":3,"body":null}`, `live:7 +4 {"id":4,"n":4,"body":null}`)
	r.expect("DROP EVENT TRIGGER freshet") // which would take a table with a bad identity out of the publication
	const reset = "ALTER TABLE rides REPLICA IDENTITY "
	r.expect(reset+"DEFAULT; DELETE FROM rides WHERE id = 3;"+indexAsIdentity, "table live")
	r.expect(reset+"DEFAULT; UPDATE rides SET rider = 8;"+indexAsIdentity, "table live")
	r.expect("CREATE UNIQUE INDEX lone ON rides (rider);"+reset+"USING INDEX lone; UPDATE rides SET id = 5;"+indexAsIdentity, "invalidate live:8")
	r.expect("TRUNCATE rides", "table live")
}

func TestAUniqueKeyFollowsItsValueFromRowToRow(t *testing.T) {
	r := followLookups(t, ridesTable+"CREATE UNIQUE INDEX ON rides (rider) WHERE status = 'active'; CREATE UNIQUE INDEX ON rides (rider, n)",
		config.Table{Name: "nth", Relation: "rides", Key: []string{"rider", "n"}, Columns: []string{"id"}},
		config.Table{Name: "current", Relation: "rides", Key: []string{"rider"}, Where: active, Columns: []string{"id"}})

	r.expect("INSERT INTO rides VALUES (1, 7, 'active', 1)", `put nth:7:1 {"id":1}`, `current:7 +1 {"id":1}`)
	r.expect("INSERT INTO rides VALUES (2, 7, 'done')", "current:7 -2")
	r.expect("UPDATE rides SET status = 'done', n = NULL WHERE id = 1; UPDATE rides SET status = 'active', n = 1 WHERE id = 2",
		"delete nth:7:1", "current:7 -1", `put nth:7:1 {"id":2}`, `current:7 +2 {"id":2}`)
	r.expect("UPDATE rides SET rider = 8 WHERE id = 2", "delete nth:7:1", `put nth:8:1 {"id":2}`, "current:7 -2", `current:8 +2 {"id":2}`)
	r.expect("DELETE FROM rides WHERE id = 2", "delete nth:8:1", "current:8 -2")
}

func TestATransactionWithoutRowsStillNamesItsLists(t *testing.T) {
	r := followLookups(t, `CREATE TABLE stops (trip int, n int, PRIMARY KEY (trip, n)) PARTITION BY RANGE (n);
		CREATE TABLE early (n int NOT NULL, trip int NOT NULL); ALTER TABLE stops ATTACH PARTITION early FOR VALUES FROM (0) TO (1000000)`,
		config.Table{Name: "route", Relation: "stops", By: []string{"trip"}, MaxRows: 9})
	r.expect("INSERT INTO stops VALUES (7, 1)", `route:7 +1 {"trip":7,"n":1}`)
	r.expect("UPDATE stops SET n = 2", "route:7 -1", `route:7 +2 {"trip":7,"n":2}`)
	r.expect("CREATE TABLE unseen PARTITION OF stops DEFAULT; UPDATE stops SET n = -1", "route:7 -2", "invalidate route:7")

	r.shard.Exec("BEGIN; INSERT INTO stops VALUES (8, 1); SAVEPOINT s; INSERT INTO stops SELECT 9, generate_series(1, 2000); COMMIT")
	if lines := describe(r.take()); len(lines) != 2001 || lines[0] != `route:8 +1 {"trip":8,"n":1}` || lines[1] != "invalidate route:9" {
		t.Errorf("a streamed subtransaction gave %d changes, starting with %q", len(lines), lines[:min(2, len(lines))])
	}

	r.shard.Exec(fmt.Sprintf("INSERT INTO stops VALUES (10, 1); INSERT INTO stops SELECT 11, generate_series(1, %d); DELETE FROM stops WHERE trip = 8", changes.MaxKeys))
	filter := r.take()[0].Filter
	for _, key := range []string{"route:10", "route:11", "route:8"} {
		if filter == nil || !filter.Has(origin.HashKey([]byte(key))) {
			t.Errorf("%s is not in a filter", key)
		}
	}
}
