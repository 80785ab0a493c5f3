package probe

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestTheVeryNextProbeSeesEachChange(t *testing.T) {
	t.Parallel()
	t.Run("few partitions", func(t *testing.T) { testEachChange(t, 0) })
	t.Run("many partitions", func(t *testing.T) { testEachChange(t, 2*relationsPerInterval) })
}

func testEachChange(t *testing.T, more int) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Settings: map[string]string{"max_locks_per_transaction": "1024"}})
	shard.SetUp(`CREATE TYPE mood AS ENUM ('good'); CREATE TYPE note AS (text text, mood mood); CREATE DOMAIN notes AS note[];
		CREATE TABLE trips (id bigint PRIMARY KEY, status text, notes notes) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF trips FOR VALUES FROM (0) TO (100);
		CREATE TABLE high PARTITION OF trips FOR VALUES FROM (100) TO (200) PARTITION BY HASH (id);
		CREATE TABLE leaf PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		DO $$ BEGIN FOR i IN 1..` + fmt.Sprint(more) + ` LOOP
			EXECUTE format('CREATE TABLE p%s PARTITION OF trips FOR VALUES FROM (%s) TO (%s)', i, 200 + i, 201 + i); END LOOP; END $$`)
	probers := []testProber{open(t, shard, shard.Members[0]), open(t, shard, shard.Members[1])}
	for _, change := range []string{
		"SELECT",
		"SELECT freshet.note_restore()",
		// This is all that set-up format 6 has of that call for a probe to see.
		"CREATE OR REPLACE FUNCTION freshet.last_restore() RETURNS bigint LANGUAGE sql STABLE RETURN 1",
		"ALTER TABLE trips ADD extra int DEFAULT 1",
		"ALTER TABLE trips RENAME extra TO more; ALTER TABLE trips RENAME more TO extra",
		"ALTER TABLE trips ALTER status SET DEFAULT 'new'",
		"ALTER TYPE mood ADD VALUE 'bad'",
		"ALTER TYPE mood RENAME VALUE 'bad' TO 'poor'; ALTER TYPE mood RENAME VALUE 'poor' TO 'bad'",
		"ALTER TYPE note RENAME ATTRIBUTE text TO words",
		"ALTER TYPE note ADD ATTRIBUTE at date",
		"CREATE TYPE late AS ENUM ('a'); ALTER TABLE trips ADD late late",
		"ALTER TYPE late RENAME VALUE 'a' TO 'b'",
		"CREATE TABLE twin PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
		"TRUNCATE twin", "VACUUM FULL leaf", "REINDEX INDEX twin_pkey", "REINDEX INDEX CONCURRENTLY leaf_pkey", "REINDEX INDEX leaf_pkey",
		"ALTER TABLE leaf REPLICA IDENTITY FULL; ALTER TABLE leaf REPLICA IDENTITY DEFAULT",
		// This is the first half of a concurrent detach, in the moment when it shows and no session has yet been told.
		"UPDATE pg_inherits SET inhdetachpending = true WHERE inhrelid = 'low'::regclass",
		"UPDATE pg_inherits SET inhdetachpending = false WHERE inhrelid = 'low'::regclass",
		"ALTER TABLE trips DETACH PARTITION low CONCURRENTLY",
		"ALTER TABLE trips ATTACH PARTITION low FOR VALUES FROM (0) TO (100)",
		"DROP TABLE twin",
		"SET freshet.mending = on; ALTER TABLE leaf DISABLE TRIGGER freshet_insert; RESET freshet.mending", "ALTER TABLE leaf ENABLE ALWAYS TRIGGER freshet_insert",
		"SET freshet.mending = on; DROP TRIGGER freshet_truncate ON leaf; RESET freshet.mending",
		"ALTER PUBLICATION freshet DROP TABLE trips; ALTER PUBLICATION freshet ADD TABLE trips",
		"ALTER PUBLICATION freshet RENAME TO away", "ALTER PUBLICATION away RENAME TO freshet",
		"REVOKE SELECT ON trips FROM freshet", "GRANT SELECT ON trips TO freshet",
		"ALTER TABLE trips ENABLE ROW LEVEL SECURITY",
		"ALTER TABLE trips RENAME TO old; CREATE TABLE trips (LIKE old INCLUDING ALL)",
		"CREATE TABLE child () INHERITS (trips)",
		"UPDATE freshet.shard SET format = 99",
		"ALTER SCHEMA public RENAME TO away",
	} {
		shard.Exec(change)
		shard.Settle()
		want, seal := shard.Catalog(), origin.Seal(pgtest.Value[int64](t, shard.Primary(), "SELECT freshet.seal()"))
		for member, p := range probers {
			if got := p.take(none); !reflect.DeepEqual(got.Catalog, want) || got.Interlock.Seal != seal {
				t.Errorf("member %d missed: %s", member, change)
			}
			p.take(none) // so that the next change finds the sign in use
		}
	}
}

