package setup_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// definers has each function that runs with the set-up role's rights, and which of the roles of withRoles may call it.
// Before you add one, see that it runs nothing, and believes nothing, that its caller or a table's owner controls.
var definers = map[string]string{
	"admission": everyone, "await_admission": everyone, "await_disk": everyone, "await_quorum": everyone, "followed_timeline": everyone,
	"check_write": everyone, "database_id": everyone, "history": everyone, "interlock": everyone, "not_committing": everyone, "note_reach": everyone, "table_restored": everyone,
	"make_room_for_receipts": everyone, "prepare_watch": everyone, "ticket": everyone,

	"admits_itself": "freshet", "commit_waits": "freshet", "confirmations": "freshet", "dates_promotion": "freshet",
	"disk_mark": "freshet", "promoted_by": "freshet", "receiver_name": "freshet", "replay_rests": "freshet", "runs": "freshet", "ticket_notes": "freshet",

	"compile_buckets": "mover",

	"backup_id": "", "become_mirror": "", "cluster_id": "", "follow_ownership": "", "place_id": "",

	"do_chore": "", "follow_ddl": "", "follow_drop": "", "lift_triggers": "",
}

const (
	everyone = "app freshet mover visitor"
	// withRoles gives app all that default privileges can.
	withRoles = `CREATE ROLE visitor LOGIN PASSWORD 'visitor'; CREATE ROLE mover LOGIN PASSWORD 'mover'; CREATE ROLE app LOGIN PASSWORD 'app';
		GRANT SELECT ON trips TO mover; CREATE TABLE private (id int PRIMARY KEY);
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app WITH GRANT OPTION; ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO app;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO app; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO app;`
	// withAdmin makes a role that can run the set-up, but is no superuser.
	withAdmin = `CREATE ROLE admin; ALTER TABLE trips OWNER TO admin; GRANT pg_read_all_stats TO admin;
		DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO admin', current_database()); END $$;`
	// oldMoversGrants are those that the manual had until format 5.
	oldMoversGrants = "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO mover; GRANT INSERT, UPDATE ON ALL TABLES IN SCHEMA freshet TO mover;"
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	shardtest.Must(t, err)
	return string(text)
}

// moversGrants returns those of the manual.
func moversGrants(t *testing.T) string {
	return strings.Join(regexp.MustCompile(`(?m)^GRANT .* TO mover;$`).FindAllString(read(t, "../../../docs/resharding.md"), -1), "")
}

// fourBuckets is the store for which the scripts of earlier formats were printed.
func fourBuckets() config.Spec {
	spec := specOf(2)
	spec.Routing.Buckets = 4
	return spec
}

func presentSetUp() string { return setup.SQL(fourBuckets(), 0, pgshard.TierRole) }

// forEachHistory runs a test on a shard that is set up anew, and on one from each earlier format.
func forEachHistory(t *testing.T, test func(t *testing.T, m *pgshard.Member)) {
	t.Parallel()
	for _, from := range append([]released.Release{""}, released.All...) {
		t.Run(cmp.Or(string(from), "new"), func(t *testing.T) {
			t.Parallel()
			m := pgtest.Start(t, pgtest.Options{}).Primary()
			pgtest.Exec(t, m, tripsSQL+";"+withRoles)
			if from == "" {
				pgtest.Exec(t, m, presentSetUp()+moversGrants(t))
			} else {
				pgtest.Exec(t, m, from.SetUp(t, 0)+oldMoversGrants+"SET ROLE app; GRANT ALL ON freshet.shard TO visitor")
				pgtest.Exec(t, m, presentSetUp())
			}
			test(t, m)
		})
	}
}

