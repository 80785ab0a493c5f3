package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

// plainApplicationOn has a role with no rights but to read trips.
func plainApplicationOn(t *testing.T, m *pgshard.Member) application {
	settings, err := pgxpool.ParseConfig(m.DSN)
	check(t, err)
	settings.ConnConfig.RuntimeParams["role"] = "plain"
	pool, err := pgxpool.NewWithConfig(t.Context(), settings)
	check(t, err)
	t.Cleanup(pool.Close)
	return application{pool}
}

const plainRole = "; CREATE ROLE plain; GRANT SELECT ON trips TO plain"

// versions returns the next outcomes of a session's reads of the busy row, but for refusals.
func versions(ctx context.Context, t *testing.T, count int, reads *rollout.Rollout, app application) string {
	var got []string
	for range count {
		eventually(t, func() error {
			switch trip, err := rollout.Get(ctx, reads, "trips:1:1", app.row(busyRow)); {
			case errors.Is(err, freshet.ErrWriteLost):
				got = append(got, "lost")
			case err != nil:
				return err
			default:
				got = append(got, fmt.Sprint(trip.Rev))
			}
			return nil
		})
	}
	return strings.Join(got, " ")
}

func TestASessionThatSawALostWriteOnlyByItsQueryIsTold(t *testing.T) {
	t.Parallel()
	c := deploy(t, async.with(busySchema+plainRole, busyTables))
	s, shares := c.shards[0], []float64{0, rollout.Ready}
	sessions := map[string]*freshet.Session{}
	expect := func(who, want string) {
		app := plainApplicationOn(t, s.Primary())
		for _, share := range shares {
			name := fmt.Sprint(who, " at ", share)
			if sessions[name] == nil {
				sessions[name] = c.client.NewSession()
			}
			reads := app.process(t, c.client, rollout.Options{Share: share})
			got := versions(freshet.WithSession(t.Context(), sessions[name]), t, len(strings.Fields(want)), reads, app)
			check(t, complain(got == want && reads.Stats().FromFreshet == 0, "%s got %s, want %s; %v", name, got, want, reads.Stats()))
		}
	}
	expect("an early reader", "1")
	heal := s.cutOff()
	s.exec("UPDATE trips SET rev = 2 WHERE id = 1")
	expect("a late reader", "2")
	s.Primary().Kill()
	heal()
	check(t, s.Promote(t.Context(), s.Members[1]))
	// At 0, a session does not wait long for the nodes' verdict.
	c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
	expect("an early reader", "1 1")
	expect("a late reader", "lost 1 1")
}

func TestAQueryDoesNotHideThatADumpWasRestored(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(busySchema, busyTables))
	s := c.shards[0]
	app, restore := applicationOn(t, s.Primary()), s.dump()
	running, writer, reader := app.process(t, c.client, rollout.Options{}), c.client.NewSession(), c.client.NewSession()
	check(t, writer.Write(t.Context(), app, func(tx *freshet.Tx) error {
		_, err := tx.Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 1")
		return err
	}))
	versions(freshet.WithSession(t.Context(), reader), t, 1, running, app)
	restore("--single-transaction")
	c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
	eventually(t, func() error {
		_, err := c.resume(writer.Token()).Get(t.Context(), "trips:1:1")
		return complain(errors.Is(err, freshet.ErrWriteLost), "the node says %v", err)
	})
	for process, reads := range map[string]*rollout.Rollout{"running": running, "new": app.process(t, c.client, rollout.Options{})} {
		for name, session := range map[string]*freshet.Session{"writer": writer, "reader": reader} {
			if got := versions(freshet.WithSession(t.Context(), c.resume(session.Token())), t, 3, reads, app); got != "lost 1 1" {
				t.Errorf("in a %s process the %s got %s", process, name, got)
			}
		}
	}
}

func TestOneSilentPrimarySendsNoOtherShardsReadsToTheQuery(t *testing.T) {
	t.Parallel()
	l := quorum
	l.nodes, l.shards, l.store.Replicas, l.settings = 1, 2, 1, "routing: {by: modulo}"
	c := deploy(t, l)
	var silent atomic.Bool
	second := rollout.On(applicationOn(t, c.shards[1].Primary()).QueryRow)
	reads, err := rollout.New(c.client, rollout.Options{Share: rollout.Ready, Fallbacks: -1, Primaries: []rollout.Primary{
		rollout.On(applicationOn(t, c.shards[0].Primary()).QueryRow),
		func(ctx context.Context, sql string, into ...any) error {
			if silent.Load() {
				return errors.New("it is down")
			}
			return second(ctx, sql, into...)
		},
	}})
	check(t, err)
	ctx, queries := freshet.WithSession(t.Context(), c.client.NewSession()), 0
	read := func(id int) error {
		_, err := rollout.Get(ctx, reads, tripKey(id), func(ctx context.Context) (*struct{}, error) {
			queries++
			rollout.NeedsPrimary(ctx)
			return new(struct{}), nil
		})
		return err
	}
	eventually(t, func() error { return read(1) })
	silent.Store(true)
	check(t, reads.SetShare(1))
	queries = 0
	for range 3 {
		eventually(t, func() error { return read(2) })
		err := read(1)
		check(t, complain(errors.Is(err, freshet.ErrRefused) && queries == 0, "%d queries ran, and the silent shard's read gave %v", queries, err))
	}
}

