package setup_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// ticketing is shard 0 of two, with tickets. It owns the even ids, and role app may write them.
type ticketing struct {
	*pgshard.Shard
	t       testing.TB
	spec    config.Spec
	lastRow int
}

func startTicketing(t testing.TB, opts pgtest.Options, changes ...func(*config.Spec)) *ticketing {
	t.Helper()
	if opts.Settings == nil {
		opts.Settings = map[string]string{"max_prepared_transactions": "4"}
	}
	started := shardtest.Start(t, opts)
	s := &ticketing{Shard: started.Shard, t: t, spec: started.Spec, lastRow: 1000}
	s.spec.Shards = append(s.spec.Shards, config.Shard{})
	for _, change := range changes {
		change(&s.spec)
	}
	s.exec(tripsSQL + "; CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON trips TO app")
	s.setUp()
	return s
}

func (s *ticketing) setUp() {
	s.exec(setup.SQL(s.spec, 0, pgshard.TierRole))
}

func (s *ticketing) exec(sql string) {
	s.t.Helper()
	pgtest.Exec(s.t, s.Primary(), sql)
}

func (s *ticketing) connect() *pgx.Conn {
	return pgtest.Connect(s.t, shardtest.URLOf(s.t, s.Primary(), "app"))
}

// written is a ticket, and the row of its own that says what its verdict must be.
type written struct {
	row int
	token.Part
}

func (s *ticketing) newRow() int {
	s.lastRow += 2
	return s.lastRow
}

const insertWithTicket = "INSERT INTO trips VALUES (:row) RETURNING freshet.ticket('trips:' || id)"

// play runs statements with a new row's id for :row, and returns the last ticket that they give.
func (s *ticketing) play(conn *pgx.Conn, script string) written {
	s.t.Helper()
	w := written{row: s.newRow()}
	results, err := conn.PgConn().Exec(s.t.Context(), strings.ReplaceAll(script, ":row", fmt.Sprint(w.row))).ReadAll()
	shardtest.Must(s.t, err)
	var text string
	for _, result := range results {
		if len(result.Rows) > 0 && strings.HasPrefix(string(result.Rows[0][0]), "f2.") {
			text = string(result.Rows[0][0])
		}
	}
	w.Part = parseTicket(s.t, text)
	return w
}

func (s *ticketing) write() written {
	s.t.Helper()
	conn := s.connect()
	defer conn.Close(s.t.Context())
	return s.play(conn, insertWithTicket)
}

func parseTicket(t testing.TB, text string) token.Part {
	t.Helper()
	parts, err := token.Parse(nil, []byte(text))
	if err != nil || len(parts) != 1 || !parts[0].IsTicket() {
		t.Fatalf("%q: %v", text, err)
	}
	return parts[0]
}

// judgeTickets returns a function that judges as a node would, with the nodes' role.
func judgeTickets(t testing.TB, m *pgshard.Member) func(*token.Part) ticket.Verdict {
	t.Helper()
	conn := pgtest.Connect(t, m.TierURL)
	var notes []ticket.Note
	shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT freshet.ticket_notes()").Scan(&notes))
	var page *ticket.Page
	return func(part *token.Part) ticket.Verdict {
		if ticket.Judge(part, notes, page) == ticket.NeedsPage {
			shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT freshet.ticket_page($1)", part.ID.Page()).Scan(&page))
		}
		return ticket.Judge(part, notes, page)
	}
}

// expectVerdict checks the primary's verdict on each ticket, and that the rows bear it out.
func (s *ticketing) expectVerdict(want ticket.Verdict, writes ...written) {
	s.t.Helper()
	judge := judgeTickets(s.t, s.Primary())
	for _, w := range writes {
		there := pgtest.Value[bool](s.t, s.Primary(), "SELECT EXISTS (SELECT FROM trips WHERE id = $1)", w.row)
		if got := judge(&w.Part); got != want || there != (want == ticket.Kept) {
			s.t.Errorf("%s is %v, and its row is there: %t; want %v", token.Append(nil, []token.Part{w.Part}), got, there, want)
		}
	}
}

