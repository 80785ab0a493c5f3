package setup_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Neither transaction sees the other's change, so neither can compile the new key together with the new routing.
func TestAKeyThatChangesDuringASetUpIsCheckedByTheNewRouting(t *testing.T) {
	t.Parallel()
	const change = "BEGIN; ALTER TABLE trips ADD part text NOT NULL DEFAULT 'a', DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (id, part)"
	cached, other := []config.Table{{Name: "trips", RouteBy: "id"}}, []config.Table{{Name: "riders"}}
	for name, test := range map[string]struct {
		before     []config.Table
		setUpLeads bool
	}{
		"a split, then the migration":         {cached, true},
		"the migration, then a split":         {cached, false},
		"a newly cached table is migrated":    {other, true},
		"a table in migration is then cached": {other, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, primary := specOf(2), pgtest.Start(t, pgtest.Options{}).Primary()
			spec.Tables = test.before
			pgtest.Exec(t, primary, tripsSQL+"; CREATE TABLE riders (id bigint PRIMARY KEY)")
			pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
			spec.Routing.Buckets, spec.Tables = 16, cached
			// The scan of the rows would lock the table.
			script := "SET freshet.check_rows = off;" + setup.SQL(spec, 0, pgshard.TierRole)
			opening, rest, _ := strings.Cut(script, "\nCOMMIT;\n")

			first, second := change, opening
			if test.setUpLeads {
				first, second = opening, change
			}
			if err := overlap(t, primary, first, second); err != nil && !test.setUpLeads {
				t.Logf("the set-up is run again, after: %v", err)
				rest = script
			} else if err != nil {
				t.Fatal(err)
			}
			pgtest.Exec(t, primary, rest)

			conn := pgtest.Connect(t, primary.DSN)
			release(t, primary, "{8}")
			expectNoToken(t, conn, "trips:8:a", "FR002")
			expectError(t, primary, "INSERT INTO trips VALUES (8)", "FR003")
			expectTokenOfKey(t, conn, "trips:0:a")
		})
	}
}

func TestASetUpThatWaitsForOneTablesMigrationHoldsUpNoWriteToAnother(t *testing.T) {
	t.Parallel()
	spec, primary := specOf(2), pgtest.Start(t, pgtest.Options{}).Primary()
	spec.Tables = []config.Table{{Name: "trips", RouteBy: "id"}, {Name: "users"}}
	pgtest.Exec(t, primary, tripsSQL+"; CREATE TABLE users (id bigint PRIMARY KEY)")
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	migration, writer, done := pgtest.Connect(t, primary.DSN), pgtest.Connect(t, primary.DSN), make(chan error, 1)
	run(t, writer, "SET lock_timeout = '1s'")
	for locked, other := range map[string]string{"trips": "users", "users": "trips"} {
		run(t, migration, "BEGIN; LOCK "+locked)
		spec.Routing.Buckets *= 2
		go func() { done <- primary.Exec(t.Context(), setup.SQL(spec, 0, pgshard.TierRole)) }()
		shardtest.AwaitSQL(t, primary, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		run(t, writer, "INSERT INTO "+other+" VALUES (0)")
		expectTokenOfKey(t, writer, other+":0")
		run(t, migration, "COMMIT")
		shardtest.Must(t, <-done)
	}
}

// overlap begins two transactions, the second of which may wait for the first, and then commits both. It returns the second's error.
func overlap(t *testing.T, server *pgshard.Member, first, second string) error {
	t.Helper()
	leader, follower, done := pgtest.Connect(t, server.DSN), pgtest.Connect(t, server.DSN), make(chan error, 1)
	run(t, leader, first)
	go func() {
		_, err := follower.Exec(t.Context(), second)
		done <- err
	}()
	shardtest.Await(t, "the second transaction has run, or waits", func() bool {
		return len(done) > 0 || pgtest.Value[bool](t, server, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	})
	run(t, leader, "COMMIT")
	err := <-done
	run(t, follower, "COMMIT")
	return err
}

func expectTokenOfKey(t *testing.T, conn *pgx.Conn, key string) {
	t.Helper()
	if part, err := askToken(t, conn, key); err != nil || len(part.Key) == 0 {
		t.Errorf("%s: got %+v and %v, want a token for the key", key, part, err)
	}
}