func TestAProbeThatLooksFindsDDLThatHasYetToShow(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp(`CREATE TYPE mood AS ENUM ('good'); CREATE TYPE note AS (mood mood);
		CREATE TABLE trips (id bigint PRIMARY KEY, note note) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF trips FOR VALUES FROM (0) TO (100);
		CREATE TABLE high (LIKE trips INCLUDING ALL)`)
	shard.Exec("ALTER TABLE low SET (autovacuum_enabled = off)")
	p, other := open(t, shard, shard.Primary()), pgtest.Connect(t, shard.Primary().DSN).PgConn()
	p.take(none)
	for statement, alters := range map[string]bool{
		"INSERT INTO trips VALUES (1)":                                           false,
		"ALTER TABLE high ADD extra int":                                         false,
		"SAVEPOINT s; ALTER TABLE trips ADD extra int; RELEASE s":                true,
		"ALTER TABLE trips ATTACH PARTITION high FOR VALUES FROM (100) TO (200)": true,
		"DROP TABLE low":                                     true,
		"SELECT freshet.note_restore()":                      true,
		"ALTER TYPE mood RENAME VALUE 'good' TO 'fine'":      true,
		"ALTER TYPE note RENAME ATTRIBUTE mood TO temper":    true,
		"ALTER SCHEMA public RENAME TO away":                 true,
		"ALTER PUBLICATION freshet DROP TABLE trips":         true,
		"ALTER PUBLICATION freshet SET (publish = 'insert')": true,
	} {
		// An id that an aborted change left on a row counts until all older transactions have ended.
		for sample := (origin.Sample{}); !sample.NoDDL; {
			var err error
			sample, err = p.Ask(t.Context(), origin.Question{DDL: true})
			shardtest.Must(t, err)
		}
		shardtest.Must(t, other.Exec(t.Context(), "BEGIN;"+statement).Close())
		if sample, err := p.Ask(t.Context(), origin.Question{DDL: true}); err != nil || sample.NoDDL == alters {
			t.Errorf("beside %s: NoDDL is %t (%v)", statement, sample.NoDDL, err)
		}
		shardtest.Must(t, other.Exec(t.Context(), "ROLLBACK").Close())
	}
}

