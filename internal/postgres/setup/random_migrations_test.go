package setup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

var migrationSeeds = flag.Uint64("migration-seeds", 4, "how many seeds TestRandomMigrations tries")

// Shard 0 has the even ids, and the label oslo but not rome.
const migratedSchema = `DROP SCHEMA IF EXISTS app CASCADE; CREATE SCHEMA AUTHORIZATION app; SET ROLE app;
	CREATE TABLE riders (id int PRIMARY KEY); CREATE TABLE notes (id int, body text); CREATE TYPE city AS ENUM ('oslo');
	CREATE TABLE drivers (id int PRIMARY KEY, status text, rider int NOT NULL DEFAULT 1 REFERENCES riders INITIALLY DEFERRED);
	CREATE UNIQUE INDEX drivers_identity ON drivers (rider, id); ALTER TABLE drivers REPLICA IDENTITY USING INDEX drivers_identity;
	CREATE TABLE trips (LIKE drivers INCLUDING DEFAULTS, PRIMARY KEY (id)) PARTITION BY RANGE (id);
	CREATE TABLE low PARTITION OF trips FOR VALUES FROM (0) TO (100); CREATE TABLE high PARTITION OF trips FOR VALUES FROM (100) TO (200);
	CREATE TABLE cafés (id int PRIMARY KEY, status text); CREATE TABLE zones (id city PRIMARY KEY, status text);
	INSERT INTO riders VALUES (1); INSERT INTO zones VALUES ('oslo');
	INSERT INTO drivers VALUES (0), (2), (104); INSERT INTO trips VALUES (0), (2), (104); INSERT INTO cafés VALUES (0), (2);
	RESET ROLE; SELECT freshet.publish()`

// A change is some statements, with "; " between them.
type change struct {
	sql string
	// mayFail is false if the change must succeed when nothing else runs, also after any other such change.
	mayFail bool
}

func retype(table, how string, followed bool) string {
	sql := fmt.Sprintf("ALTER TABLE %s ALTER /* it's wider */ id TYPE %s", table, how)
	if followed {
		return sql
	}
	return fmt.Sprintf("DROP TRIGGER freshet_insert ON %[1]s; DROP TRIGGER freshet_update ON %[1]s; DROP TRIGGER freshet_delete ON %[1]s; ", table) + sql
}

func attachLoaded(id int) string {
	return fmt.Sprintf("CREATE TABLE p%[1]d (LIKE trips INCLUDING ALL, FOREIGN KEY (rider) REFERENCES riders INITIALLY DEFERRED); INSERT INTO p%[1]d VALUES (%[1]d); "+
		"ALTER TABLE trips ATTACH PARTITION p%[1]d FOR VALUES FROM (%[1]d) TO (%[1]d + 9); INSERT INTO trips VALUES (%[2]d)", id, id/2*2+2)
}

func reattach(id int) string {
	return fmt.Sprintf("ALTER TABLE trips DETACH PARTITION high; INSERT INTO high VALUES (%d); ALTER TABLE trips ATTACH PARTITION high FOR VALUES FROM (100) TO (200)", id)
}

func swapIn(id int, kind string) string {
	return fmt.Sprintf("CREATE TABLE n%[1]d (LIKE cafés INCLUDING ALL); INSERT INTO n%[1]d VALUES (%[1]d); ALTER %[2]s cafés RENAME TO o%[1]d; ALTER %[2]s n%[1]d RENAME TO cafés", id, kind)
}

const rewriteTrips = "ALTER TABLE trips ALTER rider TYPE bigint"

func rewrites(followed bool) []change {
	return []change{
		{sql: rewriteTrips},
		{sql: retype("cafés", "bigint", followed)},
		{sql: retype("drivers", "bigint", followed) + "; INSERT INTO drivers VALUES (4)"},
		{sql: retype("cafés", "bigint USING id + 1", followed), mayFail: true},
		{sql: "DO $if$ BEGIN IF false THEN ALTER TABLE drivers ALTER id TYPE bigint;END IF;END $if$"},
	}
}

