package e2e

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

// lentRow has the busy row's version. Its Flip says whether a replica gave it.
const lentRow = "SELECT rider, id, rev, pg_is_in_recovery() FROM trips WHERE id = 1"

// balancer is a pool whose transactions go to several servers in turn.
type balancer struct {
	servers []application
	turn    atomic.Uint64
}

func balancerOf(t *testing.T, members ...*pgshard.Member) *balancer {
	b := new(balancer)
	for _, m := range members {
		b.servers = append(b.servers, plainApplicationOn(t, m))
	}
	return b
}

func (b *balancer) BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error) {
	return b.servers[b.turn.Add(1)%uint64(len(b.servers))].BeginTx(ctx, options)
}

// borrower is an application's process that reads the busy row on lent connections.
type borrower struct {
	*rollout.Rollout
	t      *testing.T
	client *freshet.Client
	get    func(context.Context) (*busyTrip, error)
}

func newBorrower[Tx any](t *testing.T, client *freshet.Client, pools *rollout.Pools[Tx], query func(context.Context, Tx) (*busyTrip, error)) borrower {
	reads, err := rollout.New(client, rollout.Options{Shards: []rollout.Shard{pools}})
	check(t, err)
	t.Cleanup(reads.Close)
	return borrower{reads, t, client, func(ctx context.Context) (*busyTrip, error) {
		return rollout.GetOn(ctx, reads, pools, "trips:1:1", query)
	}}
}

func queryByPgx(ctx context.Context, tx pgx.Tx) (*busyTrip, error) {
	rows, _ := tx.Query(ctx, lentRow) // the rows have the error
	return pgx.CollectOneRow(rows, pgx.RowToAddrOfStructByPos[busyTrip])
}

func pgxBorrower(t *testing.T, client *freshet.Client, primary rollout.PgxPool, replicas ...rollout.PgxPool) borrower {
	return newBorrower(t, client, rollout.Pgx(primary, replicas...), queryByPgx)
}

func sqlBorrower(t *testing.T, client *freshet.Client, primary *sql.DB, replicas ...*sql.DB) borrower {
	return newBorrower(t, client, rollout.SQL(primary, replicas...), func(ctx context.Context, tx *sql.Tx) (*busyTrip, error) {
		trip := new(busyTrip)
		return trip, tx.QueryRowContext(ctx, lentRow).Scan(&trip.Rider, &trip.ID, &trip.Rev, &trip.Flip)
	})
}

// sqlPoolOf returns a pool whose new connections go to several servers in turn.
func sqlPoolOf(t *testing.T, members ...*pgshard.Member) *sql.DB {
	var turn atomic.Uint64
	first, err := pgx.ParseConfig(members[0].DSN)
	check(t, err)
	db := stdlib.OpenDB(*first, stdlib.OptionBeforeConnect(func(_ context.Context, settings *pgx.ConnConfig) error {
		next, err := pgx.ParseConfig(members[(turn.Add(1)-1)%uint64(len(members))].DSN)
		if err == nil {
			*settings = *next
		}
		return err
	}))
	t.Cleanup(func() { check(t, db.Close()) })
	return db
}

// read makes a request that has only a token, and moves that on.
func (b borrower) read(held *string) (*busyTrip, error) {
	session, err := b.client.ResumeSession(*held)
	if err != nil {
		return nil, err
	}
	defer func() { *held = session.Token() }()
	return b.get(freshet.WithSession(b.t.Context(), session))
}

// gets expects a session's next outcomes, but for refusals.
func (b borrower) gets(held *string, want ...string) {
	b.t.Helper()
	for _, want := range want {
		got := "lost"
		eventually(b.t, func() error {
			trip, err := b.read(held)
			if errors.Is(err, freshet.ErrWriteLost) {
				return nil
			} else if err == nil {
				got = fmt.Sprint(trip.Rev)
			}
			return err
		})
		check(b.t, complain(got == want, "got %s, want %s", got, want))
	}
}

func (b borrower) refuses(held, cause string) {
	b.t.Helper()
	trip, err := b.read(&held)
	check(b.t, complain(errors.Is(err, freshet.ErrRefused) && strings.Contains(err.Error(), cause), "got %v, %v; want a refusal about %q", trip, err, cause))
}