func TestATicketNamesItsShardItsRunAndItsTransaction(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	conn := s.connect()
	run(t, conn, "BEGIN")
	before := ask[uint64](t, conn, "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint")
	got := s.play(conn, insertWithTicket)
	id, after := ask[ticket.ID](t, conn, "SELECT pg_current_xact_id()::text::bigint"), ask[uint64](t, conn, "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint")
	run(t, conn, "COMMIT")
	old := parse(t, ask[string](t, conn, fmt.Sprintf("SELECT freshet.token('trips:%d')", got.row)))[0]
	want := token.Part{
		Kind: token.Pending, Badge: old.Badge, Database: old.Database, Epoch: old.Epoch, Position: wal.Position{Timeline: 1, LSN: got.Mark()}, ID: id, Key: old.Key,
		Incarnation: token.IncarnationOf(pgtest.Value[origin.ServerTime](t, s.Primary(), "SELECT freshet.booted()")), Exact: true,
	}
	if !reflect.DeepEqual(got.Part, want) || old.Badge == 0 || old.Database == 0 || uint64(got.Mark()) <= before || uint64(got.Mark()) >= after {
		t.Errorf("got %+v, want %+v with a mark between %d and %d", got.Part, want, before, after)
	}
}

func TestATicketNamesKeysOnlyWhereItSafelyCan(t *testing.T) {
	t.Parallel()
	conn := startTicketing(t, pgtest.Options{}).connect()
	for arguments, want := range map[string]string{
		"":                                "*",
		"'trips:2'":                       "trips:2",
		"'trips:2', 'trips:4', 'trips:6'": "trips:2 trips:4 trips:6",
		"VARIADIC '[5:5]={trips:2}'":      "trips:2",
		"VARIADIC '{{trips:2}}'":          "trips:2",
		"'trips:02'":                      "*",
		"'trips:2', 'rides:2', 'trips:4'": "*",
		"'trips:2', NULL":                 "*",
		"NULL":                            "*",
		"VARIADIC NULL":                   "*",
		"VARIADIC ARRAY(SELECT 'trips:' || 2 * n FROM generate_series(1, 20) n)": "*",
	} {
		var keys []string
		for text := range strings.SplitSeq(ask[string](t, conn, "SELECT freshet.ticket("+arguments+")"), ",") {
			key, _ := token.DecodeKey(nil, parseTicket(t, text).Key)
			if len(key) == 0 {
				key = []byte("*")
			}
			keys = append(keys, string(key))
		}
		if got := strings.Join(keys, " "); got != want {
			t.Errorf("freshet.ticket(%s) is for %s, want %s", arguments, got, want)
		}
	}
}

func expectNoTicket(t *testing.T, conn *pgx.Conn, sql, reason string) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("%s: got %v, want %q", sql, err, reason)
	}
	run(t, conn, "ROLLBACK")
}

func TestARefusedTicketTakesItsWriteBack(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{Replicas: 1})
	conn := s.connect()
	s.play(conn, insertWithTicket) // The plans are made, and the usual way is open.
	const insert = "INSERT INTO trips VALUES (2) RETURNING "
	for _, level := range []string{"off", "local", "remote_write"} {
		expectNoTicket(t, conn, "BEGIN; SET LOCAL synchronous_commit = "+level+"; "+insert+"freshet.ticket()", "synchronous_commit = "+level)
	}
	s.play(conn, "BEGIN; SET LOCAL synchronous_commit = remote_apply; "+insertWithTicket+"; COMMIT")
	const misrouted = "no ticket: trips:1 is in bucket 1, which shard 0 does not own (SQLSTATE FR003)"
	expectNoTicket(t, conn, insert+"freshet.ticket('trips:1')", misrouted)
	expectNoTicket(t, conn, insert+"freshet.ticket('misspelled', 'trips:1')", misrouted)
	expectNoTicket(t, conn, "BEGIN READ ONLY; SELECT freshet.ticket()", "read-only transaction")
	shardtest.Must(t, s.CatchUp(t.Context()))
	expectError(t, s.Members[1], "SELECT freshet.ticket()", "this is a replica")

	setStandbyNames(t, s.Primary(), "")
	shardtest.Await(t, "the session has the setting", func() bool { return ask[string](t, conn, "SHOW synchronous_standby_names") == "" })
	expectNoTicket(t, conn, insert+"freshet.ticket()", "synchronous_standby_names is empty")
	expect(t, s.Primary(), "SELECT count(*) FROM trips WHERE id = 2", "0")
}

