package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

const (
	busySchema = `CREATE TABLE trips (rider bigint, id bigint, rev bigint, flip bool, PRIMARY KEY (rider, id));
		INSERT INTO trips VALUES (1, 1, 1, true), (1, 2, 1, true), (2, 3, 1, true)`
	busyTables = "trips, {name: rides, relation: trips, by: [rider], max_rows: 8}"
	busyRow    = "SELECT * FROM trips WHERE id = 1"
	busyList   = "SELECT * FROM trips WHERE rider = 1 ORDER BY id"
)

type busyTrip struct {
	Rider, ID, Rev int64
	Flip           bool
}

// application has the queries of one that has yet to adopt the cache.
type application struct{ *pgxpool.Pool }

func applicationOn(t *testing.T, m *pgshard.Member) application {
	pool, err := pgxpool.New(t.Context(), m.DSN)
	check(t, err)
	t.Cleanup(pool.Close)
	return application{pool}
}

// process returns the reads of one of its processes.
func (a application) process(t *testing.T, client *freshet.Client, options rollout.Options) *rollout.Rollout {
	options.Primaries = []rollout.Primary{rollout.On(a.QueryRow)}
	reads, err := rollout.New(client, options)
	check(t, err)
	t.Cleanup(reads.Close)
	return reads
}

func (a application) row(sql string) func(context.Context) (*busyTrip, error) {
	return func(ctx context.Context) (*busyTrip, error) {
		rows, _ := a.Query(ctx, sql) // the rows have the error
		return pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[busyTrip])
	}
}

func (a application) list(sql string) func(context.Context) ([]busyTrip, error) {
	return func(ctx context.Context) ([]busyTrip, error) {
		rows, _ := a.Query(ctx, sql) // the rows have the error
		return pgx.CollectRows(rows, pgx.RowToStructByPos[busyTrip])
	}
}

// keepWriting changes rider 1's trips hundreds of times a second, until the test ends.
func (a application) keepWriting(t *testing.T) {
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for pace := time.Tick(2 * time.Millisecond); t.Context().Err() == nil; <-pace {
			if _, err := a.Exec(context.Background(), "UPDATE trips SET rev = rev + 1, flip = NOT flip WHERE rider = 1"); err != nil {
				t.Error(err)
				return
			}
		}
	})
}

func TestShadowReadsFindPlantedMistakesOnBusyRowsAndNothingElse(t *testing.T) {
	t.Parallel()
	// The nodes do not know of the replica, so only the application's queries lag.
	c := newTier(t)
	c.tables = busyTables
	s := c.addShard(layout{schema: busySchema, store: pgtest.Options{Replicas: 1, Async: true}})
	s.listed = s.listed[:1]
	c.setUp(s)
	c.start(1)
	c.awaitFresh()
	c.warm("trips:1:1", "rides:1")
	s.await(s.Replicas()[0], "SELECT to_regclass('freshet.shard') IS NOT NULL")
	s.set(s.Replicas()[0], "recovery_min_apply_delay", "700ms")
	primary, replica := applicationOn(t, s.Primary()), applicationOn(t, s.Replicas()[0])
	primary.keepWriting(t)

	type trial struct {
		from     application
		key, sql string
		// wrong is part of the example of a planted mistake.
		wrong string
		*rollout.Rollout
	}
	var trials []trial
	for _, from := range []application{primary, replica} {
		for _, next := range []trial{
			{key: "trips:1:1", sql: busyRow},
			{key: "rides:1", sql: busyList},
			{key: "trips:2:3", sql: "SELECT * FROM trips WHERE id = 3"},
			{key: "trips:2:1", sql: busyRow, wrong: "a row from the query, and nothing from Freshet"},
			{key: "trips:1:2", sql: busyRow, wrong: "ID has 1 from the query, and 2 from Freshet"},
			{key: "trips:1:1", sql: "SELECT rider, id, rev * 1000, flip FROM trips WHERE id = 1", wrong: `": Rev has`},
			{key: "rides:1", sql: busyList + " DESC", wrong: "[0].ID has 2"},
		} {
			next.from, next.Rollout = from, primary.process(t, c.client, rollout.Options{Sample: 1, MaxLag: 3 * time.Second})
			trials = append(trials, next)
		}
	}
	eventually(t, func() (missing error) {
		for _, tr := range trials {
			var err error
			if strings.HasPrefix(tr.key, "rides") {
				_, err = rollout.List(t.Context(), tr.Rollout, tr.key, tr.from.list(tr.sql))
			} else {
				_, err = rollout.Get(t.Context(), tr.Rollout, tr.key, tr.from.row(tr.sql))
			}
			check(t, err)
			stats := tr.Stats()
			if !strings.Contains(fmt.Sprint(stats.Examples), tr.wrong) || stats.Equal+stats.Undecided < 50 {
				missing = fmt.Errorf("%s by %s: %v %v", tr.key, tr.sql, stats, stats.Examples)
			}
		}
		return missing
	})
	for _, tr := range trials {
		eventually(t, func() error {
			n := tr.Stats()
			return complain(n.Equal+n.Late+n.Ahead+n.Wrong+n.Refused+n.Undecided+n.Skipped == n.FromQuery, "still comparing: %v", n)
		})
		stats := tr.Stats()
		t.Log(tr.key, stats, stats.Examples)
		check(t, complain((stats.Wrong > 0) == (tr.wrong != ""), "%s by %s: %v", tr.key, tr.sql, stats.Examples))
	}
}