// startPartitioned returns a shard whose trips have so many partitions, and are read through a role.
func startPartitioned(t testing.TB, partitions int) *shardtest.Shard {
	shard := shardtest.Start(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off", "max_locks_per_transaction": "2048"}})
	shard.SetUp(fmt.Sprintf(`CREATE TABLE trips (id bigint PRIMARY KEY) PARTITION BY LIST (id); DO $$ BEGIN FOR i IN 1..%d LOOP
		EXECUTE format('CREATE TABLE p%%s PARTITION OF trips FOR VALUES IN (%%1$s)', i); END LOOP; END $$`, partitions))
	shard.Exec("CREATE ROLE reader; GRANT reader TO freshet; GRANT SELECT ON trips TO reader; REVOKE SELECT ON trips FROM freshet")
	return shard
}

// lookups rises by one for each relation whose facts the prober reads.
func (p testProber) lookups() uint64 {
	shardtest.Must(p.t, p.session.conn.Exec(p.t.Context(), "SELECT pg_stat_force_next_flush()").Close())
	n, err := queryNumber(p.t.Context(), p.session.conn, "SELECT pg_stat_get_numscans('pg_depend_depender_index'::regclass)")
	shardtest.Must(p.t, err)
	return n
}

func TestManyPartitionsAreNotWalkedWhenAFewChange(t *testing.T) {
	t.Parallel()
	const partitions = 6 * relationsPerInterval
	shard := startPartitioned(t, partitions)
	p := open(t, shard, shard.Primary())
	for _, change := range []string{
		"INSERT INTO trips VALUES (1); ANALYZE p1", "TRUNCATE p2", "GRANT INSERT ON trips TO reader", "DROP TABLE p3",
		"CREATE TABLE more PARTITION OF trips FOR VALUES IN (0)",
	} {
		p.take(none)
		shard.Exec(change + "; SELECT pg_stat_force_next_flush()")
		before := p.lookups()
		got := p.take(none).Catalog
		if read := p.lookups() - before; read == 0 || read > partitions/2 {
			t.Errorf("after %s, the probe read %d relations", change, read)
		}
		if !reflect.DeepEqual(got, shard.Catalog()) {
			t.Errorf("after %s, the catalog is wrong", change)
		}
	}
}

func TestManyPartitionsAreNotWalkedToFindAChangeOfRoles(t *testing.T) {
	t.Parallel()
	shard := startPartitioned(t, 4*relationsPerInterval)
	p := open(t, shard, shard.Primary())
	afterAnInterval := func() (problem string) {
		w := &p.session.watch
		w.dueAt, w.rootsAt = w.dueAt.Add(-fingerprintInterval-time.Millisecond), time.Time{}
		return p.take(none).Catalog.Tables[0].Problem
	}
	p.take(none)
	afterAnInterval()
	before := p.lookups()
	if problem := afterAnInterval(); problem != "" || p.lookups() > before+5 {
		t.Errorf("with no change, it read %d relations, and found the problem %q", p.lookups()-before, problem)
	}
	shard.Exec("REVOKE reader FROM freshet")
	if afterAnInterval() == "" {
		t.Error("it missed the loss of a role")
	}
}

// BenchmarkLargeCatalogs times a replica's probe, with its round trip.
func BenchmarkLargeCatalogs(b *testing.B) {
	for _, c := range []struct{ tables, partitions int }{{1, 0}, {100, 0}, {1, 1000}} {
		b.Run(fmt.Sprintf("tables=%d,partitions=%d", c.tables, c.partitions), func(b *testing.B) {
			shard := shardtest.Start(b, pgtest.Options{Replicas: 1})
			shard.Spec.Tables = nil
			for i := range c.tables {
				shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: fmt.Sprint("t", i)})
				ddl := fmt.Sprintf("CREATE TABLE t%d (id bigint PRIMARY KEY, status text, body text, rev bigint)", i)
				if c.partitions > 0 {
					ddl += fmt.Sprintf(` PARTITION BY LIST (id); DO $$ BEGIN FOR i IN 1..%d LOOP
						EXECUTE format('CREATE TABLE p%%s PARTITION OF t0 FOR VALUES IN (%%1$s)', i); END LOOP; END $$`, c.partitions)
				}
				shard.Exec(ddl)
			}
			shard.SetUp("ANALYZE")
			p := open(b, shard, shard.Members[1])
			p.take(none)
			for b.Loop() {
				p.take(none)
			}
		})
	}
}

// BenchmarkChangesAmongManyPartitions times the probe that follows a change.
func BenchmarkChangesAmongManyPartitions(b *testing.B) {
	shard := startPartitioned(b, 3000)
	for _, c := range []struct{ name, sql string }{
		{"none", "SELECT %d"}, {"analyze", "INSERT INTO trips VALUES (%d); ANALYZE p%[1]d"}, {"truncate", "TRUNCATE p%d"},
		{"add", "CREATE TABLE q%d PARTITION OF trips FOR VALUES IN (-%[1]d)"},
	} {
		b.Run(c.name, func(b *testing.B) {
			p := open(b, shard, shard.Primary())
			began := time.Now()
			p.take(none)
			first := time.Since(began)
			for i := 1; b.Loop(); i++ {
				b.StopTimer()
				shard.Exec(fmt.Sprintf(c.sql, i))
				b.StartTimer()
				p.take(none)
			}
			b.ReportMetric(float64(first.Milliseconds()), "ms/first")
		})
	}
}