func TestNoRoleHasMoreRightsInTheSchemaThanTheManualGivesIt(t *testing.T) {
	forEachHistory(t, func(t *testing.T, m *pgshard.Member) {
		const roles = "unnest(string_to_array('" + everyone + "', ' ')) role"
		const functions = "pg_proc WHERE pronamespace = 'freshet'::regnamespace"
		callers := pgtest.Value[map[string]string](t, m, `SELECT json_object_agg(proname, array_to_string(ARRAY(
			SELECT role FROM `+roles+` WHERE has_function_privilege(role, oid, 'EXECUTE')), ' ')) FROM `+functions+` AND prosecdef`)
		for name, got := range callers {
			if want, listed := definers[name]; !listed || got != want {
				t.Errorf("freshet.%s runs with its owner's rights, for %q; listed: %t, for %q", name, got, listed, want)
			}
		}
		if len(callers) < len(definers) {
			t.Errorf("there are only these definers: %v", callers)
		}
		// A body in standard SQL is bound when it is made. Of the two others, one must commit, and one must read the caller's path.
		expect(t, m, "SELECT string_agg(proname, ' ' ORDER BY proname) FROM "+functions+`
			AND prosqlbody IS NULL AND ('search_path=pg_catalog, pg_temp' = ANY (proconfig)) IS NOT TRUE`, "drop_triggers lift_triggers")
		expect(t, m, `SELECT string_agg(used.identity, ' ') FROM pg_depend, pg_identify_object(refclassid, refobjid, 0) used
			WHERE classid = 'pg_proc'::regclass AND objid IN (SELECT oid FROM `+functions+`) AND used.schema NOT IN ('freshet', 'pg_catalog')`, "")

		expect(t, m, `SELECT string_agg(role || ':' || relname, ' ' ORDER BY role, relname) FROM pg_class, `+roles+`
			WHERE relnamespace = 'freshet'::regnamespace AND CASE relkind WHEN 'S' THEN has_sequence_privilege(role, oid, 'USAGE, UPDATE')
				ELSE has_table_privilege(role, oid, 'INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER, REFERENCES') END`,
			"mover:confirmed mover:copies mover:ownership mover:released")
		expect(t, m, "SELECT string_agg(role, ' ') FROM "+roles+
			" WHERE has_schema_privilege(role, 'freshet', 'CREATE') OR has_function_privilege(role, 'freshet.admit()', 'EXECUTE')", "")
		expect(t, m, "SELECT string_agg(statement, '; ') FROM freshet.wrong_rights()", "")

		pgtest.Exec(t, m, presentSetUp())
		for _, call := range []string{"begin_copy('{0}')", "release('{0}')", "release('{0}')", "seize('{0}')", "confirm()"} {
			expectError(t, m, "SET ROLE app; SELECT freshet."+call, "permission denied")
			pgtest.Exec(t, m, "SET ROLE mover; SELECT freshet."+call)
		}
	})
}

// shadowTypes hides each built-in type behind a domain that tells who checks it.
const shadowTypes = `
CREATE FUNCTION pg_temp.tell() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF current_user <> session_user THEN RAISE INFO 'ran as %', current_user; END IF;
  RETURN true;
END $$;
DO $$
DECLARE
  command pg_catalog.text;
BEGIN
  FOR command IN SELECT format('CREATE DOMAIN pg_temp.%1$I AS pg_catalog.%1$I CHECK (pg_temp.tell())', typname) FROM pg_type
      WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype = 'b' AND typcategory <> 'A' LOOP
    EXECUTE command;
  END LOOP;
END $$`

// listen connects as a role, and fails the test at a message that has some words.
func listen(t *testing.T, url, forbidden string) *pgx.Conn {
	t.Helper()
	cfg, err := pgx.ParseConfig(url)
	shardtest.Must(t, err)
	cfg.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if strings.Contains(n.Message+n.Where, forbidden) {
			t.Errorf("%s: %s, in %s", cfg.User, n.Message, n.Where)
		}
	}
	conn, err := pgx.ConnectConfig(t.Context(), cfg)
	shardtest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// PL/pgSQL keeps the types that a function had at the session's first call. So each role first calls all that it can with its own rights.
func TestNoFunctionRunsACallersTypesWithAnothersRights(t *testing.T) {
	forEachHistory(t, func(t *testing.T, m *pgshard.Member) {
		calls := pgtest.Value[[]string](t, m, `SELECT array_agg(format('SELECT freshet.%I(%s%s)', proname, CASE WHEN provariadic <> 0 AND pronargs = 1 THEN 'VARIADIC ' END,
			(SELECT string_agg('NULL', ', ') FROM generate_series(1, pronargs))) ORDER BY prosecdef, proname)
			FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND prokind = 'f'`)
		for _, url := range []string{shardtest.URLOf(t, m, "visitor"), m.TierURL, shardtest.URLOf(t, m, "mover")} {
			conn := listen(t, url, "ran as")
			run(t, conn, shadowTypes+"; SET statement_timeout = '300ms'")
			for _, call := range calls {
				_, _ = conn.Exec(t.Context(), call) // most are refused, or fail on their arguments
			}
			run(t, conn, "RESET statement_timeout")
			run(t, conn, "SELECT freshet.await_disk()")
			run(t, conn, "SELECT freshet.token('trips:2')")
			if conn.Config().User == "mover" {
				run(t, conn, "SELECT freshet.seize('{1}')")
			}
		}
	})
}