// onReplica reads until a replica gives a version.
func (b borrower) onReplica(held *string, rev int64) {
	eventually(b.t, func() error {
		trip, err := b.read(held)
		return errors.Join(err, complain(err != nil || *trip == busyTrip{1, 1, rev, true}, "got %v", trip))
	})
}

// withoutNodes returns a store of the busy row, and a client of which no node answers.
func withoutNodes(t *testing.T, l layout) (*tier, *shard, *freshet.Client) {
	c, gone := prepare(t, l.with(busySchema+plainRole, busyTables)), freshettest.New(t).Client
	gone.Close()
	check(t, c.shards[0].CatchUp(t.Context()))
	return c, c.shards[0], gone
}

// writeBusyRow returns the token of a new version.
func writeBusyRow(t *testing.T, m *pgshard.Member, rev int) (held string) {
	eventually(t, func() error { // A promoted server takes no write until it is admitted.
		_, err := pgtest.Connect(t, m.DSN).Exec(t.Context(), "UPDATE trips SET rev = $1 WHERE id = 1", rev)
		return err
	})
	return pgtest.Value[string](t, m, "SELECT freshet.token('trips:1:1')")
}

func (s *shard) pauseReplay(m *pgshard.Member) {
	pgtest.Exec(s.t, m, "SELECT pg_wal_replay_pause()")
	s.await(m, "SELECT pg_get_wal_replay_pause_state() = 'paused'")
}

func TestALentQueryDoesNotGoBackBetweenTwoReplicas(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, async)
	primary, prompt, late := s.Members[0], s.Members[1], s.Members[2]
	first := pgxBorrower(t, gone, balancerOf(t, primary), balancerOf(t, prompt))
	second := sqlBorrower(t, gone, sqlPoolOf(t, primary), sqlPoolOf(t, late))
	second.onReplica(new(string), 1) // For a moment, the staleness bound now asks for no later version.
	s.pauseReplay(late)
	writer, reader := writeBusyRow(t, primary, 2), ""
	first.onReplica(&reader, 2)
	second.gets(&reader, "2")
	second.gets(&writer, "2")
	// Nodes would shed those parts, so a token without them must come to get the same.
	eventually(t, func() error {
		trip, err := second.read(new(string))
		return errors.Join(err, complain(err != nil || trip.Rev == 2, "got %v", trip))
	})
	pgtest.Exec(t, late, "SELECT pg_wal_replay_resume()")
	second.onReplica(&reader, 2)
}

// Each request takes any process, whose shares differ, so sessions change paths with no step at Ready.
func TestLentQueriesNeverGoBackWhateverAnswers(t *testing.T) {
	variants(t, map[string]layout{"async": async, "quorum": quorum}, func(t *testing.T, l layout) {
		c := deploy(t, l.with(busySchema+plainRole, busyTables))
		s := c.shards[0]
		s.set(s.Members[2], "recovery_min_apply_delay", "300ms")
		processes := []borrower{
			pgxBorrower(t, c.client, balancerOf(t, s.Primary()), balancerOf(t, s.Replicas()...)),
			sqlBorrower(t, c.client, sqlPoolOf(t, s.Primary()), sqlPoolOf(t, s.Replicas()...)),
			pgxBorrower(t, c.client, balancerOf(t, s.Primary()), balancerOf(t, s.Members[2])),
			pgxBorrower(t, c.client, balancerOf(t, s.Primary())),
		}
		check(t, processes[3].SetShare(1))
		applicationOn(t, s.Primary()).keepWriting(t)
		var (
			sessions         sync.WaitGroup
			answers, replica atomic.Int64
		)
		for range 8 {
			sessions.Go(func() {
				held, newest := "", int64(0)
				for ; answers.Load() < 800 && !t.Failed(); time.Sleep(time.Duration(rand.IntN(20)) * time.Millisecond) {
					process, sent := rand.IntN(len(processes)), held
					trip, err := processes[process].read(&held)
					if err != nil {
						if !freshet.Retryable(err) {
							t.Error(err)
						}
						continue
					}
					if trip.Rev < newest {
						t.Errorf("process %d gave version %d after %d, to the token %q", process, trip.Rev, newest, sent)
					}
					if newest = trip.Rev; process < 3 && trip.Flip {
						replica.Add(1)
					}
					answers.Add(1)
				}
			})
		}
		sessions.Wait()
		for _, p := range processes {
			t.Log(p.Stats())
		}
		t.Log(replica.Load(), "from replicas")
		check(t, complain(replica.Load() > 0 && processes[3].Stats().FromFreshet > 0, "a source never answered"))
	})
}

