package fill_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

const (
	asOwner = "SET SESSION AUTHORIZATION app; "
	// ownersTable has a function that fails whatever the nodes' role runs it in.
	ownersTable = `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; ` + asOwner + `
		CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user <> 'freshet', 'ran as a node'; RETURN 0; END $$;
		CREATE TABLE t (id bigint PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES (1);
		ALTER TABLE part ADD CHECK (trap() = 0)`
	trappedIndex = "CREATE INDEX trapped ON part (id) WHERE trap() = 0"
)

// unseen is a change by the owner that the event triggers miss, like one from before the set-up.
func unseen(change string) string {
	return "ALTER EVENT TRIGGER freshet DISABLE; " + asOwner + change + "; RESET SESSION AUTHORIZATION; ALTER EVENT TRIGGER freshet ENABLE ALWAYS"
}

func TestAFillRunsNoCodeOfTheTablesOwner(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 1, ownersTable)
		for _, m := range f.Members {
			lease := f.lease(m, "t:1")
			lease.Member = route(m)
			for _, c := range []struct{ change, refusal, undo string }{
				{trappedIndex, "role app could run code", "DROP INDEX trapped"},
				{"CREATE STATISTICS trapped ON (id + trap()) FROM part", "role app could run code", "DROP STATISTICS trapped"},
				{`CREATE TABLE aside (id int) PARTITION BY HASH ((id + trap()));
					CREATE INDEX trapped ON part (id) WHERE satisfies_hash_partition('aside'::regclass, 1, 0, 1)`, "any role could run code", "DROP TABLE aside CASCADE"},
				{`CREATE TYPE city AS ENUM ('oslo'); CREATE FUNCTION spell(city) RETURNS text LANGUAGE sql IMMUTABLE RETURN trap()::text;
					CREATE CAST (city AS text) WITH FUNCTION spell; CREATE STATISTICS trapped ON (id::text || 'oslo'::city) FROM part`,
					"role app could run code", "DROP TYPE city CASCADE"},
				{"ALTER TABLE t RENAME TO old; CREATE VIEW t AS SELECT id FROM old WHERE trap() = 0", "no longer a table", "DROP VIEW t; ALTER TABLE old RENAME TO t"},
			} {
				for range fill.SettleAfter + 1 {
					f.expectRow(lease, `{"id":1}`)
				}
				f.exec(unseen(c.change))
				f.expectFailure(lease, c.refusal)
				f.exec("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; " + c.undo)
				shardtest.Await(t, "fills go on", func() bool { return f.fill(lease).Outcome == origin.Found })
			}
		}
	})
}

func TestAConnectionFromBeforeTheSetUpsUpgradeLooksForAnOwnersCodeAfterIt(t *testing.T) {
	t.Parallel()
	f := start(t, 0, ownersTable)
	f.exec("ALTER FUNCTION freshet.readable RENAME TO later;" +
		unseen("CREATE FUNCTION zero() RETURNS int LANGUAGE sql IMMUTABLE RETURN 0; CREATE INDEX ON part (id) WHERE zero() = 0"))
	lease := f.lease(f.Primary(), "t:1")
	f.expectRow(lease, `{"id":1}`)
	f.exec("ALTER FUNCTION freshet.later RENAME TO readable")
	shardtest.Await(t, "a refusal", func() bool { return strings.Contains(f.fill(lease).Error, "could run code") })
}

// A lock on the claims holds the fill between its check and its lookup, as a busy machine could.
func TestAFillRunsNoCodeThatAnOwnerAddsDuringIt(t *testing.T) {
	t.Parallel()
	f := start(t, 0, ownersTable)
	m := f.Primary()
	holder, owner := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	var got origin.Fill
	locked, ended := make(chan error, 1), make(chan error, 1)
	go onLoop(t)(func(task postgres.Task) {
		defer close(locked)
		ended <- fill.WaitingForLocks(t.Context(), task, f.lease(m, "t:2"), func() origin.Lease {
			_, _ = owner.Exec(t.Context(), "CREATE INDEX CONCURRENTLY trapped ON part (id) WHERE trap() = 0") // It is refused.
			_, err := holder.Exec(t.Context(), "BEGIN; LOCK freshet.ownership; "+asOwner+"REINDEX TABLE part")
			locked <- err
			return f.lease(m, "t:1")
		}, &got)
	})
	shardtest.Must(t, <-locked)
	shardtest.Await(t, "the fill waits, or gives up", func() bool {
		return len(ended) > 0 || pgtest.Value[bool](t, m, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'freshet.ownership'::regclass AND NOT granted)")
	})
	_, err := holder.Exec(t.Context(), "COMMIT")
	shardtest.Must(t, errors.Join(err, <-ended))
	if strings.Contains(got.Error, "ran as a node") || strings.Contains(got.Error, "could run code") {
		t.Error(got.Error)
	}
}

func TestWithNoEventTriggersAFillReadsOnlyATrustedOwnersTable(t *testing.T) {
	t.Parallel()
	f := start(t, 0, ownersTable)
	f.exec("DROP EVENT TRIGGER freshet")
	lease := f.lease(f.Primary(), "t:1")
	const remedy = "GRANT freshet TO app"
	f.expectFailure(lease, remedy)
	f.exec(remedy)
	shardtest.Await(t, "fills go on", func() bool { return f.fill(lease).Outcome == origin.Found })
}