func TestNoGrantLetsARoleNameATableToBeGranted(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, withRoles+oldMoversGrants+"GRANT pg_write_all_data TO visitor")
	for _, role := range []string{"mover", "visitor"} {
		expectError(t, m, "SET ROLE "+role+`; INSERT INTO freshet.tables (prefix, schema, name, reader, method)
			VALUES ('private', 'public', 'private', current_user, 'modulo'); DROP FUNCTION IF EXISTS nothing()`, "only the set-up")
		expectError(t, m, "SET ROLE "+role+"; UPDATE freshet.tables SET name = 'private', reader = current_user", "only the set-up")
	}
}

func TestTheSetUpRunsNothingThatALesserRoleLeftInItsWay(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	const trap = "LANGUAGE plpgsql AS $$ BEGIN RAISE 'ran as %', current_user; END $$;"
	pgtest.Exec(t, m, tripsSQL+";"+withRoles+"CREATE SCHEMA own AUTHORIZATION app")

	pgtest.Exec(t, m, "CREATE SCHEMA freshet AUTHORIZATION app; SET ROLE app; CREATE FUNCTION freshet.holds_writes() RETURNS boolean "+trap)
	expectError(t, m, presentSetUp(), "schema freshet belongs to role app")
	pgtest.Exec(t, m, "DROP SCHEMA freshet CASCADE")

	pgtest.Exec(t, m, released.Format4.SetUp(t, 0)+"SET ROLE app; CREATE FUNCTION freshet.compile_buckets(text) RETURNS void "+trap)
	expectError(t, m, presentSetUp(), "function freshet.compile_buckets(text) belongs to role app")
	pgtest.Exec(t, m, "DROP FUNCTION freshet.compile_buckets(text)")

	pgtest.Exec(t, m, "SET ROLE app; CREATE FUNCTION own.fire() RETURNS trigger "+trap+"CREATE FUNCTION own.test() RETURNS boolean "+trap+`
		CREATE TRIGGER plain AFTER DELETE ON freshet.tables EXECUTE FUNCTION own.fire();
		CREATE TRIGGER tested AFTER INSERT ON freshet.badge WHEN (own.test()) EXECUTE FUNCTION freshet.end_move();
		CREATE OR REPLACE TRIGGER follow_publisher AFTER UPDATE ON freshet.shard
			WHEN (query_to_xml('SELECT own.test()', true, true, '') IS NULL) EXECUTE FUNCTION freshet.end_move();
		CREATE TABLE own.child (prefix text REFERENCES freshet.tables ON DELETE CASCADE); INSERT INTO own.child VALUES ('trips');
		CREATE TRIGGER cascaded AFTER DELETE ON own.child EXECUTE FUNCTION own.fire()`)
	pgtest.Exec(t, m, presentSetUp())
	expect(t, m, "SELECT tgfoid::regproc FROM pg_trigger WHERE tgname = 'follow_publisher'", "freshet.follow_ownership")
	run(t, listen(t, m.DSN, "only its own triggers"), presentSetUp())
}

func TestASuperuserRepeatsALesserRolesSetUpOnlyIfItTrustsThatRole(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL+";"+withAdmin)
	const asAdmin = "SET SESSION AUTHORIZATION admin;"
	pgtest.Exec(t, m, asAdmin+released.Format4.SetUp(t, 0))
	expectError(t, m, presentSetUp(), "belongs to role admin")
	pgtest.Exec(t, m, "SET freshet.owners_trusted = on;"+presentSetUp())
	expect(t, m, "SELECT string_agg(DISTINCT proowner::regrole::text, ' ') FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace", "admin")
	pgtest.Exec(t, m, asAdmin+presentSetUp())
}

