package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/rollout"
)

var rampSeed = flag.Uint64("ramp-seed", 1, "the seed of TestSessionsKeepTheirPromisesThroughARandomRamp")

const rampUsers, rampProcesses, rampSteps, rampLag = 48, 3, 12, 5 * time.Second

var rampShares = []float64{0, rollout.Ready, 0.5, 1}

// rampStore is a store, and an application's processes for it. Each user has a trip there, whose rider is the store's number.
type rampStore struct {
	*tier
	number    int
	primary   atomic.Pointer[application]
	replica   application
	processes [rampProcesses]atomic.Pointer[rollout.Rollout]
	// These are held for reading by each write of a user, and of anyone else.
	users, others sync.RWMutex
	rev           atomic.Int64
}

func newRampStore(t *testing.T, number int) *rampStore {
	schema := fmt.Sprintf(`CREATE TABLE trips (rider bigint, id bigint PRIMARY KEY, rev bigint, flip bool);
		INSERT INTO trips SELECT %d, id, 0, true FROM generate_series(0, %d) id`, number, rampUsers)
	s := &rampStore{tier: prepare(t, layout{schema: schema, store: pgtest.Options{Replicas: 2, Async: true}}), number: number}
	shard := s.shards[0]
	// The nodes do not know of the late replica, so they drop parts that it still lacks.
	shard.listed = shard.listed[:2]
	s.start(1)
	s.awaitFresh()
	check(t, shard.CatchUp(t.Context()))
	shard.set(shard.Members[2], "recovery_min_apply_delay", rampLag.String())
	s.primary.Store(new(applicationOn(t, shard.Primary())))
	s.replica = applicationOn(t, shard.Members[2])
	for i := range s.processes {
		s.restart(i, 0)
	}
	return s
}

func (s *rampStore) restart(process int, share float64) {
	reads, err := rollout.New(s.client, rollout.Options{Share: share, MaxLag: 4 * rampLag, Primaries: []rollout.Primary{
		func(ctx context.Context, sql string, into ...any) error {
			return s.primary.Load().QueryRow(ctx, sql).Scan(into...)
		},
	}})
	check(s.T, err)
	s.processes[process].Store(reads)
}

// cutOff has a shard's replicas receive all that is written so far, and nothing more until the result is called.
func (s *shard) cutOff() (heal func()) {
	end := pgtest.Value[string](s.t, s.Primary(), "SELECT pg_current_wal_flush_lsn()::text")
	for _, m := range s.Replicas() {
		s.await(m, fmt.Sprintf("SELECT pg_last_wal_receive_lsn() >= '%s'", end))
		s.set(m, "primary_conninfo", "")
		s.await(m, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	}
	return func() {
		for _, m := range s.Replicas() {
			pgtest.Exec(s.t, m, "ALTER SYSTEM RESET primary_conninfo")
			pgtest.Exec(s.t, m, "SELECT pg_reload_conf()")
		}
	}
}

// failOver discards the last second of the users' own writes.
func (s *rampStore) failOver(to *pgshard.Member) {
	shard := s.shards[0]
	s.others.Lock()
	defer s.others.Unlock()
	heal := shard.cutOff()
	time.Sleep(time.Second)
	s.users.Lock()
	defer s.users.Unlock()
	shard.Primary().Kill()
	heal()
	check(s.T, shard.Promote(s.Context(), to))
	s.primary.Store(new(applicationOn(s.T, to)))
}

func (s *rampStore) update(user int) string {
	return fmt.Sprintf("UPDATE trips SET rev = %d WHERE id = %d", s.rev.Add(1), user)
}

// rampEvent is a user's write, or the outcome of a read.
type rampEvent struct {
	store int
	trip  busyTrip
	err   error
	// how names what answered, or is "a write".
	how, token string
}

// A third of the users write their own trips. The others watch a trip that changes often, or seldom.
func writesOwnTrip(user int) bool { return user%3 == 0 }

// request is made by a process that has only the user's token, and whose innermost middleware is that of either store.
func (s *rampStore) request(random *rand.Rand, user, process int, session *freshet.Session) rampEvent {
	e := rampEvent{store: s.number, how: "Freshet", token: session.Token()}
	ctx := rollout.WithUser(freshet.WithSession(context.Background(), session), fmt.Sprint(user))
	if writesOwnTrip(user) && random.IntN(3) == 0 && s.users.TryRLock() {
		defer s.users.RUnlock()
		e.how, e.err = "a write", session.Write(ctx, s.primary.Load(), func(tx *freshet.Tx) error {
			if user%2 == 0 {
				tx.Changed(tripKey(user))
			}
			return tx.QueryRow(ctx, s.update(user)+" RETURNING rider, rev").Scan(&e.trip.Rider, &e.trip.Rev)
		})
		return e
	}
	trip, err := rollout.Get(ctx, s.processes[process].Load(), tripKey(user), func(ctx context.Context) (*busyTrip, error) {
		server := &s.replica
		if e.how = "the replica"; rollout.NeedsPrimary(ctx) {
			e.how, server = "the primary", s.primary.Load()
		}
		return server.row(fmt.Sprint("SELECT * FROM trips WHERE id = ", user))(ctx)
	})
	if e.err = err; trip != nil {
		e.trip = *trip
	}
	return e
}

// visit is one session of a user, whose requests mostly go to one process. The watcher of a quiet trip does not stay long.
func visit(ctx context.Context, random *rand.Rand, stores [2]*rampStore, user int) (events []rampEvent) {
	token, process, requests := caughtUp(4*rampLag), random.IntN(rampProcesses), [...]int{300, 300, 40}[user%3]
	if user/6%2 == 0 {
		token = "" // It needs the primary at first, so these alone would seldom meet the replica.
	}
	for ; len(events) < requests && ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond) {
		if random.IntN(10) == 0 {
			process = random.IntN(rampProcesses)
		}
		session, _ := stores[random.IntN(2)].client.ResumeSession(token) // It is a session's own.
		events = append(events, stores[random.IntN(2)].request(random, user, process, session))
		token = session.Token()
	}
	return events
}

