package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// In Turkish the lower case of I has no dot.
func TestTheListOfStandbysIsReadAlikeInEveryLocale(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	if !pgtest.Value[bool](t, primary, "SELECT EXISTS (SELECT FROM pg_collation WHERE collname = 'tr-x-icu')") {
		t.Skip("this build of PostgreSQL has no Turkish locale")
	}
	pgtest.Exec(t, primary, "CREATE DATABASE turkish TEMPLATE template0 ENCODING UTF8 LOCALE_PROVIDER icu ICU_LOCALE 'tr-TR'")
	conn := pgtest.Connect(t, primary.DSN+"&dbname=turkish")
	for _, script := range []string{tripsSQL, setup.SQL(specOf(1), 0, pgshard.TierRole)} {
		shardtest.Must(t, conn.PgConn().Exec(t.Context(), script).Close())
	}
	pgtest.Exec(t, primary, "ALTER SYSTEM SET synchronous_standby_names = 'FIRST 2 (a, b)'")
	shardtest.Must(t, primary.Stop(t.Context()))
	shardtest.Must(t, primary.Start(t.Context()))
	var awaited int
	shardtest.Must(t, pgtest.Connect(t, primary.DSN+"&dbname=turkish").QueryRow(t.Context(), "SELECT freshet.awaited()").Scan(&awaited))
	if awaited != 2 {
		t.Errorf("a token waits for %d replicas", awaited)
	}
}