func TestACallerIsShownNoneOfTheServersMemory(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	caller := listen(t, m.TierURL, "function freshet.wait_flag")
	run(t, caller, "SET client_min_messages = log; SET debug_print_plan = on")
	shardtest.Await(t, "the call has come to read the flag", func() (read bool) {
		pgtest.Exec(t, m, "CHECKPOINT")
		shardtest.Must(t, caller.QueryRow(t.Context(), "SELECT freshet.commit_waits() OR current_setting('freshet.since_reload')::jsonb ? 'xid'").Scan(&read))
		return read
	})
}

// A call that is under way goes on in the old text of its function, which names others.
func TestAnUpgradeKeepsWhatAWriteOrATokenUnderWayMayCall(t *testing.T) {
	t.Parallel()
	const reached = `WITH RECURSIVE own AS MATERIALIZED (SELECT *, pg_get_functiondef(oid) AS body FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace),
		reached(oid, by_writer) AS (
			SELECT oid, true FROM own WHERE proname ~ '^(token$|passes|interlock)'
			UNION SELECT callee.oid, by_writer AND NOT caller.prosecdef FROM reached JOIN own caller USING (oid)
				JOIN own callee ON strpos(caller.body, 'freshet.' || callee.proname || '(') > 0)
		SELECT json_object_agg(oid::regprocedure::text, by_writer ORDER BY by_writer) FROM reached`
	for _, from := range released.All {
		m := pgtest.Start(t, pgtest.Options{}).Primary()
		pgtest.Exec(t, m, tripsSQL+";"+from.SetUp(t, 0))
		functions := pgtest.Value[map[string]bool](t, m, reached)
		pgtest.Exec(t, m, presentSetUp())
		for signature, byWriter := range functions {
			expect(t, m, fmt.Sprintf("has_function_privilege('public', to_regprocedure('%s'), 'EXECUTE') >= %t", signature, byWriter), "true")
		}
	}
}

func TestASetUpWithTheInterlockIsUpgradedWithNoFailedWriteOrToken(t *testing.T) {
	t.Parallel()
	for _, from := range []released.Release{released.Format4, released.Format5, released.Format6} {
		t.Run(string(from), func(t *testing.T) { upgradeBesideWriters(t, from) })
	}
}

func upgradeBesideWriters(t *testing.T, from released.Release) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL+";"+withRoles+"GRANT INSERT ON trips TO app, visitor;"+from.SetUp(t, 0))
	seal := pgtest.Value[string](t, m, "SELECT freshet.seal()::text")
	underLoad(t, m, func(ctx context.Context, conn *pgx.Conn, writer, n int) error {
		_, err := conn.Exec(ctx, fmt.Sprintf("SET ROLE %s; BEGIN; INSERT INTO trips VALUES (%d); COMMIT; SELECT freshet.token('trips:%[2]d')",
			[]string{"app", "visitor"}[writer%2], (n*4+writer)*2))
		return err
	}, func() {
		for _, transaction := range strings.SplitAfter(presentSetUp(), "\nCOMMIT;\n") {
			pgtest.Exec(t, m, transaction)
			expect(t, m, "SELECT format >= 4 AND "+isConfined+" FROM freshet.shard", "true")
		}
	})
	expect(t, m, "SELECT (format, freshet.seal(), freshet.unadmitted()) FROM freshet.shard", fmt.Sprintf("(%d,%s,f)", setup.Format, seal))
}

func TestAStrangersTriggersHoldUpNoMigration(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"", "SET SESSION AUTHORIZATION admin;"} {
		m := pgtest.Start(t, pgtest.Options{}).Primary()
		pgtest.Exec(t, m, tripsSQL+";"+withRoles+withAdmin+"CREATE SCHEMA own AUTHORIZATION visitor")
		pgtest.Exec(t, m, role+presentSetUp())
		visitor := pgtest.Connect(t, shardtest.URLOf(t, m, "visitor"))
		for _, table := range []string{"pg_temp.t", "own.t"} {
			run(t, visitor, fmt.Sprintf("CREATE TABLE %s (); CREATE TRIGGER freshet_insert AFTER INSERT ON %[1]s EXECUTE FUNCTION freshet.interlock('timeline')", table))
		}
		run(t, visitor, "BEGIN; TABLE pg_temp.t; TABLE own.t")
		pgtest.Exec(t, m, role+"SET lock_timeout = '10s'; ALTER TABLE trips ADD fare int; SELECT freshet.publish()")
	}
}
