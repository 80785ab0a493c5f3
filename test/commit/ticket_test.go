package commit_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/token"
)

// link is one connection that makes many commits, by Write or by CommitSQL.
type link struct {
	t     *testing.T
	held  *sql.Conn
	conn  *pgx.Conn
	bySQL bool
	sends atomic.Int64
}

func newLink(t *testing.T, url string, bySQL bool) *link {
	l := &link{t: t, bySQL: bySQL}
	settings, err := pgx.ParseConfig(url)
	check(t, err)
	settings.DefaultQueryExecMode = pgx.QueryExecModeExec
	settings.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return countingConn{conn, &l.sends}, err
	}
	db := stdlib.OpenDB(*settings)
	l.held, err = db.Conn(t.Context())
	check(t, err)
	t.Cleanup(func() { _, _ = l.held.Close(), db.Close() })
	check(t, l.held.Raw(func(raw any) error {
		l.conn = raw.(*stdlib.Conn).Conn()
		return nil
	}))
	return l
}

// outcome is how a commit went. Trips leaves out the one with which CommitSQL ends its empty transaction.
type outcome struct {
	err    error
	ticket bool
	trips  int64
}

// expect runs some SQL and an insert in a transaction, and returns the parts of its token.
func (l *link) expect(want outcome, first string, keys ...string) []token.Part {
	l.t.Helper()
	ctx, session := l.t.Context(), new(freshet.Session)
	var got outcome
	var id int64
	change := func() error {
		id = lastTrip.Add(1)
		_, err := l.conn.Exec(ctx, first)
		if err == nil {
			_, err = l.conn.Exec(ctx, insertTrip, id)
		}
		got.trips = -l.sends.Load()
		return err
	}
	if l.bySQL {
		tx, err := l.held.BeginTx(ctx, nil)
		check(l.t, err)
		check(l.t, change())
		got.err = session.CommitSQL(ctx, tx, keys...)
		got.trips--
	} else {
		got.err = session.Write(ctx, l.conn, func(tx *freshet.Tx) error {
			tx.Changed(keys...)
			return change()
		})
	}
	got.trips += l.sends.Load()
	parts, err := token.Parse(nil, []byte(session.Token()))
	check(l.t, err)
	got.ticket = len(parts) > 0 && parts[0].IsTicket()
	var stored bool
	check(l.t, l.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM trips WHERE id = $1)", id).Scan(&stored))
	if !errors.Is(got.err, want.err) || got.ticket != want.ticket || got.trips != want.trips || (len(parts) > 0) != (got.err == nil) || !stored {
		l.t.Errorf("after %q: got %+v and the token %q, stored: %t; want %+v", first, got, session.Token(), stored, want)
	}
	return parts
}

var (
	ticketed = outcome{ticket: true, trips: 1}
	tokened  = outcome{trips: 1}
)

// habitual returns a connection that asks for nothing but a ticket.
func habitual(t *testing.T, url string, bySQL bool) *link {
	t.Helper()
	l := newLink(t, url, bySQL)
	l.expect(ticketed, "")
	l.expect(ticketed, "")
	return l
}

func TestNoRefusedTicketUndoesItsWrite(t *testing.T) {
	t.Parallel()
	for _, bySQL := range []bool{false, true} {
		shard, _ := startShard(t, 1, config.AcksQuorum)
		primary := shard.Primary()
		pgtest.Exec(t, primary, "CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON trips TO app")
		for _, url := range []string{primary.DSN, shardtest.StartPooler(t, primary, "app")} {
			l := habitual(t, url, bySQL)
			l.expect(outcome{err: freshet.ErrUnacknowledged, trips: 2}, "SET LOCAL synchronous_commit = local")
			l.expect(ticketed, "")
			l.expect(outcome{err: freshet.ErrUnacknowledged, trips: 1}, "SET LOCAL synchronous_commit = local")

			l = habitual(t, url, bySQL)
			switchOff(t, shard)
			l.expect(outcome{trips: 2}, "")
			if parts := l.expect(tokened, ""); len(parts) != 1 || !parts[0].Recorded() {
				t.Errorf("the token has no record, or an open part: %v", parts)
			}
			newLink(t, url, bySQL).expect(tokened, "")
			pgtest.Exec(t, primary, "SELECT freshet.switch_tickets(true)")
			l.expect(ticketed, "")
		}

		misrouted, bare := habitual(t, primary.DSN, bySQL), habitual(t, primary.DSN, bySQL)
		shardtest.Release(t, primary, "{0}")
		misrouted.expect(outcome{err: freshet.ErrWrongShard, trips: 2}, "", "trips:1")
		pgtest.Exec(t, primary, "DROP SCHEMA freshet CASCADE")
		bare.expect(outcome{err: freshet.ErrNoToken, trips: 3}, "")
	}
}

