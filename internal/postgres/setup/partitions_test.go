package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

const listedPartitions = `SELECT concat(string_agg(prrelid::regclass::text || repeat('?', num_nonnulls(prqual)), ' ' ORDER BY prrelid))
	FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet_partitions'`

func TestPartitionsStayListedAndWritable(t *testing.T) {
	t.Parallel()
	eitherWay(t, partitioned, func(t *testing.T, m *pgshard.Member, end string) {
		for _, c := range []struct{ migration, listed string }{
			{"CREATE TABLE rest PARTITION OF trips DEFAULT PARTITION BY LIST (id); CREATE TABLE late PARTITION OF rest DEFAULT", "early late"},
			{"ALTER TABLE late REPLICA IDENTITY NOTHING", "early"},
			{"ALTER TABLE late REPLICA IDENTITY DEFAULT", "early late"},
			{"ALTER TABLE trips DROP CONSTRAINT trips_pkey", ""},
			{"ALTER TABLE trips ADD PRIMARY KEY (id)", "early late"},
			{"ALTER PUBLICATION freshet_partitions SET TABLE late WHERE (id > 0)", "early late"},
			{"ALTER TABLE trips RENAME TO away" + end + "; ALTER TABLE away DROP CONSTRAINT trips_pkey", ""},
			{"ALTER TABLE away ADD PRIMARY KEY (id); ALTER TABLE away RENAME TO trips", "early late"},
			{"ALTER TABLE trips DETACH PARTITION rest" + end + "; ALTER TABLE rest DROP CONSTRAINT rest_pkey", "early"},
		} {
			t.Log(c.migration)
			pgtest.Exec(t, m, c.migration+end+"; UPDATE late SET status = ''")
			expect(t, m, listedPartitions, c.listed)
		}
		expect(t, m, "SELECT count(*) FROM freshet.chores", "0")
		pgtest.Exec(t, m, "CALL freshet.drop_triggers()")
		expect(t, m, "SELECT count(*) FROM pg_publication", "1")
	})
}

func TestTheListOfPartitionsIsInNoCommandsWay(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 1, "trips", "fares"), partitioned+"; CREATE TABLE fares (id int PRIMARY KEY) PARTITION BY LIST (id)")
	pgtest.Exec(t, m, "ALTER TABLE early SET UNLOGGED")
	pgtest.Exec(t, m, "ALTER TABLE early SET LOGGED")
	pgtest.Exec(t, m, "ALTER PUBLICATION freshet_partitions ADD TABLE ONLY public.early")

	const begin = "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL lock_timeout = '5s'; "
	long := pgtest.Connect(t, m.DSN)
	run(t, long, begin+"CREATE TABLE late PARTITION OF trips DEFAULT; ALTER TABLE trips DETACH PARTITION early")
	pgtest.Exec(t, m, begin+"CREATE TABLE cheap PARTITION OF fares DEFAULT; COMMIT")
	run(t, long, "COMMIT")
	expect(t, m, listedPartitions, "late cheap")

	// The commit looks at every table's partitions, under a snapshot that still has this one.
	run(t, long, begin+"CREATE TABLE first PARTITION OF trips FOR VALUES FROM (0) TO (1)")
	pgtest.Exec(t, m, "DROP TABLE cheap")
	run(t, long, "CREATE TABLE second PARTITION OF trips FOR VALUES FROM (1) TO (2); COMMIT")

	side := pgtest.Start(t, pgtest.Options{}).Primary()
	restore(t, side, dump(t, m))
	expect(t, side, listedPartitions, "first late second")
}

func TestANewPartitionWaitsForNoOtherTablesKey(t *testing.T) {
	t.Parallel()
	spec := shardtest.SpecOf(t, 1, "trips", "fares")
	m := startWithSchema(t, spec, partitioned+"; CREATE TABLE fares (id int PRIMARY KEY) PARTITION BY LIST (id)")
	long := pgtest.Connect(t, m.DSN)
	run(t, long, "BEGIN; ALTER TABLE trips DROP CONSTRAINT trips_pkey; DELETE FROM trips; ALTER TABLE trips ADD PRIMARY KEY (id)")
	pgtest.Exec(t, m, "SET lock_timeout = '5s'; CREATE TABLE cheap PARTITION OF fares DEFAULT")
	described, err := catalog.Load(t.Context(), pgtest.Connect(t, m.TierURL).PgConn(), spec)
	shardtest.Must(t, err)
	if problem := described.Tables[1].Problem; problem != "" {
		t.Error(problem)
	}
	run(t, long, "DELETE FROM fares; COMMIT")
	expect(t, m, listedPartitions, "early cheap")
	expect(t, m, "SELECT count(*) FROM pg_proc WHERE proname LIKE 'unlisted%'", "0")
}

func TestANewPartitionWaitsForNoOtherThatWasLeftUnlisted(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 1, "trips", "fares"), partitioned+"; CREATE TABLE fares (id int PRIMARY KEY) PARTITION BY LIST (id)")
	long := pgtest.Connect(t, m.DSN)
	run(t, long, "BEGIN; ALTER TABLE trips DROP CONSTRAINT trips_pkey")
	pgtest.Exec(t, m, "CREATE TABLE cheap PARTITION OF fares DEFAULT")
	run(t, long, "ROLLBACK; BEGIN; ALTER TABLE fares ADD note text")
	pgtest.Exec(t, m, "SET lock_timeout = '5s'; CREATE TABLE late PARTITION OF trips DEFAULT")
	run(t, long, "COMMIT")
	expect(t, m, listedPartitions, "early cheap late")
}
