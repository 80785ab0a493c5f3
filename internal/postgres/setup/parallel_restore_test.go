package setup_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

const (
	keyTable     = "ALTER TABLE ONLY public.trips ADD CONSTRAINT trips_pkey PRIMARY KEY (id)"
	keyPartition = "ALTER TABLE ONLY public.early ADD CONSTRAINT early_pkey PRIMARY KEY (id)"
)

// halfRestored has trips as a restore leaves it before the keys.
func halfRestored(t *testing.T) *pgshard.Member {
	t.Helper()
	m := startPartitioned(t)
	pgtest.Exec(t, m, `DROP TABLE trips; CREATE TABLE trips (id bigint NOT NULL, status text) PARTITION BY RANGE (id);
		CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (100)`)
	return m
}

func TestCommandsOnAnUnpublishedTableAndItsPartitionDoNotDeadlock(t *testing.T) {
	t.Parallel()
	const check = "ALTER TABLE public.trips ADD CHECK (id >= 0) NOT VALID"
	for name, c := range map[string]struct{ before, partition, table string }{
		"two keys":  {"", keyPartition, keyTable},
		"a check":   {"", keyPartition, check},
		"a trigger": {"", "CREATE TRIGGER freshet_truncate BEFORE TRUNCATE ON public.early FOR EACH STATEMENT EXECUTE FUNCTION freshet.interlock('timeline')", check},
		"a comment": {keyPartition, "COMMENT ON CONSTRAINT early_pkey ON public.early IS 'mine'", check},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := halfRestored(t)
			pgtest.Exec(t, m, c.before)
			gate := pgtest.Connect(t, m.DSN)
			run(t, gate, "BEGIN; LOCK early")
			first, second := queue(t, m, 1, c.partition), queue(t, m, 2, c.table)
			run(t, gate, "COMMIT")
			shardtest.Must(t, <-first)
			shardtest.Must(t, <-second)
		})
	}
}

func TestAPartitionIsLoadedWhileItsTableGetsItsKeyAndTriggers(t *testing.T) {
	t.Parallel()
	m := halfRestored(t)
	for _, command := range []string{keyTable, "CREATE TRIGGER freshet_delete AFTER DELETE ON public.trips FOR EACH ROW EXECUTE FUNCTION freshet.interlock('timeline')"} {
		loader := pgtest.Connect(t, m.DSN)
		run(t, loader, "BEGIN; LOCK early IN ROW EXCLUSIVE MODE")
		done := queue(t, m, 1, command)
		run(t, loader, "INSERT INTO early VALUES (0); COMMIT")
		shardtest.Must(t, <-done)
	}
}

func TestAPartitionedTableIsRestoredInParallel(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned+`; DO $$ BEGIN FOR i IN 10..20 LOOP
		EXECUTE format('CREATE TABLE part%s PARTITION OF trips FOR VALUES FROM (%1$s000) TO (%1$s999)', i); END LOOP; END $$`)
	archive := filepath.Clean(m.DataDir) + ".dump"
	dump(t, m, "--format=custom", "--table-and-children=trips", "--file", archive)
	pgtest.Exec(t, m, "DROP TABLE trips")
	if output, err := installation(t).Command("pg_restore", "--jobs=4", "--dbname", m.DSN, archive).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	expect(t, m, "freshet.listing('trips'::regclass, 'freshet') IS NOT NULL AND freshet.seal() <> 0 AND freshet.table_restored() IS NOT NULL", "true")
}

func TestATableIsPublishedWhileItsBirthmarkIsRestored(t *testing.T) {
	t.Parallel()
	m := halfRestored(t)
	pgtest.Exec(t, m, keyTable)
	marker := pgtest.Connect(t, m.DSN)
	run(t, marker, `BEGIN; DO $$ BEGIN
		EXECUTE format('COMMENT ON CONSTRAINT trips_pkey ON trips IS %L', freshet.birthmark_start('public'::regnamespace, 'trips') || '1'); END $$`)
	keyed := queue(t, m, 1, keyPartition)
	run(t, marker, "COMMIT")
	shardtest.Must(t, <-keyed)
}

func TestAPartitionsTriggerIsRestoredBesideItsPublishedTablesForeignKey(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned+"; CREATE TABLE riders (id bigint PRIMARY KEY)")
	trigger := pgtest.Value[string](t, m, "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'early'::regclass AND tgname = 'freshet_truncate'")
	gate := pgtest.Connect(t, m.DSN)
	run(t, gate, "BEGIN; LOCK early")
	first, second := queue(t, m, 1, trigger), queue(t, m, 2, "ALTER TABLE trips ADD FOREIGN KEY (id) REFERENCES riders")
	run(t, gate, "COMMIT")
	shardtest.Must(t, <-first)
	shardtest.Must(t, <-second)
}

func TestAMigrationGetsItsTurnAmongAPartitionsReaders(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Tables[0].RouteBy = "id"
	m := startWithSchema(t, spec, "CREATE TABLE trips (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day); CREATE TABLE early PARTITION OF trips DEFAULT")
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for range 4 {
		conn := pgtest.Connect(t, m.DSN)
		readers.Go(func() {
			for ctx.Err() == nil {
				_, _ = conn.Exec(t.Context(), "SELECT count(*), pg_sleep(0.05 + random() / 10) FROM early") // Only its lock matters.
			}
		})
	}
	shardtest.AwaitSQL(t, m, "SELECT count(*) > 1 FROM pg_locks WHERE relation = 'early'::regclass")
	for _, migration := range []string{"ALTER id TYPE bigint", "DROP CONSTRAINT trips_pkey", "ADD PRIMARY KEY (id, day)"} {
		pgtest.Exec(t, m, "SET statement_timeout = '30s'; ALTER TABLE trips "+migration)
	}
}