func TestAClientThatIsUpgradedBeforeTheSetUpGetsTokens(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, "CREATE TABLE trips (id bigint PRIMARY KEY)")
	pgtest.Exec(t, primary, released.Format5.SetUp(t, 0))
	pgtest.Exec(t, primary, "SELECT freshet.seize('{1, 3}')")
	for _, bySQL := range []bool{false, true} {
		newLink(t, primary.DSN, bySQL).expect(outcome{trips: 2}, "", "trips:2")
	}
}

func TestAWriteWithATicketIsOneCommit(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary := shard.Primary()
	pgtest.Exec(t, primary, "SELECT pg_create_logical_replication_slot('commits', 'test_decoding')")
	const writes = 5
	l := newLink(t, primary.DSN, false)
	for range writes {
		l.expect(ticketed, "", "trips:1")
	}
	const logged = "SELECT count(*) FROM pg_logical_slot_get_changes('commits', NULL, NULL) WHERE data ~ '^(COMMIT|message)'"
	if got := pgtest.Value[int](t, primary, logged); got != writes {
		t.Errorf("%d writes logged %d commits and messages", writes, got)
	}
}

func TestATicketNamesAKeyOfAnyText(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	l := habitual(t, shard.Primary().DSN, false)
	for _, title := range []string{"$", "$k", "$k$", "a$b", "$kk$$k$);ROLLBACK;--", `'\'`, "世界\n", strings.Repeat("$kkkk", 3)} {
		keys := []string{"notes:" + title, "notes:" + title + "z"}
		for count := range len(keys) {
			parts := l.expect(ticketed, "SET LOCAL standard_conforming_strings = off", keys[:count+1]...)
			var named []string
			for _, part := range parts {
				key, _ := token.DecodeKey(nil, part.Key)
				named = append(named, string(key))
			}
			slices.Sort(named)
			if !slices.Equal(named, keys[:count+1]) {
				t.Errorf("the ticket for %q names %q", keys[:count+1], named)
			}
		}
	}
}

func TestASessionThatOnlyWritesKeepsOneTicket(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	conn, session := pgtest.Connect(t, shard.Primary().DSN), new(freshet.Session)
	for range 5 {
		check(t, session.Write(t.Context(), conn, func(*freshet.Tx) error { return nil }))
	}
	if text := session.Token(); text == "" || strings.Contains(text, ",") {
		t.Errorf("the token is %q", text)
	}
}

func TestATicketAloneStillShowsACancelledWait(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	links := []*link{habitual(t, shard.Primary().DSN, false), habitual(t, shard.Primary().DSN, true)}
	shard.Replicas()[0].Pause()
	defer shard.Replicas()[0].Resume()
	for _, l := range links {
		go cancelWait(t, shard.Primary(), l.conn.PgConn().PID())
		l.expect(outcome{err: freshet.ErrUnacknowledged, trips: 1}, "SET client_min_messages = error")
	}
}

