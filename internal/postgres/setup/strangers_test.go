package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAStrangersTriggerHoldsUpNoSetUp(t *testing.T) {
	t.Parallel()
	m := start(t, fourBuckets(), 0)
	stranger := pgtest.Connect(t, m.DSN)
	run(t, stranger, ownersCode+"CREATE TABLE bait (); CREATE TRIGGER bait BEFORE TRUNCATE ON bait EXECUTE FUNCTION freshet.interlock(); COMMIT; BEGIN; LOCK bait")
	pgtest.Exec(t, m, presentSetUp()+presentSetUp()+"SELECT freshet.publish()")
	run(t, stranger, "COMMIT")
	pgtest.Exec(t, m, presentSetUp())
	expect(t, m, "SELECT count(*) FROM pg_trigger WHERE tgname = 'bait'", "0")
}

func TestASetUpThatWasCutShortStillWaitsForATableThatWasCached(t *testing.T) {
	t.Parallel()
	spec := fourBuckets()
	spec.Tables = append(spec.Tables, config.Table{Name: "fares"})
	m := startWithSchema(t, spec, tripsSQL+"; CREATE TABLE fares (id bigint PRIMARY KEY)")
	pgtest.Exec(t, m, strings.SplitAfter(presentSetUp(), "\nCOMMIT;\n")[0])
	reader := pgtest.Connect(t, m.DSN)
	run(t, reader, "BEGIN; TABLE fares")
	ended := make(chan error, 1)
	go func() { ended <- m.Exec(t.Context(), presentSetUp()) }()
	shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'fares'::regclass AND mode = 'ShareUpdateExclusiveLock')")
	run(t, reader, "COMMIT")
	shardtest.Must(t, <-ended)
	expect(t, m, "SELECT count(*) FROM pg_trigger WHERE tgrelid = 'fares'::regclass", "0")
}

func TestAStrangersViewHoldsUpNoUpgrade(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL+";"+released.Format4.SetUp(t, 0))
	pgtest.Exec(t, m, ownersCode+pgtest.Value[string](t, m, `SELECT format('CREATE VIEW bait AS SELECT ARRAY[%s] AS names', string_agg(format('%L::regprocedure', oid), ', '))
		FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace`))
	pgtest.Exec(t, m, presentSetUp())
}

func TestARestoreWithoutPrivilegesOpensNoFunction(t *testing.T) {
	t.Parallel()
	side := pgtest.Start(t, pgtest.Options{}).Primary()
	restore(t, side, dump(t, start(t, fourBuckets(), 0), "--no-privileges"))
	pgtest.Exec(t, side, "CREATE ROLE visitor; GRANT USAGE ON SCHEMA freshet TO PUBLIC")
	const asVisitor = "SET SESSION AUTHORIZATION visitor; "
	calls := pgtest.Value[map[string]string](t, side, `SELECT json_object_agg(proname,
		format('SELECT freshet.%I(%s)', proname, (SELECT string_agg('NULL', ', ') FROM generate_series(1, pronargs))))
		FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND prosecdef AND prorettype::regtype::text NOT LIKE '%trigger'`)
	for name, call := range calls {
		switch name {
		case "admits_itself", "backup_id", "cluster_id", "disk_mark", "place_id": // An admission shows these to everyone.
		case "commit_waits":
			expectError(t, side, asVisitor+"SELECT 1 / freshet.commit_waits()::int", "division by zero")
		default:
			if definers[name] != everyone {
				expectError(t, side, asVisitor+call, "permission denied for function "+name)
			}
		}
	}
	const compiled = "SELECT xmin::text FROM pg_proc WHERE proname = 'compiled'"
	before := pgtest.Value[string](t, side, compiled)
	pgtest.Exec(t, side, asVisitor+"CREATE TEMP TABLE own (); CREATE TRIGGER own AFTER INSERT ON own EXECUTE FUNCTION freshet.follow_ownership(); INSERT INTO own DEFAULT VALUES")
	expect(t, side, compiled, before)
	pgtest.Exec(t, side, "SELECT freshet.close('{0}'); SET SESSION AUTHORIZATION freshet; SELECT freshet.runs()")
}

// Package rollout asks that with the application's role.
func TestAnyRoleMayAskWhichSessionsAreNotCommitting(t *testing.T) {
	t.Parallel()
	pgtest.Exec(t, start(t, fourBuckets(), 0), "CREATE ROLE app; "+asOwner+"SELECT freshet.not_committing()")
}

func TestAPartitionThatWasDetachedUnseenIsNotTakenForAStrangersTable(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, fourBuckets(), ownersCode+partitioned)
	pgtest.Exec(t, m, "DROP EVENT TRIGGER freshet; DROP EVENT TRIGGER freshet_lift; ALTER TABLE trips DETACH PARTITION early")
	run(t, pgtest.Connect(t, m.DSN), "BEGIN; TABLE early")
	expectError(t, m, "SET lock_timeout = '10ms'; SELECT freshet.publish()", "lock timeout")
}