var identities = []change{
	{sql: "ALTER TABLE cafés DROP CONSTRAINT cafés_pkey; ALTER TABLE cafés ADD PRIMARY KEY (id)"},
	{sql: "ALTER TABLE trips DROP CONSTRAINT trips_pkey; ALTER TABLE trips ADD PRIMARY KEY (id)"},
	{sql: "DROP INDEX drivers_identity"},
	{sql: "ALTER TABLE cafés REPLICA IDENTITY NOTHING"},
	{sql: "ALTER TABLE zones DROP CONSTRAINT zones_pkey, ADD PRIMARY KEY (id) DEFERRABLE"},
	{sql: "ALTER TABLE low REPLICA IDENTITY NOTHING"},
	{sql: "ALTER TABLE high REPLICA IDENTITY NOTHING; ALTER TABLE high REPLICA IDENTITY FULL"},
}

// themes are sets of changes that have to do with each other. A round takes all of its own from one, so that they meet often.
func themes(followed bool) [][]change {
	return [][]change{rewrites(followed), identities, {
		{sql: attachLoaded(200)},
		{sql: attachLoaded(301), mayFail: true},
		{sql: reattach(106)},
		{sql: reattach(107), mayFail: true},
		{sql: "CREATE SCHEMA late CREATE TABLE late PARTITION OF app.trips FOR VALUES FROM (400) TO (500)"},
		{sql: rewriteTrips, mayFail: true},
	}, {
		{sql: "ALTER TYPE city ADD VALUE 'paris'"},
		{sql: "ALTER TYPE city RENAME VALUE 'oslo' TO 'kyiv'"},
		{sql: "ALTER TYPE city RENAME VALUE 'oslo' TO 'rome'", mayFail: true},
		{sql: swapIn(8, "TABLE")},
		{sql: swapIn(9, "INDEX"), mayFail: true},
		{sql: "ALTER TABLE cafés DISABLE TRIGGER freshet_insert; INSERT INTO cafés VALUES (7); ALTER TABLE cafés ENABLE ALWAYS TRIGGER freshet_insert", mayFail: true},
	}}
}

// escapes take rows from under the triggers, or change their buckets with no write.
func escapes(followed bool) []change {
	return []change{
		{sql: swapIn(10, "TABLE"), mayFail: true},
		{sql: "ALTER TABLE trips DETACH PARTITION high", mayFail: true},
		{sql: "CREATE SCHEMA late; ALTER TABLE drivers SET SCHEMA late; CREATE TABLE drivers (LIKE late.drivers INCLUDING ALL)", mayFail: true},
		{sql: "SET LOCAL freshet.mover = on; " + retype("cafés", "bigint USING id * 2 + 1", followed), mayFail: true},
		{sql: "SET LOCAL freshet.mover = on; " + swapIn(13, "TABLE"), mayFail: true},
		{sql: "SET LOCAL freshet.mover = on; " + reattach(109), mayFail: true},
	}
}

