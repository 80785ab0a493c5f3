package setup_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// A script is one session's queries. It ends at the first that fails.
type script struct {
	queries []string
	mayFail bool
	// impatient says that it fails rather than wait for a lock.
	impatient bool
}

// A stage runs scripts side by side. It sends a query only when each earlier one has ended or waits, so a seed decides their order.
type stage struct {
	t        *testing.T
	observer *pgx.Conn
	actors   []*actor
	log      []string
}

type actor struct {
	script
	conn *pgx.Conn
	// outcome is nil unless a query is under way.
	outcome chan error
}

func newStage(t *testing.T, m *pgshard.Member) *stage {
	t.Helper()
	s := &stage{t: t, observer: pgtest.Connect(t, m.DSN)}
	for range 3 {
		s.actors = append(s.actors, &actor{conn: pgtest.Connect(t, m.DSN)})
	}
	return s
}

// play mixes the scripts at random, or else takes each in turn as far as its COMMIT, so that all overlap.
func (s *stage) play(random *rand.Rand, scripts ...script) {
	s.log = nil
	for i, script := range scripts {
		s.actors[i].script = script
	}
	inTurn := random.IntN(2) == 0
	for ready := s.awaitReady(); len(ready) > 0; ready = s.awaitReady() {
		next := pick(random, ready)
		for _, a := range ready {
			if inTurn && a.queries[0] != "COMMIT" {
				next = a
				break
			}
		}
		s.send(next)
	}
}

func (s *stage) send(a *actor) {
	query, outcome := a.queries[0], make(chan error, 1)
	a.queries, a.outcome = a.queries[1:], outcome
	s.log = append(s.log, fmt.Sprintf("%d: %s", a.conn.PgConn().PID(), query))
	go func() {
		_, err := a.conn.Exec(s.t.Context(), query)
		for err != nil && !a.conn.IsClosed() && a.conn.PgConn().TxStatus() != 'I' {
			_, _ = a.conn.Exec(s.t.Context(), "ROLLBACK") // The time-out can strike this too.
		}
		outcome <- err
	}()
}

// awaitReady returns the actors that can send a query, or none once all scripts have ended.
func (s *stage) awaitReady() (ready []*actor) {
	shardtest.Await(s.t, "each query has ended, or waits", func() bool {
		ready = nil
		busy := false
		for _, a := range s.actors {
			s.collect(a)
			switch {
			case a.outcome != nil && (a.impatient || !s.waits(a)):
				return false
			case a.outcome != nil:
				busy = true
			case len(a.queries) > 0:
				ready = append(ready, a)
			}
		}
		return len(ready) > 0 || !busy
	})
	return ready
}

func (s *stage) waits(a *actor) bool {
	return ask[bool](s.t, s.observer, fmt.Sprintf(
		"SELECT (wait_event = 'PgSleep' OR pg_blocking_pids(pid) <> '{}') IS TRUE FROM pg_stat_get_activity(%d)", a.conn.PgConn().PID()))
}

func (s *stage) collect(a *actor) {
	if len(a.outcome) == 0 {
		return
	}
	if err := <-a.outcome; err != nil {
		a.queries = nil
		s.log = append(s.log, fmt.Sprintf("%d: %v", a.conn.PgConn().PID(), err))
		if !a.mayFail {
			s.t.Errorf("a script that must succeed got: %v", err)
		}
	}
	a.outcome = nil
}