func TestATicketAloneStillShowsWhatADeferredTriggerDoes(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary, unacknowledged := shard.Primary(), outcome{err: freshet.ErrUnacknowledged, trips: 1}
	pgtest.Exec(t, primary, "CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON trips TO app")
	pooler := shardtest.StartPooler(t, primary, "app")
	for _, bySQL := range []bool{false, true} {
		for _, url := range []string{primary.DSN, pooler} {
			l := habitual(t, url, bySQL)
			l.expect(unacknowledged, "DISCARD TEMP;"+deferred("SET LOCAL synchronous_commit = local; SET LOCAL client_min_messages = error"))
			l.expect(ticketed, "")
		}
	}
	l := habitual(t, primary.DSN, false)
	shard.Replicas()[0].Pause()
	defer shard.Replicas()[0].Resume()
	go cancelWait(t, primary, l.conn.PgConn().PID())
	l.expect(unacknowledged, deferred("SET LOCAL client_min_messages = error"))
}

// PostgreSQL's last check for a serialization failure comes after the warning of a weak commit.
func TestAWeakCommitThatFailsIsNotCommitted(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	const skewed = "SET LOCAL synchronous_commit = off; SELECT count(*) FROM trips"
	ctx, l, rival := t.Context(), habitual(t, shard.Primary().DSN, false), pgtest.Connect(t, shard.Primary().DSN)
	err := new(freshet.Session).WriteTx(ctx, l.conn, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx *freshet.Tx) error {
		_, errRead := tx.Exec(ctx, skewed)
		_, errWrite := tx.Exec(ctx, insertTrip, lastTrip.Add(1))
		return errors.Join(errRead, errWrite, pgx.BeginTxFunc(ctx, rival, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx pgx.Tx) error {
			_, errRead := tx.Exec(ctx, skewed)
			_, errWrite := tx.Exec(ctx, insertTrip, lastTrip.Add(1))
			return errors.Join(errRead, errWrite)
		}))
	})
	if failure, _ := errors.AsType[*pgconn.PgError](err); !errors.Is(err, freshet.ErrNotCommitted) || failure == nil || failure.Code != "40001" {
		t.Errorf("got %v", err)
	}
}

// A query that is cancelled just after its COMMIT leaves its cursor open.
func TestACommitClosesTheCursorThatAnotherLeft(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	for _, l := range []*link{habitual(t, shard.Primary().DSN, false), newLink(t, shard.Primary().DSN, true)} {
		_, err := l.conn.Exec(t.Context(), "DECLARE freshet_commit CURSOR WITH HOLD FOR SELECT 1")
		check(t, err)
		l.expect(outcome{ticket: true, trips: 2}, "")
		l.expect(ticketed, "")
	}
}

func cancelWait(t *testing.T, primary *pgshard.Member, pid uint32) {
	if primary.Await(t.Context(), "the commit", "SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1", pid) == nil {
		_ = primary.Exec(t.Context(), "SELECT pg_cancel_backend($1)", pid)
	}
}

// A pooler gives each transaction any backend, with whatever the last one left there.
func TestOneSessionsWritesShareAPoolerWhileTicketsAreSwitched(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary := shard.Primary()
	pgtest.Exec(t, primary, "CREATE ROLE app LOGIN PASSWORD 'app'; GRANT ALL ON trips TO app")
	const writers, each = 12, 40
	url, session, written := shardtest.StartPooler(t, primary, "app"), new(freshet.Session), make(chan struct{}, writers*each)
	for range writers {
		conn := newLink(t, url, false).conn
		go func() {
			for range each {
				id := lastTrip.Add(1)
				if err := session.Write(t.Context(), conn, func(tx *freshet.Tx) error {
					tx.Changed(fmt.Sprint("trips:", id))
					_, err := tx.Exec(t.Context(), insertTrip, id)
					return err
				}); err != nil {
					t.Error(err)
				}
				written <- struct{}{}
			}
		}()
	}
	for i := range writers * each {
		if <-written; i%each == 0 {
			pgtest.Exec(t, primary, fmt.Sprintf("SELECT freshet.switch_tickets(%t)", i/each%2 == 0))
		}
	}
	if rows := pgtest.Value[int](t, primary, "SELECT count(*) FROM trips"); rows != writers*each || len(session.Token()) > 2*token.TicketBytes {
		t.Errorf("%d rows, and a token of %d bytes", rows, len(session.Token()))
	}
}