func TestAPrimaryDoesNotTakeASessionBehindItsReplica(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	c.tables = busyTables
	s := c.addShard(layout{schema: busySchema, store: pgtest.Options{Replicas: 2}})
	synchronous, unlisted := s.Members[1], s.Members[2]
	s.listed = s.listed[:2]
	s.set(s.Primary(), "synchronous_standby_names", synchronous.Name)
	c.setUp(s)
	c.start(1)
	c.awaitFresh()
	receiver := []int{pgtest.Value[int](t, synchronous, "SELECT pid FROM pg_stat_wal_receiver")}
	signalAll(receiver, syscall.SIGSTOP)
	defer signalAll(receiver, syscall.SIGCONT)
	pgtest.Connect(t, s.Primary().DSN).PgConn().Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 1")
	s.await(unlisted, "SELECT rev = 2 FROM trips WHERE id = 1")

	servers, session := map[bool]application{true: applicationOn(t, s.Primary()), false: applicationOn(t, unlisted)}, c.client.NewSession()
	reads := servers[true].process(t, c.client, rollout.Options{})
	read := func() error {
		trip, err := rollout.Get(freshet.WithSession(t.Context(), session), reads, "trips:1:1", func(ctx context.Context) (*busyTrip, error) {
			return servers[rollout.NeedsPrimary(ctx)].row(busyRow)(ctx)
		})
		check(t, complain(freshet.Retryable(err) || err == nil && trip.Rev == 2, "got %v, %v", trip, err))
		return err
	}
	eventually(t, read)
	_, _ = session.Get(t.Context(), "trips:2:3") // Whatever its outcome, queries now need the primary.
	_ = read()
	signalAll(receiver, syscall.SIGCONT)
	eventually(t, read)
}

func TestAQuerysPositionIsOfTheShardThatOwnsItsKey(t *testing.T) {
	layouts := map[string]layout{}
	for name, routing := range map[string]string{"hash": "{by: hash, function: crc32, buckets: 8}", "range": "{by: range, buckets: 3, bounds: [5, 10]}"} {
		layouts[name] = layout{shards: 2, settings: "routing: " + routing}
	}
	variants(t, layouts, func(t *testing.T, l layout) {
		c := prepare(t, l.with("CREATE TABLE trips (id bigint PRIMARY KEY)", "trips"))
		var options rollout.Options
		for _, s := range c.shards {
			options.Primaries = append(options.Primaries, rollout.On(applicationOn(t, s.Primary()).QueryRow))
		}
		client := freshettest.New(t).Client
		reads, err := rollout.New(client, options)
		check(t, err)
		for id := range 16 {
			session := client.NewSession()
			eventually(t, func() error {
				_, err := rollout.Get(freshet.WithSession(t.Context(), session), reads, tripKey(id), func(context.Context) (*int, error) { return &id, nil })
				return errors.Join(err, complain(session.Token() != "", "the token is empty"))
			})
			parts, err := token.Parse(nil, []byte(session.Token()))
			check(t, err)
			c.shards[parts[0].Shard].exec("SELECT freshet.token($1)", tripKey(id)) // It fails for another shard's key.
		}
	})
}

func TestASessionThatSawALostWriteOnAReplicaAfterTheFailoverIsTold(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{schema: busySchema, tables: busyTables, store: pgtest.Options{Replicas: 2, Async: true}})
	s := c.shards[0]
	s.listed = s.listed[:2]
	c.start(1)
	c.awaitFresh()
	check(t, s.CatchUp(t.Context()))
	successor, ahead := s.Members[1], s.Members[2]
	s.set(successor, "primary_conninfo", "")
	s.await(successor, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	s.exec("UPDATE trips SET rev = 2 WHERE id = 1")
	s.await(ahead, "SELECT rev = 2 FROM trips WHERE id = 1")
	s.Primary().Kill()
	pgtest.Exec(t, successor, "SELECT pg_promote()")

	app, ctx := applicationOn(t, successor), freshet.WithSession(t.Context(), c.client.NewSession())
	reads := app.process(t, c.client, rollout.Options{Share: rollout.Ready})
	servers := map[bool]application{true: app, false: applicationOn(t, ahead)}
	var first *busyTrip
	eventually(t, func() (err error) {
		first, err = rollout.Get(ctx, reads, "trips:1:1", func(ctx context.Context) (*busyTrip, error) {
			return servers[rollout.NeedsPrimary(ctx)].row(busyRow)(ctx)
		})
		return err
	})
	got := fmt.Sprint(first.Rev, " ", versions(ctx, t, 1, reads, app))
	check(t, complain(got != "2 1", "the session got the older row with no error"))
}

func TestAQueryOfARunThatWroteNothingIsNotLostAtARestart(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo.with(busySchema, busyTables))
	s, ctx := c.shards[0], freshet.WithSession(t.Context(), c.client.NewSession())
	var got string
	for range 2 {
		c.killNodes()
		s.restart(s.Primary())
		c.restartNodes()
		c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
		app := applicationOn(t, s.Primary())
		got = versions(ctx, t, 1, app.process(t, c.client, rollout.Options{Share: rollout.Ready}), app)
	}
	check(t, complain(got == "1", "the reader got %s", got))
}
