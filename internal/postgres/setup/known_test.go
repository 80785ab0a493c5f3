package setup_test

import (
	"context"
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// refusal runs SQL, which must succeed or fail for a given reason.
func refusal(t *testing.T, m *pgshard.Member, sql, reason string) error {
	t.Helper()
	err := m.Exec(t.Context(), sql)
	if err != nil && !strings.Contains(err.Error(), reason) {
		t.Fatal(err)
	}
	return err
}

func brokenIf(showed bool, how string) error {
	if showed {
		return errors.New(how)
	}
	return nil
}

func TestAnOwnersCodeRunsAsNeitherANodeNorAMover(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), "CREATE ROLE mover; "+ownersCode+tripsSQL+"; GRANT SELECT ON trips TO mover; CREATE INDEX ON trips (status) WHERE note() = 0")
	pgtest.Exec(t, m, moversGrants(t))
	for role, query := range map[string]string{pgshard.TierRole: "SELECT * FROM trips WHERE id = 0", "mover": "SELECT freshet.contents('{0}')"} {
		t.Run(role, func(t *testing.T) {
			got := said(t, m, "SET SESSION AUTHORIZATION "+role+"; "+query)
			knownbug.Expect(t, "owners-code", brokenIf(strings.Contains(got, "ran as "+role), "the owner's function ran as "+role))
		})
	}
}

func TestReadingAsTheOwnerRefusesNoCommand(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, command, reason string }{
		"a member without SET": {"CREATE ROLE admin IN ROLE pg_read_all_stats; GRANT app TO admin WITH SET false; GRANT CREATE ON DATABASE postgres TO admin",
			"SET SESSION AUTHORIZATION admin; " + presentSetUp(), "GRANT app TO admin WITH SET TRUE"},
		"forced row security": {presentSetUp() + "ALTER TABLE trips ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
			"SELECT freshet.digests('{0}')", "row-level security"},
		"a read-only transaction": {presentSetUp(), "BEGIN READ ONLY; SELECT freshet.digests('{0}')", "a read-only transaction cannot read"},
	} {
		t.Run(name, func(t *testing.T) {
			m := pgtest.Start(t, pgtest.Options{}).Primary()
			pgtest.Exec(t, m, ownersCode+tripsSQL+"; INSERT INTO trips VALUES (0)")
			pgtest.Exec(t, m, c.before)
			knownbug.Expect(t, "V303", refusal(t, m, c.command, c.reason))
		})
	}
}

func TestAStrangersTriggerHoldsUpNoSetUp(t *testing.T) {
	t.Parallel()
	m := start(t, fourBuckets(), 0)
	stranger := pgtest.Connect(t, m.DSN)
	run(t, stranger, ownersCode+"CREATE TABLE bait (); CREATE TRIGGER bait BEFORE TRUNCATE ON bait EXECUTE FUNCTION freshet.interlock(); COMMIT; BEGIN; LOCK bait")
	ended, waited := make(chan error, 1), false
	go func() { ended <- m.Exec(context.WithoutCancel(t.Context()), presentSetUp()) }()
	shardtest.Await(t, "the set-up ends, or waits for the stranger", func() bool {
		waited = pgtest.Value[bool](t, m, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'bait'::regclass AND NOT granted)")
		return waited || len(ended) > 0
	})
	run(t, stranger, "COMMIT")
	if err := <-ended; err != nil {
		if waited = strings.Contains(err.Error(), "lock timeout"); !waited {
			t.Fatal(err)
		}
	}
	knownbug.Expect(t, "strangers-trigger", brokenIf(waited, "the set-up waited for a table that was never cached"))
}

func TestARestoreWithoutPrivilegesOpensNoFunction(t *testing.T) {
	t.Parallel()
	side := pgtest.Start(t, pgtest.Options{}).Primary()
	restore(t, side, dump(t, start(t, fourBuckets(), 0), "--no-privileges"))
	pgtest.Exec(t, side, "CREATE ROLE visitor; GRANT USAGE ON SCHEMA freshet TO PUBLIC")
	const closeOne = "SET SESSION AUTHORIZATION visitor; SELECT freshet.compile_buckets('{0}')"
	err := refusal(t, side, closeOne, "permission denied")
	pgtest.Exec(t, side, presentSetUp())
	expectError(t, side, closeOne, "permission denied")
	knownbug.Expect(t, "restored-rights", brokenIf(err == nil, "any role may call the function that closes buckets"))
}

func TestADumpOfAnEarlierFormatIsRestoredOverItsUpgrade(t *testing.T) {
	t.Parallel()
	earlier, err := os.ReadFile("testdata/format4.sql")
	shardtest.Must(t, err)
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, tripsSQL+";"+string(earlier))
	// The statements with which the dump clears the way.
	before, _, _ := strings.Cut(string(dump(t, primary, "--clean", "--if-exists")), "\nCREATE ")
	drops := "BEGIN;" + strings.Join(regexp.MustCompile(`(?m)^(DROP|ALTER) .*;$`).FindAllString(before, -1), "") + "ROLLBACK"
	pgtest.Exec(t, primary, drops)
	pgtest.Exec(t, primary, setup.SQL(specOf(2), 0, pgshard.TierRole))
	if err = primary.Exec(t.Context(), drops); err != nil && !strings.Contains(err.Error(), "2BP01") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "U306", err)
}