func TestAServerGivesNoTicketUntilItIsAdmitted(t *testing.T) {
	t.Parallel()
	for _, interlock := range []config.Interlock{"", config.InterlockOff} {
		s := startTicketing(t, pgtest.Options{Replicas: 1, Async: true}, func(spec *config.Spec) { spec.Shards[0].Interlock = interlock })
		kept := s.write()
		shardtest.Must(t, s.CatchUp(t.Context()))
		s.Primary().Kill()
		shardtest.Must(t, s.Promote(t.Context(), s.Members[1]))
		if interlock.On() {
			expectNoTicket(t, s.connect(), "SELECT freshet.ticket()", held)
			s.exec("SELECT freshet.admit()")
		}
		s.expectVerdict(ticket.Kept, kept, s.write())
	}
}

func TestATicketFollowsAMoveSinceItsTransactionBegan(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	conn := s.connect()
	before := s.play(conn, insertWithTicket)
	run(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	shardtest.Release(t, s.Primary(), "{0}")
	if got := s.play(conn, "SELECT freshet.ticket()"); got.Epoch <= before.Epoch {
		t.Errorf("the epoch is still %d", got.Epoch)
	}
	expectNoTicket(t, conn, "SELECT freshet.ticket('trips:10')", "which shard 0 does not own")
	// The old shard's verdict decides, and its rows may be gone.
	s.crash()
	s.expectVerdict(ticket.Kept, before)
}

// This is why a node may not go by the epoch of a pending part.
func TestATakeCanComeBetweenATicketAndItsWrite(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	conn := s.connect()
	early := s.play(conn, "BEGIN; SELECT freshet.ticket()")
	s.exec("SELECT freshet.seize('{1}')")
	run(t, conn, "INSERT INTO trips VALUES (1); COMMIT")
	if later := s.write(); later.Epoch <= early.Epoch {
		t.Errorf("the epochs are %d and %d", early.Epoch, later.Epoch)
	}
}

func TestATicketWorksInAnyTransaction(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	conn := s.connect()
	const insert = "INSERT INTO trips VALUES (:row)"
	var kept []written
	for _, script := range []string{
		insertWithTicket,
		"/* a comment */ " + insertWithTicket + " -- and another",
		"BEGIN; " + insert + "; SELECT freshet.ticket(); COMMIT",
		"BEGIN; SELECT freshet.ticket(); " + insert + "; COMMIT",
		"BEGIN; SAVEPOINT s; SELECT freshet.ticket(); ROLLBACK TO s; " + insert + "; COMMIT",
		"BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; " + insertWithTicket + "; RELEASE s; COMMIT",
		"WITH w AS (" + insert + ") SELECT freshet.ticket()",
		"BEGIN; SET LOCAL search_path = ''; SET LOCAL debug_parallel_query = on; INSERT INTO public.trips VALUES (:row); SELECT freshet.ticket(); COMMIT",
	} {
		kept = append(kept, s.play(conn, script))
	}
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec} {
		kept = append(kept, s.writeWithParameters(conn, mode))
	}
	s.exec("CREATE SEQUENCE own START 7; GRANT ALL ON own TO app")
	if last := ask[int](t, conn, "SELECT lastval() FROM (SELECT nextval('own'), freshet.ticket() OFFSET 0) first"); last != 7 {
		t.Errorf("lastval is %d", last)
	}
	s.crash()
	s.expectVerdict(ticket.Kept, kept...)
}

func (s *ticketing) writeWithParameters(conn *pgx.Conn, mode pgx.QueryExecMode) written {
	s.t.Helper()
	row, text := s.newRow(), ""
	shardtest.Must(s.t, conn.QueryRow(s.t.Context(), "INSERT INTO trips VALUES ($1) RETURNING freshet.ticket($2)", mode, row, fmt.Sprint("trips:", row)).Scan(&text))
	return written{row, parseTicket(s.t, text)}
}

func TestATicketWorksThroughPgBouncer(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	url := shardtest.StartPooler(t, s.Primary(), "app")
	conn, other := pgtest.Connect(t, url), pgtest.Connect(t, url)
	open := s.play(other, "BEGIN; "+insertWithTicket) // It makes the pooler open a second backend.
	kept := []written{open, s.writeWithParameters(conn, pgx.QueryExecModeExec)}
	run(t, other, "COMMIT")
	backends := map[int]bool{}
	for range 3 {
		kept = append(kept, s.writeWithParameters(conn, pgx.QueryExecModeExec), s.play(conn, "BEGIN; "+insertWithTicket+"; COMMIT"))
		backends[ask[int](t, conn, "SELECT pg_backend_pid()")] = true
	}
	if len(backends) < 2 {
		t.Error("all writes ran on one backend")
	}
	s.crash()
	s.expectVerdict(ticket.Kept, kept...)
}

