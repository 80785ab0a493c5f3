package fill

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/settings"
)

// freezeAfter sends the start of a pooled fill and a query, reads nothing, and waits for the table's lock to go.
// It takes away tcp_user_timeout, which does nothing on a Unix socket, or towards a pooler that is alive.
func freezeAfter(t *testing.T, query string) (timed bool, err error) {
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, "CREATE TABLE trips AS SELECT 1; GRANT SELECT ON trips TO PUBLIC")
	// The role's own limit is already running when the fill's is set.
	pgtest.Exec(t, m, `DO $$ BEGIN IF current_setting('transaction_timeout', true) IS NOT NULL THEN
		ALTER ROLE freshet SET transaction_timeout = '10min'; END IF; END $$`)
	frozen := pgtest.Connect(t, m.TierURL).PgConn()
	for _, sql := range []string{begin, transactionSettings, "SET LOCAL tcp_user_timeout = 0", "SET LOCAL statement_timeout = 0", query} {
		frozen.Frontend().SendParse(&pgproto3.Parse{Query: sql})
		frozen.Frontend().SendBind(&pgproto3.Bind{})
		frozen.Frontend().SendExecute(&pgproto3.Execute{})
	}
	if err := frozen.Frontend().Flush(); err != nil {
		t.Fatal(err)
	}
	const holds = "EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND relation = 'trips'::regclass)"
	const ended = "NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)"
	if err := m.Await(t.Context(), "the read", "SELECT "+holds+" OR "+ended, frozen.PID()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*settings.Patience)
	defer cancel()
	return pgtest.Value[bool](t, m, "SELECT current_setting('transaction_timeout', true) IS NOT NULL"),
		m.Await(ctx, "the lock to go", "SELECT NOT "+holds, frozen.PID())
}

func TestAPooledFillThatIsHalfSentGivesUpItsLock(t *testing.T) {
	t.Parallel()
	if timed, err := freezeAfter(t, "SELECT FROM public.trips"); !timed {
		knownbug.Expect(t, "TX3", err)
	} else if err != nil {
		t.Error(err)
	}
}

func TestAFillThatIsNeverReadOverAUnixSocketGivesUpItsLock(t *testing.T) {
	t.Parallel()
	_, err := freezeAfter(t, "SELECT repeat('x', 1000000) FROM public.trips, generate_series(1, 1000)")
	knownbug.Expect(t, "TX3", err)
}