func TestWithNoNodeALentQueryTellsADeposedPrimaryFromItsSuccessor(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, unguarded)
	deposed, successor, follower := s.Members[0], s.Members[1], s.Members[2]
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	winner, loser, reader := writeBusyRow(t, successor, 2), writeBusyRow(t, deposed, 3), ""
	pgtest.Exec(t, deposed, "CREATE TABLE filler AS SELECT generate_series(1, 10000)") // Its positions are now past the successor's.
	pgxBorrower(t, gone, balancerOf(t, successor)).gets(&reader, "2")

	for _, held := range []string{winner, reader} {
		pgxBorrower(t, gone, balancerOf(t, deposed), balancerOf(t, follower)).refuses(held, "has been replaced")
		pgxBorrower(t, gone, balancerOf(t, successor, deposed), balancerOf(t, follower)).gets(&held, "2", "2", "2", "2")
		// This pool would offer its first connection for ever, if that were not closed.
		sqlBorrower(t, gone, sqlPoolOf(t, deposed, successor)).gets(&held, "2", "2")
	}
	pgxBorrower(t, gone, balancerOf(t, successor), balancerOf(t, follower)).gets(&loser, "lost", "2")
	pgxBorrower(t, gone, balancerOf(t, deposed)).refuses(loser, "has been replaced")
}

// The replica has the old run's note, and positions past the write that it lacks.
func TestASuccessorsReplicaDoesNotPassForTheDeposedPrimarys(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, async)
	deposed, successor, follower := s.Members[0], s.Members[1], s.Members[2]
	s.cutOff()
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	writer := writeBusyRow(t, deposed, 2)
	s.redirect(follower, successor)
	pgtest.Exec(t, successor, "CREATE TABLE filler AS SELECT generate_series(1, 100000)")
	s.await(follower, "SELECT to_regclass('filler') IS NOT NULL")
	pgxBorrower(t, gone, balancerOf(t, deposed), balancerOf(t, follower)).gets(&writer, "2")
}

// Nodes shed a write from the token, and hear nothing of an old primary that is no longer listed.
func TestNodesKeepALentQueryOffADeposedPrimaryThatNoTokenNames(t *testing.T) {
	t.Parallel()
	c := prepare(t, async.with(busySchema+plainRole, busyTables))
	s := c.shards[0]
	deposed, successor := s.Members[0], s.Members[1]
	check(t, s.CatchUp(t.Context()))
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	s.redirect(s.Members[2], successor)
	s.listed = s.listed[1:]
	c.start(1)
	held := writeBusyRow(t, successor, 2)
	eventually(t, func() error {
		session := c.resume(held)
		_, err := session.Get(t.Context(), "trips:1:1")
		held = session.Token()
		named := token.InsidesFrom(freshet.WithSession(t.Context(), session)).Primaries(0)
		return errors.Join(err, complain(held == "" && len(named) == 1 && named[0].Proved, "the token is %q, and nodes name %v", held, named))
	})
	pgxBorrower(t, c.client, balancerOf(t, deposed)).refuses(held, "has been replaced")
	pgxBorrower(t, c.client, balancerOf(t, deposed, successor)).gets(&held, "2", "2", "2")
}

func TestALentQueryHearsOfWhatAFailoverHasLost(t *testing.T) {
	t.Parallel()
	c := deploy(t, async.with(busySchema+plainRole, busyTables))
	s := c.shards[0]
	old, early, late := pgxBorrower(t, c.client, balancerOf(t, s.Primary()), balancerOf(t, s.Replicas()...)), "", ""
	old.onReplica(&early, 1)
	heal := s.cutOff()
	writer := writeBusyRow(t, s.Primary(), 2)
	old.gets(&late, "2")
	s.Primary().Kill()
	heal()
	check(t, s.Promote(t.Context(), s.Members[1]))
	c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
	next := pgxBorrower(t, c.client, balancerOf(t, s.Members[1]), balancerOf(t, s.Members[2]))
	next.gets(&early, "1", "1")
	next.gets(&late, "lost", "1", "1")
	next.gets(&writer, "lost", "1", "1")
}