var (
	idleChanges     = []string{"ALTER TABLE IF EXISTS legacy ADD note text", "CREATE TEMP TABLE trips (id int); ALTER TABLE trips ALTER id TYPE bigint; DROP TABLE trips", "SET LOCAL freshet.mending = on"}
	isolationLevels = []string{"READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}
)

const uncachedMigration = `ALTER TABLE notes ALTER id TYPE bigint; /* ALTER TABLE trips ALTER id TYPE bigint; */ ALTER TABLE notes DROP body;
	CREATE INDEX by_id ON notes (id); DROP INDEX by_id; CREATE TYPE mood AS ENUM ('a'); ALTER TYPE mood RENAME VALUE 'a' TO 'b'; DROP TABLE notes`

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func beginAsApp(random *rand.Rand) string {
	return "BEGIN ISOLATION LEVEL " + pick(random, isolationLevels) + "; SET LOCAL ROLE app; SELECT"
}

// randomMigration returns the queries of one transaction.
func randomMigration(random *rand.Rand, theme []change, followed, alone bool) script {
	s := script{queries: []string{beginAsApp(random)}, mayFail: !alone}
	var statements []string
	for _, i := range random.Perm(len(theme))[:1+random.IntN(2)] {
		s.mayFail = s.mayFail || theme[i].mayFail
		statements = append(statements, strings.Split(theme[i].sql, "; ")...)
		if random.IntN(2) == 0 {
			statements = append(statements, pick(random, idleChanges))
		}
	}
	switch limit := random.IntN(6); {
	case alone:
	case limit < 3:
		s.queries[0], s.impatient = s.queries[0]+"; SET LOCAL lock_timeout = 1", true
	case limit == 3:
		s.queries[0] += fmt.Sprintf("; SET LOCAL statement_timeout = %d", 1+random.IntN(30))
	}
	whole := strings.Join(statements, "; ")
	s.queries = append(s.queries, pick(random, [][]string{
		statements, {whole}, {whole}, {"DO $$ BEGIN " + whole + "; END $$"},
		{"CREATE OR REPLACE PROCEDURE pg_temp.migrate() LANGUAGE plpgsql AS $$ BEGIN EXECUTE $q$" + whole + " $q$; END $$", "CALL pg_temp.migrate()"},
	})...)
	if !followed {
		s.queries = append(s.queries, "RESET freshet.mending; RESET ROLE; SELECT freshet.publish()")
	}
	s.queries = append(s.queries, "COMMIT")
	return s
}

// Each migration leaves every cached table guarded, checked and writable, or fails.
func TestRandomMigrations(t *testing.T) {
	t.Parallel()
	for seed := range *migrationSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			// Without event triggers, each migration ends with the call that the manual asks for.
			followed := seed%4 != 3
			m, spec := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"deadlock_timeout": "20ms", "search_path": "app", "autovacuum": "off"}}).Primary(), specOf(2)
			spec.Tables = []config.Table{{Name: "trips", Relation: "app.trips"}, {Name: "drivers", Relation: "app.drivers"}, {Name: "cafes", Relation: "app.cafés"},
				{Name: "zones", Relation: "app.zones", Routing: config.TableRouting{By: keyspace.Hash, Function: "crc32"}}}
			pgtest.Exec(t, m, "CREATE ROLE app; GRANT CREATE ON DATABASE postgres TO app; "+strings.TrimSuffix(migratedSchema, "freshet.publish()"))
			pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
			if !followed {
				pgtest.Exec(t, m, dropEventTriggers)
			}
			stage := newStage(t, m)
			for round := uint64(0); round < 56 && !t.Failed(); round++ {
				among := themes(followed)
				if round >= 40 {
					among = [][]change{escapes(followed)}
				}
				playRound(t, stage, rand.New(rand.NewPCG(seed, round)), among, followed)
				run(t, stage.observer, "DROP SCHEMA IF EXISTS late CASCADE; "+migratedSchema+"; CALL freshet.confine()")
			}
		})
	}
}

const dropEventTriggers = "DROP EVENT TRIGGER freshet; DROP EVENT TRIGGER freshet_lift; DROP EVENT TRIGGER freshet_drop"