func TestASessionOnBothPathsNeverGoesBackwards(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l.with(busySchema, busyTables))
		c.warm("trips:1:1", "rides:1")
		app := applicationOn(t, c.shards[0].Primary())
		app.keepWriting(t)
		// Each stands for a process, so only the token passes between them.
		behind := app.process(t, c.client, rollout.Options{Share: rollout.Ready, Fallbacks: -1})
		moved := app.process(t, c.client, rollout.Options{Share: 1, Fallbacks: -1})
		off := app.process(t, c.client, rollout.Options{})
		var seen int64
		var token string
		request := func(r *rollout.Rollout, asList bool) (err error) {
			session := c.resume(token)
			ctx, trips := freshet.WithSession(t.Context(), session), []busyTrip{}
			var trip *busyTrip
			if asList {
				trips, err = rollout.List(ctx, r, "rides:1", app.list(busyList))
			} else {
				trip, err = rollout.Get(ctx, r, "trips:1:1", app.row(busyRow))
			}
			if freshet.Retryable(err) {
				return err
			}
			check(t, err)
			if asList {
				trip = &trips[0]
			}
			check(t, complain(trip.Rev >= seen, "the session went back from %d to %d; in the moved process: %t", seen, trip.Rev, r == moved))
			seen, token = trip.Rev, session.Token()
			return nil
		}
		for i := range 200 {
			seen, token = 0, ""
			check(t, request(behind, false))
			eventually(t, func() error { return request(moved, i%2 == 0) })
			eventually(t, func() error { return request(behind, false) })
			// A process that has yet to leave 0 promises nothing, but the others must not go back behind it.
			seen = 0
			check(t, request(off, false))
			// The note of the first query would make the next read strict by itself.
			token = strings.Split(token, ",f1.65535.")[0]
			eventually(t, func() error { return request(behind, false) })
		}
		stats := behind.Stats()
		check(t, complain(stats.FromQuery >= 200 && stats.FromFreshet > 0, "sessions did not start on the query, and then stay on Freshet: %v", stats))
		eventually(t, func() error {
			_ = request(moved, false) // a refusal only delays it
			return complain(!strings.Contains(token, "f1.65535."), "token %s still notes a query", token)
		})
	})
}

func TestASessionLeavesFreshetOnlyOnceThePrimaryShowsWhatItSaw(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema, busyTables))
	s := c.shards[0]
	app, writer := applicationOn(t, s.Primary()), pgtest.Connect(t, s.Primary().DSN).PgConn()
	// An open transaction that is not committing holds nobody up.
	_, err := pgtest.Connect(t, s.Primary().DSN).Exec(t.Context(), "BEGIN; UPDATE trips SET rev = 2 WHERE id = 3")
	check(t, err)
	backend := []int{int(writer.PID())}
	standbys := pgtest.Value[string](t, s.Primary(), "SHOW synchronous_standby_names")
	s.set(s.Primary(), "synchronous_standby_names", "nobody")
	writer.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 1")
	s.await(s.Primary(), fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d)", backend[0]))
	signalAll(backend, syscall.SIGSTOP)
	defer signalAll(backend, syscall.SIGCONT)
	s.set(s.Primary(), "synchronous_standby_names", standbys)

	reads, session := app.process(t, c.client, rollout.Options{Share: 1, Fallbacks: -1}), c.client.NewSession()
	read := func(through *rollout.Rollout, session *freshet.Session) error {
		trip, err := rollout.Get(freshet.WithSession(t.Context(), session), through, "trips:1:1", app.row(busyRow))
		if err != nil {
			return err
		}
		return complain(trip.Rev == 2, "the session got version %d", trip.Rev)
	}
	eventually(t, func() error { return read(reads, session) })
	// Age alone would have taken the commit out of the token by the end of this.
	check(t, reads.SetShare(rollout.Ready))
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		if err := read(reads, session); !freshet.Retryable(err) {
			check(t, err)
		}
	}

	// Freshet cannot hold back these: a process that starts at 0, and one whose nodes refuse. Nor may a replica speak for the primary.
	refusing := freshettest.New(t)
	refusing.Fail("trips:1:1", freshet.ErrRefused)
	cutOff, err := refusing.Client.ResumeSession(session.Token())
	check(t, err)
	off, fallingBack := app.process(t, c.client, rollout.Options{}), app.process(t, refusing.Client, rollout.Options{Share: 1})
	misled := applicationOn(t, s.Replicas()[0]).process(t, c.client, rollout.Options{})
	for i, err := range []error{read(off, session), read(fallingBack, cutOff), read(misled, session)} {
		check(t, complain(freshet.Retryable(err), "process %d, beside the stalled commit: %v", i, err))
	}

	signalAll(backend, syscall.SIGCONT)
	eventually(t, func() error { return errors.Join(read(off, session), read(fallingBack, cutOff)) })
	eventually(t, func() error {
		return errors.Join(read(reads, session), complain(len(token.Seen(session.Token())) == 0, "the token is still %s", session.Token()))
	})
}