func TestALentQueryOfAnotherKeyDropsNoLostReadFromFreshet(t *testing.T) {
	t.Parallel()
	c := deploy(t, asyncPair.with(busySchema+plainRole, busyTables))
	s, session := c.shards[0], c.client.NewSession()
	check(t, s.CatchUp(t.Context()))
	heal := s.cutOff()
	s.exec("INSERT INTO trips (rider, id, rev, flip) VALUES (7, 7, 7, true)")
	c.reads(session.GetStrict, "trips:7:7", `{"rider":7,"id":7,"rev":7,"flip":true}`)
	s.Primary().Kill()
	heal()
	check(t, s.Promote(t.Context(), s.Members[1]))
	c.follows("trips:7:7", "")
	pgxBorrower(t, c.client, balancerOf(t, s.Members[1])).gets(new(session.Token()), "lost", "1")
}

func TestALentQueryGivesUpASilentPrimary(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, asyncPair)
	borrowers := []borrower{pgxBorrower(t, gone, balancerOf(t, s.Primary())), sqlBorrower(t, gone, sqlPoolOf(t, s.Primary()))}
	for _, b := range borrowers {
		b.gets(new(string), "1")
	}
	s.Primary().Pause()
	defer s.Primary().Resume()
	for _, b := range borrowers {
		ctx, cancel := context.WithCancel(t.Context()) // A deadline would shorten the read's waits.
		defer time.AfterFunc(patience, cancel).Stop()
		_, err := b.get(ctx)
		check(t, complain(errors.Is(err, freshet.ErrRefused) && !errors.Is(err, context.Canceled), "got %v", err))
	}
}

func TestALentQueryHearsOfARestoredDumpOnAReplicaToo(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, asyncPair)
	b, reader := pgxBorrower(t, gone, balancerOf(t, s.Primary()), balancerOf(t, s.Members[1])), ""
	restore := s.dump()
	writer := writeBusyRow(t, s.Primary(), 2)
	b.onReplica(&reader, 2)
	restore("--single-transaction")
	check(t, s.CatchUp(t.Context()))
	b.gets(&reader, "lost", "1", "1")
	b.gets(&writer, "lost", "1", "1")
}

func TestALentPrimaryWaitsUntilItShowsWhatAReplicaDid(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, layout{store: pgtest.Options{Replicas: 2}})
	synchronous, other := s.Members[1], s.Members[2]
	s.set(s.Primary(), "synchronous_standby_names", synchronous.Name)
	receiver := []int{pgtest.Value[int](t, synchronous, "SELECT pid FROM pg_stat_wal_receiver")}
	signalAll(receiver, syscall.SIGSTOP)
	defer signalAll(receiver, syscall.SIGCONT)
	pgtest.Connect(t, s.Primary().DSN).PgConn().Exec(t.Context(), "UPDATE trips SET rev = 2 WHERE id = 1")
	held, onPrimary := "", pgxBorrower(t, gone, balancerOf(t, s.Primary()))
	pgxBorrower(t, gone, balancerOf(t, s.Primary()), balancerOf(t, other)).onReplica(&held, 2)
	onPrimary.refuses(held, "a commit is stalled")
	onPrimary.gets(new(string), "1", "1") // A session that only the primary has answered is not held up.
	var byGet *freshet.Session
	apps := map[bool]application{true: plainApplicationOn(t, s.Primary()), false: plainApplicationOn(t, other)}
	reads, err := rollout.New(gone, rollout.Options{Primaries: []rollout.Primary{rollout.On(apps[true].QueryRow)}})
	check(t, err)
	eventually(t, func() error {
		byGet = gone.NewSession()
		trip, err := rollout.Get(freshet.WithSession(t.Context(), byGet), reads, "trips:1:1", func(ctx context.Context) (*busyTrip, error) {
			return apps[rollout.NeedsPrimary(ctx)].row(busyRow)(ctx)
		})
		return errors.Join(err, complain(err != nil || trip.Rev == 2, "Get gave %v", trip))
	})
	onPrimary.refuses(byGet.Token(), "a commit is stalled")
	signalAll(receiver, syscall.SIGCONT)
	onPrimary.gets(&held, "2")
	onPrimary.gets(new(byGet.Token()), "2")
}

