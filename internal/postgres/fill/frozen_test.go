package fill_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/settings"
)

// freezeAfter has a filler use a route. It then sends the start of a pooled fill and a query, reads nothing, and waits for the table's
// lock to go. It takes away tcp_user_timeout, which does nothing on a Unix socket, or towards a pooler that is alive.
func freezeAfter(t *testing.T, route func(*pgshard.Member) string, query string) {
	f := start(t, 0, plainSQL)
	m := f.Primary()
	lease, target := f.lease(m, "t:1"), postgres.Target{Spec: f.spec}
	lease.Member = route(m)
	f.filler = fill.New(fill.Options{Run: onLoop(t), Targets: map[string]postgres.Target{m.TierURL: target, lease.Member: target}})
	defer f.filler.Close()
	f.expectRow(lease, `{"id":1,"status":"new","rev":0}`)
	// The role's own limit is already running when the fill's is set.
	pgtest.Exec(t, m, `DO $$ BEGIN IF current_setting('transaction_timeout', true) IS NOT NULL THEN
		ALTER ROLE freshet SET transaction_timeout = '10min'; END IF; END $$`)
	frozen := pgtest.Connect(t, m.TierURL+"&application_name=freshet:a:fill").PgConn()
	for _, sql := range []string{settings.Begin, fill.TransactionSettings, "SET LOCAL tcp_user_timeout = 0", "SET LOCAL statement_timeout = 0", query} {
		frozen.Frontend().SendParse(&pgproto3.Parse{Query: fill.Signature + sql})
		frozen.Frontend().SendBind(&pgproto3.Bind{})
		frozen.Frontend().SendExecute(&pgproto3.Execute{})
	}
	if err := frozen.Frontend().Flush(); err != nil {
		t.Fatal(err)
	}
	const holds = "EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND relation = 't'::regclass)"
	const ended = "NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)"
	if err := m.Await(t.Context(), "the read", "SELECT "+holds+" OR "+ended, frozen.PID()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*settings.Patience)
	defer cancel()
	shardtest.Must(t, m.Await(ctx, "the lock to go", "SELECT NOT "+holds, frozen.PID()))
	f.filler.Close()
	shardtest.AwaitSQL(t, m, "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE '%:timer')")
}

func TestAPooledFillThatIsHalfSentGivesUpItsLock(t *testing.T) {
	t.Parallel()
	freezeAfter(t, func(m *pgshard.Member) string { return startPooler(t, m) }, "SELECT FROM public.t")
}

func TestAFillThatIsNeverReadOverAUnixSocketGivesUpItsLock(t *testing.T) {
	t.Parallel()
	freezeAfter(t, func(m *pgshard.Member) string { return bySocket(t, m) }, "SELECT repeat('x', 1000000) FROM public.t, generate_series(1, 1000)")
}
