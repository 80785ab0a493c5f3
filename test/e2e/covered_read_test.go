package e2e

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/rollout"
)

// stallCommit leaves a statement's commit logged and replicated, but not shown on the primary.
func (s *shard) stallCommit(sql string) (resume func()) {
	writer := pgtest.Connect(s.t, s.Primary().DSN).PgConn()
	backend := []int{int(writer.PID())}
	standbys := pgtest.Value[string](s.t, s.Primary(), "SHOW synchronous_standby_names")
	s.set(s.Primary(), "synchronous_standby_names", "nobody")
	writer.Exec(s.t.Context(), sql)
	s.await(s.Primary(), fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d)", backend[0]))
	signalAll(backend, syscall.SIGSTOP)
	s.set(s.Primary(), "synchronous_standby_names", standbys)
	return func() { signalAll(backend, syscall.SIGCONT) }
}

// The session's write of another row has a token for the whole shard, which lies past the stalled commit.
func TestAQueryDoesNotGoBackBehindAPlainReadThatTheSessionsWriteCovers(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema+plainRole, busyTables))
	s := c.shards[0]
	c.warm("trips:1:1")
	resume := s.stallCommit("UPDATE trips SET rev = 2 WHERE id = 1")
	defer resume()
	s.exec("UPDATE trips SET rev = 2 WHERE id = 3")
	written := pgtest.Value[string](t, s.Primary(), "SELECT freshet.token()")
	var held string
	eventually(t, func() error {
		session := c.resume(written)
		trip, err := freshet.Decode[busyTrip](session.Get(t.Context(), "trips:1:1"))
		held = session.Token()
		return errors.Join(err, complain(err != nil || trip.Rev == 2, "Freshet has %v", trip))
	})

	app, lent := applicationOn(t, s.Primary()), pgxBorrower(t, c.client, balancerOf(t, s.Primary()))
	closures := app.process(t, c.client, rollout.Options{})
	for name, read := range map[string]func() (*busyTrip, error){
		"GetOn": func() (*busyTrip, error) { return lent.read(new(held)) },
		"Get": func() (*busyTrip, error) {
			return rollout.Get(freshet.WithSession(t.Context(), c.resume(held)), closures, "trips:1:1", app.row(busyRow))
		},
	} {
		if trip, err := read(); !errors.Is(err, freshet.ErrRefused) {
			t.Errorf("after version 2 from Freshet, %s gave %v, %v to the token %s", name, trip, err, held)
		}
	}
	lent.gets(&written, "1") // A writer that has not read the row is not held up.
	resume()
	lent.gets(&held, "2")
}