func TestASessionLeavesFreshetBesideALongStatement(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema, busyTables))
	s := c.shards[0]
	app, session := applicationOn(t, s.Primary()), c.client.NewSession()
	read := func(o rollout.Options) error {
		_, err := rollout.Get(freshet.WithSession(t.Context(), session), app.process(t, c.client, o), "trips:1:1", app.row(busyRow))
		return err
	}
	eventually(t, func() error {
		s.exec("UPDATE trips SET rev = rev + 1 WHERE id = 1")
		return errors.Join(read(rollout.Options{Share: 1, Fallbacks: -1}), complain(len(token.Seen(session.Token())) > 0, "the session has seen no change"))
	})
	batch := pgtest.Connect(t, s.Primary().DSN).PgConn()
	batch.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 3; DO 'BEGIN LOOP END LOOP; END'")
	defer s.exec("SELECT pg_terminate_backend($1)", batch.PID())
	s.await(s.Primary(), fmt.Sprintf("SELECT backend_xid IS NOT NULL FROM pg_stat_activity WHERE pid = %d", batch.PID()))
	check(t, read(rollout.Options{}))
}

func TestASessionStaysOnItsQueryWhileThatShowsWhatTheQuorumLacks(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.tables, c.acks = busyTables, "quorum"
	s := c.addShard(layout{schema: busySchema, store: pgtest.Options{Replicas: 2}})
	synchronous, unlisted := s.Members[1], s.Members[2]
	s.listed = s.listed[:2]
	s.set(s.Primary(), "synchronous_standby_names", synchronous.Name)
	c.setUp(s)
	c.start(1)
	c.awaitFresh()
	c.warm("trips:1:1")
	receiver := []int{pgtest.Value[int](t, synchronous, "SELECT pid FROM pg_stat_wal_receiver")}
	signalAll(receiver, syscall.SIGSTOP)
	defer signalAll(receiver, syscall.SIGCONT)
	pgtest.Connect(t, s.Primary().DSN).PgConn().Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 1")
	s.await(unlisted, "SELECT rev = 2 FROM trips WHERE id = 1")

	servers := map[bool]application{true: applicationOn(t, s.Primary()), false: applicationOn(t, unlisted)}
	ctx := freshet.WithSession(t.Context(), c.client.NewSession())
	read := func(through *rollout.Rollout) {
		trip, err := rollout.Get(ctx, through, "trips:1:1", func(ctx context.Context) (*busyTrip, error) {
			return servers[rollout.NeedsPrimary(ctx)].row(busyRow)(ctx)
		})
		check(t, complain(freshet.Retryable(err) || err == nil && trip.Rev == 2, "got %v, %v", trip, err))
	}
	read(servers[true].process(t, c.client, rollout.Options{Share: rollout.Ready}))
	moved := servers[true].process(t, c.client, rollout.Options{Share: 1})
	read(moved)
	signalAll(receiver, syscall.SIGCONT)
	eventually(t, func() error {
		read(moved)
		return complain(moved.Stats().FromFreshet > 0, "the session has not moved: %v", moved.Stats())
	})
}