func TestFreshetFollowsALentQueryThatShowedAnUnacknowledgedCommit(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema+plainRole, busyTables))
	s := c.shards[0]
	b, writer := pgxBorrower(t, c.client, balancerOf(t, s.Primary())), applicationOn(t, s.Primary())
	c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
	for rev := int64(2); rev < 10; rev++ {
		_, err := writer.Exec(t.Context(), "SET LOCAL synchronous_commit = off; UPDATE trips SET rev = rev + 1 WHERE id = 1")
		check(t, err)
		held, next := "", new(busyTrip)
		b.gets(&held, fmt.Sprint(rev))
		eventually(t, func() (err error) {
			next, err = freshet.Decode[busyTrip](c.resume(held).Get(t.Context(), "trips:1:1"))
			return err
		})
		check(t, complain(next.Rev == rev, "the query gave version %d, and then Freshet %d", rev, next.Rev))
	}
	heal := s.cutOff()
	s.exec("BEGIN; SET LOCAL synchronous_commit = local; UPDATE trips SET rev = 10 WHERE id = 1; COMMIT")
	b.refuses("", "quorum")
	heal()
	b.gets(new(string), "10")
}

// After a restart, and with no node, a query of Get commits twice: to note the run, and to record its position.
func TestALentQueryTakesNoTransactionIDAndLeavesNoNote(t *testing.T) {
	t.Parallel()
	_, s, gone := withoutNodes(t, asyncPair)
	s.exec("ALTER SYSTEM SET autovacuum = off")
	held := writeBusyRow(t, s.Primary(), 2)
	s.restart(s.Primary())
	const nextID = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text"
	before, b := pgtest.Value[string](t, s.Primary(), nextID), pgxBorrower(t, gone, balancerOf(t, s.Primary()), balancerOf(t, s.Members[1]))
	b.gets(&held, "2", "2", "2")
	check(t, b.SetShare(1))
	b.gets(&held, "2", "2")
	after := pgtest.Value[string](t, s.Primary(), nextID)
	check(t, complain(after == before && b.Stats().FellBack == 2, "the next id went from %s to %s; %v", before, after, b.Stats()))
	parts, err := token.Parse(nil, []byte(held))
	check(t, errors.Join(err, complain(!slices.ContainsFunc(parts, func(p token.Part) bool { return p.IsNote() }), "the token is %s", held)))
}

func TestALentQueryFollowsAMoveAndRefusesTheFormerShard(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	successor, former := a.shards[0], a.shards[1]
	pools := []*rollout.Pools[pgx.Tx]{rollout.Pgx(balancerOf(t, successor.Primary())), rollout.Pgx(balancerOf(t, former.Primary()))}
	reads, err := rollout.New(a.gone, rollout.Options{Shards: []rollout.Shard{pools[0], pools[1]}})
	check(t, err)
	on := func(shard int) borrower {
		return borrower{reads, t, a.gone, func(ctx context.Context) (*busyTrip, error) {
			return rollout.GetOn(ctx, reads, pools[shard], "trips:1", func(ctx context.Context, tx pgx.Tx) (*busyTrip, error) {
				trip := new(busyTrip)
				return trip, tx.QueryRow(ctx, "SELECT rev FROM trips WHERE id = 1").Scan(&trip.Rev)
			})
		}}
	}
	held := a.write(former, 2)
	on(1).gets(&held, "2")
	on(0).refuses(held, "not on that shard")
	successor.exec("BEGIN; SET LOCAL freshet.mover = on; INSERT INTO trips VALUES (1, 2); COMMIT")
	successor.exec(former.release("{1}"))
	on(1).refuses(held, "not on that shard")
	on(0).gets(&held, "2", "2")
}

