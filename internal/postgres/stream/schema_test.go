package stream

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// alter changes the catalog, and lets the stream know.
func (r *reader) alter(ddl string) {
	r.t.Helper()
	r.expect(ddl)
	r.learn()
}

// withoutTrigger is for DDL at which the set-up's event trigger would take a table out of the publication and put it
// back, so that its entries are dropped. A set-up that was not run by a superuser has no trigger.
const withoutTrigger = "DROP EVENT TRIGGER freshet"

func TestRowsFollowChangesOfColumns(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	r := follow(t, shard, shard.Members[1])
	r.expect("INSERT INTO trips VALUES (1, '5')", `put trips:1 {"id":1,"body":"5"}`)
	for _, step := range [][2]string{
		{"ADD n int DEFAULT 3", `{"id":1,"body":"5","n":3}`},
		{"ALTER body TYPE int USING body::int", `{"id":1,"body":5,"n":3}`},
		{"RENAME body TO fare", `{"id":1,"fare":5,"n":3}`},
		{"DROP fare, ADD fare int", `{"id":1,"n":3,"fare":null}`},
		{"DROP fare", `{"id":1,"n":3}`},
	} {
		r.alter("ALTER TABLE trips " + step[0])
		r.expect("UPDATE trips SET n = n", "put trips:1 "+step[1])
	}
	// The catalog never shows the shape in which this row was written.
	r.expect("ALTER TABLE trips RENAME n TO m; UPDATE trips SET m = 4; ALTER TABLE trips RENAME m TO n", "invalidate trips:1")
	r.expect("UPDATE trips SET n = 5", `put trips:1 {"id":1,"n":5}`)
}

func TestALargeTransactionNamesTheCatalogThatItBeganUnder(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, streamsEarly)
	r := follow(t, shard, shard.Primary())
	first := r.Catalog()
	conn := begin(t, shard, "INSERT INTO trips SELECT generate_series(10, 5000)")
	r.alter("SELECT txid_current(), pg_logical_emit_message(true, 'flushes', 'the log')")
	shard.Exec("INSERT INTO trips VALUES (1)")
	exec(t, conn, "INSERT INTO trips VALUES (2); COMMIT")
	if commits := r.take(); len(commits) != 2 || commits[0].Catalog != r.Catalog() || commits[1].Catalog != first {
		t.Errorf("%d commits do not each name their own catalog", len(commits))
	}
}

func TestRowsFollowChangesOfTypes(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp(`CREATE TYPE status AS ENUM ('open'); CREATE TYPE place AS (x int, y int);
		CREATE TABLE trips (id int PRIMARY KEY, s status, p place)`)
	r := follow(t, shard, shard.Primary())
	r.expect("INSERT INTO trips VALUES (1, 'open', '(1,2)')", `put trips:1 {"id":1,"s":"open","p":{"x":1,"y":2}}`)
	r.expect("ALTER TYPE status RENAME VALUE 'open' TO 'begun'; ALTER TYPE place RENAME ATTRIBUTE x TO east")
	r.expect("UPDATE trips SET id = id", "invalidate trips:1")
	r.learn()
	r.expect("UPDATE trips SET id = id", `put trips:1 {"id":1,"s":"begun","p":{"east":1,"y":2}}`)
}

func TestAKeyIsReadOnlyFromItsOwnColumns(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (a int, b int, PRIMARY KEY (a, b))")
	shard.Exec(withoutTrigger)
	r := follow(t, shard, shard.Primary())
	r.expect("INSERT INTO trips VALUES (1, 2)", `put trips:1:2 {"a":1,"b":2}`)
	r.alter("ALTER TABLE trips DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (b, a)")
	r.expect("DELETE FROM trips", "delete trips:2:1")

	r.alter("ALTER TABLE trips ADD c int NOT NULL UNIQUE")
	r.expect("INSERT INTO trips VALUES (1, 2, 3)", `put trips:2:1 {"a":1,"b":2,"c":3}`)
	r.expect(`ALTER TABLE trips REPLICA IDENTITY USING INDEX trips_c_key; UPDATE trips SET a = 9;
		ALTER TABLE trips REPLICA IDENTITY DEFAULT`, "table trips")
	const swap = "ALTER TABLE trips RENAME a TO x; ALTER TABLE trips RENAME b TO a; ALTER TABLE trips RENAME x TO b;"
	r.expect(swap+"UPDATE trips SET c = 4;"+swap, "table trips")
}