func TestASessionFallsBackBesideALongStatementWhileNodesServeOtherKeys(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema, busyTables))
	s := c.shards[0]
	app, session := applicationOn(t, s.Primary()), c.client.NewSession()
	reads := app.process(t, c.client, rollout.Options{Share: 1})
	read := func(key string) error {
		_, err := rollout.Get(freshet.WithSession(t.Context(), session), reads, key, app.row(busyRow))
		return err
	}
	eventually(t, func() error {
		s.exec("UPDATE trips SET rev = rev + 1 WHERE id = 1")
		return errors.Join(read("trips:1:1"), complain(len(token.Seen(session.Token())) > 0, "the session has seen no change"))
	})
	batch := pgtest.Connect(t, s.Primary().DSN).PgConn()
	batch.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 3; DO 'BEGIN LOOP END LOOP; END'")
	defer s.exec("SELECT pg_terminate_backend($1)", batch.PID())
	s.await(s.Primary(), fmt.Sprintf("SELECT backend_xid IS NOT NULL FROM pg_stat_activity WHERE pid = %d", batch.PID()))
	eventually(t, func() error { return read("unserved:1") })
}

func TestASessionFallsBackBesideALongStatement(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema, busyTables))
	s := c.shards[0]
	app, session := applicationOn(t, s.Primary()), c.client.NewSession()
	eventually(t, func() error {
		s.exec("UPDATE trips SET rev = rev + 1 WHERE id = 1")
		_, err := session.Get(t.Context(), "trips:1:1")
		return errors.Join(err, complain(len(token.Seen(session.Token())) > 0, "the session has seen no change"))
	})
	refusing := freshettest.New(t)
	refusing.Fail("trips:1:1", freshet.ErrRefused)
	fallBack := func() error {
		resumed, err := refusing.Client.ResumeSession(session.Token())
		check(t, err)
		_, err = rollout.Get(freshet.WithSession(t.Context(), resumed), app.process(t, refusing.Client, rollout.Options{Share: 1}), "trips:1:1", app.row(busyRow))
		return err
	}
	eventually(t, fallBack)

	batch := pgtest.Connect(t, s.Primary().DSN).PgConn()
	batch.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 3; DO 'BEGIN LOOP END LOOP; END'")
	defer s.exec("SELECT pg_terminate_backend($1)", batch.PID())
	s.await(s.Primary(), fmt.Sprintf("SELECT backend_xid IS NOT NULL FROM pg_stat_activity WHERE pid = %d", batch.PID()))
	err := fallBack()
	if err != nil && !strings.Contains(err.Error(), "to show what the session saw") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "long-statement", err)
}

// caughtUp returns the token of a session whose queries go to the replicas.
func caughtUp(lag time.Duration) string {
	var session token.Session
	session.Note(0, token.FromPrimary, time.Unix(1, 0))
	session.NoteCaughtUp(0, lag, time.Unix(1, 0))
	return session.Text()
}

func TestAQueryShowsAWriteThatOnlyAClientWithNoRolloutMadeAndRead(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(busySchema, busyTables))
	app, elsewhere := applicationOn(t, c.shards[0].Primary()), freshettest.New(t).Client
	reads := app.process(t, elsewhere, rollout.Options{MaxLag: time.Hour})
	needsPrimary := func(held string) (needs bool) {
		resumed, err := elsewhere.ResumeSession(held)
		check(t, err)
		eventually(t, func() error {
			_, err := rollout.Get(freshet.WithSession(t.Context(), resumed), reads, "trips:1:1", func(ctx context.Context) (*busyTrip, error) {
				needs = rollout.NeedsPrimary(ctx)
				return app.row(busyRow)(ctx)
			})
			return err
		})
		return needs
	}
	check(t, complain(!needsPrimary(caughtUp(time.Hour)), "a session that has done nothing needs the primary"))

	inGo := func(held string) (string, error) {
		session := c.resume(held)
		_, err := session.Get(t.Context(), "trips:1:1")
		return session.Token(), err
	}
	inRESP := func(held string) (string, error) {
		reply, err := call(c.nodes[0].addr, "FCALL_RO", "get", "1", "trips:1:1", held)
		if err != nil {
			return held, err
		}
		return reply[1], nil
	}
	for name, test := range map[string]struct {
		held string
		read func(string) (string, error)
	}{"a new session": {"", inGo}, "one that had caught up": {caughtUp(time.Hour), inGo}, "one of a Redis client": {caughtUp(time.Hour), inRESP}} {
		c.shards[0].exec("UPDATE trips SET rev = rev + 1 WHERE id = 1")
		held := test.held + "," + pgtest.Value[string](t, c.shards[0].Primary(), "SELECT freshet.token('trips:1:1')")
		check(t, complain(needsPrimary(held), "%s: the write's own token leads to a replica", name))
		eventually(t, func() (err error) {
			held, err = test.read(held)
			return errors.Join(err, complain(!strings.Contains(held, "f1.0."), "the token is still %q", held))
		})
		if !needsPrimary(held) {
			t.Errorf("%s: within MaxLag of the write, the query may go to a replica", name)
		}
	}
}