func TestALentQueryStaysOffARestoredFormerOwnerWhileTheOwnerIsDown(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	successor, former := a.shards[0], a.shards[1]
	a.write(former, 2)
	restore := former.snapshot(former.Primary())
	a.start(1)
	a.follows("trips:1", tripRow(1, 2))
	process := func(client *freshet.Client) (on func(shard int) borrower) {
		pools := []*rollout.Pools[pgx.Tx]{rollout.Pgx(balancerOf(t, successor.Primary())), rollout.Pgx(balancerOf(t, former.Primary()))}
		reads, err := rollout.New(client, rollout.Options{Shards: []rollout.Shard{pools[0], pools[1]}})
		check(t, err)
		return func(shard int) borrower {
			return borrower{reads, t, client, func(ctx context.Context) (*busyTrip, error) {
				return rollout.GetOn(ctx, reads, pools[shard], "trips:1", func(ctx context.Context, tx pgx.Tx) (*busyTrip, error) {
					trip := new(busyTrip)
					return trip, tx.QueryRow(ctx, "SELECT rev FROM trips WHERE id = 1").Scan(&trip.Rev)
				})
			}}
		}
	}
	successor.exec("BEGIN; SET LOCAL freshet.mover = on; INSERT INTO trips VALUES (1, 2); COMMIT")
	successor.exec(former.release("{1}"))
	successor.setRev(1, 3)
	a.follows("trips:1", tripRow(1, 3))
	sawTheMove, askNodes := process(a.gone), process(a.client)
	sawTheMove(0).gets(new(string), "3")
	successor.Primary().Kill()
	restore()
	eventually(t, func() error {
		_, err := a.client.ShardOf(t.Context(), "trips:1")
		return complain(errors.Is(err, freshet.ErrRefused), "the node says %v", err)
	})
	for _, b := range []borrower{sawTheMove(1), askNodes(1)} {
		for range 3 {
			trip, err := b.read(new(string))
			check(t, complain(errors.Is(err, freshet.ErrRefused), "got %v, %v", trip, err))
		}
	}
}

func TestAQueryHearsOfARestoreOfTheStoreToBeforeAMove(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, layout{shards: 2, settings: fourBuckets})
	successor, former := a.shards[0], a.shards[1]
	a.write(former, 2)
	restoreSuccessor, restoreFormer := successor.snapshot(successor.Primary()), former.snapshot(former.Primary())
	successor.exec("BEGIN; SET LOCAL freshet.mover = on; INSERT INTO trips VALUES (1, 2); COMMIT")
	successor.exec(former.release("{1}"))
	held := a.write(successor, 3)
	restoreSuccessor()
	restoreFormer()
	outcome, _, err := a.read(former, held)
	check(t, complain(outcome == "lost", "got %s, %v", outcome, err))
}

// PgBouncer gives each transaction the next of its connections, and the application takes two replicas in turn.
func TestALentQueryWorksBehindPgBouncer(t *testing.T) {
	t.Parallel()
	program := optional(t, "pgbouncer")
	c, s, gone := withoutNodes(t, async)
	prompt, late := s.Members[1], s.Members[2]
	pooled := func(url string) *pgxpool.Pool {
		pool, err := pgxpool.New(t.Context(), url+"&default_query_exec_mode=simple_protocol")
		check(t, err)
		t.Cleanup(pool.Close)
		eventually(t, func() error { return pool.Ping(t.Context()) })
		return pool
	}
	url := c.startPooler(program, s)
	replicas := &balancer{servers: []application{{pooled(url(prompt.Name + "_app"))}, {pooled(url(late.Name + "_app"))}}}
	b, held := pgxBorrower(t, gone, pooled(url(s.Primary().Name+"_app")), replicas), ""
	b.onReplica(&held, 1)
	s.pauseReplay(late)
	writeBusyRow(t, s.Primary(), 2)
	b.onReplica(new(string), 2)
	eventually(t, func() error {
		trip, err := b.read(&held)
		return errors.Join(err, complain(err != nil || trip.Rev == 2, "got %v", trip))
	})
	b.gets(&held, "2", "2", "2", "2")
}