func TestTicketsLendNoRights(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.setUp()
	expect(t, s.Primary(), "SELECT string_agg(statement, '; ') FROM freshet.wrong_rights()", "")
	expect(t, s.Primary(), `SELECT string_agg(proname, ' ') FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace
		AND prosqlbody IS NULL AND ('search_path=pg_catalog, pg_temp' = ANY (proconfig)) IS NOT TRUE AND proname NOT LIKE '%\_triggers'`, "")
	for _, call := range []string{"ticket_notes()", "tend_note()", "prepare_tickets()", "store_reach()"} {
		expectError(t, s.Primary(), "SET ROLE app; SELECT freshet."+call, "permission denied")
	}
}

func TestASetUpWithoutASuperuserGivesTickets(t *testing.T) {
	t.Parallel()
	s := &ticketing{Shard: pgtest.Start(t, pgtest.Options{}), t: t}
	s.exec(tripsSQL + "; CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON trips TO app; " + withAdmin)
	s.exec("SET SESSION AUTHORIZATION admin; " + setup.SQL(specOf(1), 0, pgshard.TierRole))
	kept := s.write()
	s.crash()
	s.expectVerdict(ticket.Kept, kept)
}

// Debezium asks pgoutput for messages, and wal2json shows them unless told not to. A plain message is the control.
func TestNoLogicalSubscriberSeesATicket(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	s.exec("CREATE PUBLICATION everything FOR ALL TABLES")
	s.exec("SELECT pg_create_logical_replication_slot('pgoutput', 'pgoutput'), pg_create_logical_replication_slot('text', 'test_decoding')")
	conn := s.connect()
	s.play(conn, insertWithTicket)
	s.play(conn, "BEGIN; SAVEPOINT s; SELECT freshet.ticket(); INSERT INTO trips VALUES (:row); COMMIT")
	s.play(conn, "SELECT freshet.ticket()")
	run(t, conn, "SELECT pg_logical_emit_message(true, 'control', '')")

	const kinds = `SELECT string_agg(chr(get_byte(data, 0)), '') FILTER (WHERE chr(get_byte(data, 0)) <> 'R')
		FROM pg_logical_slot_peek_binary_changes('pgoutput', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything', 'messages', '%s')`
	expect(t, s.Primary(), fmt.Sprintf(kinds, "false"), "BICBIC")
	expect(t, s.Primary(), fmt.Sprintf(kinds, "true"), "BICBICBMC")
	expect(t, s.Primary(), `SELECT string_agg(split_part(data, ' ', 1), ' ') FROM pg_logical_slot_peek_changes('text', NULL, NULL)
		WHERE data !~ '^(BEGIN|COMMIT)'`, "table table message:")
}

// Under set-up format 6, a slow ticket could leave an old position in the reach.
func TestARecordedTokenIsVouchedForByTheSpareToo(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	w := s.write()
	const reach = "SELECT (freshet.runs()->-1->>'Reach')::bigint"
	s.exec("SELECT setval(freshet.note_field(freshet.notes_made(), 'spare'), freshet.reach_of(freshet.notes_made()))")
	s.exec("SELECT setval(freshet.note_field(freshet.notes_made(), 'reach'), 1), setval(lane, 0) FROM unnest(freshet.lanes()) lane")
	if got := pgtest.Value[uint64](t, s.Primary(), reach); got < uint64(w.Mark()) {
		t.Errorf("the reach is %d, before the mark %d", got, w.Mark())
	}
	s.exec("SELECT setval(freshet.note_field(freshet.notes_made(), 'ticketer'), 1)") // The spare is now another run's.
	expect(t, s.Primary(), reach, "1")
}

func TestAlteredNotesVouchForNoTicket(t *testing.T) {
	t.Parallel()
	s := startTicketing(t, pgtest.Options{})
	w := s.write()
	s.exec("SELECT setval(freshet.note_field(freshet.notes_made(), 'spare'), 1::bigint << 50)")
	if got := judgeTickets(t, s.Primary())(&w.Part); got == ticket.Kept {
		t.Errorf("the verdict is %v", got)
	}
	s.setUp()
	later := s.write()
	s.crash()
	s.expectVerdict(ticket.Kept, later)
}
