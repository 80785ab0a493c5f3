package setup_test

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/ticket"
)

const refresh = "REFRESH MATERIALIZED VIEW freshet.restored"

// viewJobs are what a job may do to every materialized view, in turn.
var viewJobs = []string{refresh, "REFRESH MATERIALIZED VIEW CONCURRENTLY freshet.restored", refresh + " WITH NO DATA", refresh, "VACUUM FULL freshet.restored"}

// restoreElsewhere restores a dump on a new server, but for the refresh with which that ends.
func restoreElsewhere(t *testing.T, original *pgshard.Member) *pgshard.Member {
	t.Helper()
	installation, err := pgbin.Find()
	shardtest.Must(t, err)
	restored := pgtest.Start(t, pgtest.Options{}).Primary()
	script, err := installation.Command("pg_dump", "--no-privileges", original.DSN).Output()
	shardtest.Must(t, err)
	before, after, found := bytes.Cut(script, []byte("\n"+refresh+";"))
	if !found {
		t.Fatal("the dump does not refresh the view")
	}
	restore := installation.Command("psql", "--set=ON_ERROR_STOP=1", restored.DSN)
	restore.Stdin = bytes.NewReader(append(before, after...))
	shardtest.Must(t, restore.Run())
	return restored
}

func TestOnlyARestoreDrawsANewNumber(t *testing.T) {
	t.Parallel()
	original := start(t, specOf(1), 0)
	restored := restoreElsewhere(t, original)
	expect(t, restored, "freshet.drawn_number()", "")
	pgtest.Exec(t, restored, refresh)
	expect(t, original, "freshet.drawn_number()", "0")
	expect(t, restored, "freshet.drawn_number() > 0", "true")

	const derived = "SELECT concat_ws(' ', freshet.drawn_number(), freshet.contents_id(), freshet.restore_mark(), freshet.run_key())"
	for _, m := range []*pgshard.Member{original, restored} {
		want := pgtest.Value[string](t, m, derived)
		for _, job := range viewJobs {
			pgtest.Exec(t, m, job)
			if got := pgtest.Value[string](t, m, derived); got != want {
				t.Errorf("%s counts as a restore: %s became %s", job, want, got)
			}
		}
	}
}

func TestAJobOnEveryViewNeitherHoldsUpNorLosesATicket(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	first := s.write()
	s.crash()
	job := pgtest.Connect(t, s.Primary().DSN)
	run(t, job, "BEGIN; "+refresh+" WITH NO DATA")
	during := s.play(s.connect(), "SET lock_timeout = '1s'; "+insertWithTicket)
	run(t, job, "COMMIT")
	emptied := s.write()
	run(t, job, refresh)
	last := s.write()
	s.crash()
	s.expectVerdict(ticket.Kept, first, during, emptied, last)
	if emptied.Database != first.Database || last.Database != first.Database {
		t.Errorf("the tickets name the databases %d, %d and %d", first.Database, emptied.Database, last.Database)
	}
}

// foldedCallsSQL has a query for each function whose value a plan may hold. A shard's jsonb is the only argument that matters to any so far.
const foldedCallsSQL = `SELECT array_agg(format('SELECT concat(%s(%s))', oid::regproc, (
    SELECT string_agg(CASE type WHEN 'jsonb' THEN 'freshet.compiled()' WHEN 'boolean' THEN 'false' ELSE 'NULL::' || type END, ', ' ORDER BY place)
    FROM unnest(proargtypes::regtype[]::text[]) WITH ORDINALITY AS argument(type, place))))
  FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND provolatile = 'i'`

// folded returns what each query gives a session, which keeps its plans. Some fail for their NULLs.
func folded(t *testing.T, conn *pgx.Conn, queries []string) map[string]string {
	t.Helper()
	values := map[string]string{}
	for _, query := range queries {
		var value string
		if conn.QueryRow(t.Context(), query).Scan(&value) == nil {
			values[query] = value
		}
	}
	return values
}

func TestNoPlanKeepsAValueThatARestoreOrARefreshHasChanged(t *testing.T) {
	t.Parallel()
	m := restoreElsewhere(t, start(t, specOf(1), 0))
	// A later release's function must be covered too, with no word to freshet.note_restore.
	pgtest.Exec(t, m, "CREATE FUNCTION freshet.later() RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT concat(freshet.database_id(), freshet.contents_id())'")
	queries, old := pgtest.Value[[]string](t, m, foldedCallsSQL), pgtest.Connect(t, m.DSN)
	const noteRestore, ticketHead = "SELECT freshet.note_restore()", "SELECT concat(freshet.ticket_head(freshet.compiled()))"
	for _, change := range append([]string{refresh, noteRestore}, viewJobs...) {
		before := folded(t, old, queries)
		pgtest.Exec(t, m, change)
		kept, fresh := folded(t, old, queries), folded(t, pgtest.Connect(t, m.DSN), queries)
		for query := range fresh {
			if kept[query] != fresh[query] {
				t.Errorf("after %s, %s gives an old session %s and a new one %s", change, query, kept[query], fresh[query])
			}
		}
		if change == noteRestore && fresh[ticketHead] == before[ticketHead] {
			t.Errorf("tickets begin with %q as before", fresh[ticketHead])
		}
	}
}