// changeForever is the writer of a trip that its user only watches.
func (s *rampStore) changeForever(ctx context.Context, random *rand.Rand, user int) {
	pause := [...]time.Duration{1: 200 * time.Millisecond, 2: 2 * rampLag}[user%3]
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(random.Int64N(int64(pause)))):
		}
		s.others.RLock()
		_, _ = s.primary.Load().Exec(ctx, s.update(user)) // It fails until a new primary is admitted.
		s.others.RUnlock()
	}
}

// judgeRamp returns the first of a session's events that breaks a promise.
func judgeRamp(events []rampEvent) error {
	var newest [2]rampEvent
	for _, e := range events {
		switch last := newest[e.store]; {
		case errors.Is(e.err, freshet.ErrWriteLost):
			newest[e.store] = rampEvent{}
		case e.err != nil:
		case int(e.trip.Rider) != e.store:
			return fmt.Errorf("a read of store %d gave the other's row, from %s", e.store, e.how)
		case e.trip.Rev < last.trip.Rev:
			return fmt.Errorf("store %d gave version %d from %s, after %d from %s, to the token %q", e.store, e.trip.Rev, e.how, last.trip.Rev, last.how, e.token)
		default:
			newest[e.store] = e
		}
	}
	return nil
}

func TestSessionsKeepTheirPromisesThroughARandomRamp(t *testing.T) {
	t.Parallel()
	t.Run("quick", func(t *testing.T) { ramp(t, 0) })
	// Busy sessions stay on Freshet at Ready, until no process remembers a share that had moved them.
	t.Run("with a rest at Ready", func(t *testing.T) { ramp(t, 10*time.Second+4*rampLag) })
}

func ramp(t *testing.T, rest time.Duration) {
	t.Parallel()
	stores := [2]*rampStore{newRampStore(t, 0), newRampStore(t, 1)}
	random := rand.New(rand.NewPCG(*rampSeed, 0))
	split := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
	var (
		running  sync.WaitGroup
		sessions [rampUsers][][]rampEvent
	)
	ctx, stop := context.WithCancel(t.Context())
	defer running.Wait()
	defer stop()
	for user := range rampUsers {
		for _, s := range stores {
			if random := split(); !writesOwnTrip(user) {
				running.Go(func() { s.changeForever(ctx, random, user) })
			}
		}
		random := split()
		running.Go(func() {
			for ctx.Err() == nil {
				sessions[user] = append(sessions[user], visit(ctx, random, stores, user))
			}
		})
	}

	// Each store's share goes from 0 to 1 and back, twice. Each step reaches the processes in turn, and some of them by a restart.
	// One store fails over while Freshet has users, and the other while it has none.
	failovers, top := [2]int{7 + random.IntN(3), 4 + random.IntN(3)}, len(rampShares)-1
	for step := range rampSteps {
		rung := (step+1+top)%(2*top) - top
		for _, s := range stores {
			for _, process := range random.Perm(len(s.processes)) {
				if share := rampShares[max(rung, -rung)]; random.IntN(2) == 0 {
					s.restart(process, share)
				} else {
					check(t, s.processes[process].Load().SetShare(share))
				}
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			}
			if step == failovers[s.number] {
				s.failOver(s.shards[0].Members[1])
			}
		}
		if step == 2*top-2 {
			time.Sleep(rest)
		}
	}
	stop()
	running.Wait()

	outcomes := map[string]int{}
	for user, own := range sessions {
		for _, events := range own {
			if err := judgeRamp(events); err != nil {
				t.Errorf("-ramp-seed %d, user %d: %v", *rampSeed, user, err)
			}
		}
		for _, e := range slices.Concat(own...) {
			if errors.Is(e.err, freshet.ErrWriteLost) {
				outcomes["a loss"]++
			} else if e.err == nil {
				outcomes[e.how]++
			}
		}
	}
	if t.Log(outcomes); len(outcomes) != 5 {
		t.Error("the run lacks writes, losses or one of the three sources")
	}
}