func playRound(t *testing.T, stage *stage, random *rand.Rand, among [][]change, followed bool) {
	t.Helper()
	const digest = "SELECT coalesce(bit_xor(digest), 0) FROM freshet.contents('{0}')"
	theme, conn := pick(random, among), stage.observer
	migration := func() script { return randomMigration(random, theme, followed, false) }
	// A migration that waits for this writer has yet to get the lock that a move would wait for.
	writer := script{queries: []string{"BEGIN; LOCK trips, drivers, cafés IN ROW EXCLUSIVE MODE; UPDATE zones SET status = 'busy'", "COMMIT"}, mayFail: true}
	switch random.IntN(4) {
	case 0:
		stage.play(random, randomMigration(random, theme, followed, true))
	case 1:
		theme = pick(random, [][]change{theme, rewrites(followed)})
		before := ask[int64](t, conn, digest)
		moving := ask[string](t, conn, "SELECT '{low, high, drivers, cafés}'::regclass[]::oid[]::text")
		run(t, conn, "SELECT freshet.close('{0}')")
		stage.play(random, writer, migration(), script{queries: []string{"SET LOCAL statement_timeout = '1s'; SELECT freshet.release('{0}')"}, mayFail: true})
		if got := ask[*int64](t, conn, "SELECT max(digest) FROM freshet.released JOIN freshet.ownership USING (bucket) WHERE NOT owned"); got != nil && *got != before && *got != ask[int64](t, conn, digest) {
			t.Error("the receipt is for neither the rows before the migration nor those after it")
		}
		checkClosed(t, conn, moving)
		run(t, conn, "SELECT freshet.seize('{0}')")
	default:
		theme = pick(random, [][]change{theme, identities})
		stage.play(random, migration(), migration(), script{queries: []string{beginAsApp(random), uncachedMigration, "COMMIT"}})
	}
	for _, table := range []string{"trips", "drivers", "cafés", "zones"} {
		checkMigrated(t, conn, table)
	}
	if t.Failed() {
		t.Logf("the last round:\n%s", strings.Join(stage.log, "\n"))
	}
}

// checkClosed writes to bucket 0 of the tables with some oids, whatever has become of them.
func checkClosed(t *testing.T, conn *pgx.Conn, oids string) {
	t.Helper()
	for _, table := range ask[[]string](t, conn, "SELECT '"+oids+"'::regclass[]::text[]") {
		tag, err := conn.Exec(t.Context(), "UPDATE "+table+" SET status = 'lost' WHERE id % 8 = 0")
		if postgres.SQLState(err) != "FR003" && (err != nil || tag.RowsAffected() > 0) {
			t.Errorf("a write to %s in a closed bucket got %v", table, err)
		}
	}
}

func checkMigrated(t *testing.T, conn *pgx.Conn, table string) {
	t.Helper()
	for wrong, query := range map[string]string{
		"lacks a trigger": `SELECT bool_or(4 + (relispartition AND NOT freshet.follows_ddl())::int
			<> (SELECT count(*) FROM pg_trigger WHERE tgrelid = c.oid AND tgname LIKE 'freshet%%' AND tgenabled = 'A'))
			FROM pg_class c WHERE '%s'::regclass IN (oid, pg_partition_root(oid))`,
		"has a fit partition that is not listed": `SELECT EXISTS (SELECT FROM pg_partition_tree('%s') WHERE isleaf AND freshet.unpublishable(relid) IS NULL
			AND relid NOT IN (SELECT prrelid FROM pg_publication_rel))`,
		"has a row that would read as absent": "SELECT freshet.confined('%s'::regclass) AND EXISTS (SELECT FROM %[1]s WHERE id::text ~ '[13579]$|rome')",
		"is fit, but not published":           "SELECT freshet.unpublishable('%s'::regclass) IS NULL AND '%[1]s'::regclass NOT IN (SELECT prrelid FROM pg_publication_rel)",
	} {
		if ask[bool](t, conn, fmt.Sprintf(query, table)) {
			t.Errorf("%s %s", table, wrong)
		}
	}
	if _, err := conn.Exec(t.Context(), "UPDATE "+table+" SET status = 'done' WHERE id::text ~ '[02468]$|oslo'"); err != nil {
		t.Errorf("%s takes no update: %v", table, err)
	}
	if table != "zones" {
		if _, err := conn.Exec(t.Context(), "INSERT INTO "+table+" VALUES (11)"); postgres.SQLState(err) != "FR003" {
			t.Errorf("another shard's row in %s got %v", table, err)
		}
	}
}

func ask[T any](t *testing.T, conn *pgx.Conn, query string) (value T) {
	t.Helper()
	shardtest.Must(t, conn.QueryRow(t.Context(), query, pgx.QueryExecModeSimpleProtocol).Scan(&value))
	return value
}