func TestRenamingTablesNeverLosesOrMisplacesARow(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Shards[0].Interlock = config.InterlockOff // or the other table would be refused, for lack of the triggers
	shard.SetUp(shardtest.Trips)
	shard.Exec(withoutTrigger)
	shard.Exec("CREATE TABLE other (LIKE trips INCLUDING ALL); GRANT SELECT ON other TO freshet; ALTER PUBLICATION freshet ADD TABLE other")
	r := follow(t, shard, shard.Primary())
	const swap = "ALTER TABLE trips RENAME TO x; ALTER TABLE other RENAME TO trips; ALTER TABLE x RENAME TO other;"

	r.expect("INSERT INTO other VALUES (1); TRUNCATE other")
	r.expect("ALTER TABLE trips RENAME TO away; INSERT INTO away VALUES (1); ALTER TABLE away RENAME TO trips", `put trips:1 {"id":1,"body":null}`)
	r.expect("ALTER SCHEMA public RENAME TO away; INSERT INTO away.trips VALUES (2); ALTER SCHEMA away RENAME TO public", `put trips:2 {"id":2,"body":null}`)
	r.expect(swap + "INSERT INTO trips VALUES (3, 'not a trip');" + swap)
	r.alter(swap)
	r.expect("INSERT INTO trips VALUES (4)", `put trips:4 {"id":4,"body":null}`)
	r.expect("INSERT INTO other VALUES (5, 'no longer a trip')")
}

func TestAStreamNeedsNoSecondConnection(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (a int, b int, PRIMARY KEY (a, b))")
	r := follow(t, shard, shard.Primary())
	r.expect("ALTER ROLE freshet NOLOGIN; ANALYZE trips")
	r.expect("INSERT INTO trips VALUES (1, 2)", `put trips:1:2 {"a":1,"b":2}`)
}

func TestPartitionsInBothPublicationModes(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp(`CREATE TABLE trips (id bigint PRIMARY KEY, body text) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF trips FOR VALUES FROM (0) TO (100);
		CREATE TABLE high (body text, id bigint PRIMARY KEY);
		ALTER TABLE trips ATTACH PARTITION high FOR VALUES FROM (100) TO (200)`)
	r := follow(t, shard, shard.Primary())
	r.alter("ALTER PUBLICATION freshet SET (publish_via_partition_root = false)")
	r.expect("INSERT INTO trips VALUES (1, 'a')", `put trips:1 {"id":1,"body":"a"}`)
	r.expect("UPDATE trips SET id = 101", "delete trips:1", `put trips:101 {"id":101,"body":"a"}`)
	r.expect("CREATE TABLE later PARTITION OF trips FOR VALUES FROM (200) TO (300); INSERT INTO later VALUES (201)", "invalidate trips:201")
	r.learn()
	r.expect("UPDATE later SET body = 'b'", `put trips:201 {"id":201,"body":"b"}`)
	// It stays listed until the commit, whose change of the catalog has the keeper drop what was streamed.
	r.expect("ALTER TABLE trips DETACH PARTITION later; DELETE FROM later", "delete trips:201")
	r.expect("INSERT INTO later VALUES (201)")
	r.expect("TRUNCATE low", "table trips")

	// Under the parent's name, a change does not say which partition it is in.
	r.alter("ALTER PUBLICATION freshet SET (publish_via_partition_root = true)")
	r.expect("UPDATE trips SET id = 2", "invalidate trips:101", "invalidate trips:2")
}

func TestACommitSaysWhetherItMayHaveAlteredATable(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	r := follow(t, shard, shard.Primary())
	shard.Exec("INSERT INTO trips VALUES (1)")
	r.take()
	for ddl, want := range map[string]bool{
		"SELECT": false, "BEGIN; SAVEPOINT a; UPDATE trips SET id = id; RELEASE a": false,
		"ALTER TABLE trips ALTER body SET STATISTICS 5": true, "ALTER TABLE trips REPLICA IDENTITY FULL": true, "ALTER TABLE trips ADD n int": true,
	} {
		shard.Exec(ddl + "; UPDATE trips SET id = id; COMMIT")
		if commits := r.take(); len(commits) != 1 || commits[0].MayAlter != want {
			t.Errorf("%s: got %+v", ddl, commits)
		}
	}
}

func TestAStrangersKeyDoesNotEmptyAPartitionedTable(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id bigint PRIMARY KEY) PARTITION BY RANGE (id)")
	r := follow(t, shard, shard.Primary())
	r.expect("CREATE TABLE devices (id uuid PRIMARY KEY); ALTER PUBLICATION freshet ADD TABLE devices")
	r.expect("INSERT INTO devices VALUES (gen_random_uuid()); DELETE FROM devices")
	r.expect("CREATE TABLE notes (id bigint); ALTER TABLE notes REPLICA IDENTITY FULL; ALTER PUBLICATION freshet ADD TABLE notes")
	r.expect("INSERT INTO notes VALUES (NULL)")
}
