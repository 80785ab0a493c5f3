package e2e

import (
	"errors"
	"syscall"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/rollout"
)

func TestFreshetFollowsAQueryThatShowedAnUnflushedCommit(t *testing.T) {
	variants(t, map[string]layout{"async": async, "quorum": quorum}, func(t *testing.T, l layout) {
		c := deploy(t, l.with(busySchema+plainRole, busyTables))
		s := c.shards[0]
		app, writer := plainApplicationOn(t, s.Primary()), applicationOn(t, s.Primary())
		reads := app.process(t, c.client, rollout.Options{Share: rollout.Ready})
		c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
		for range 8 {
			_, err := writer.Exec(t.Context(), "SET LOCAL synchronous_commit = off; UPDATE trips SET rev = rev + 1 WHERE id = 1")
			check(t, err)
			session := c.client.NewSession()
			var first, next *busyTrip
			eventually(t, func() (err error) {
				first, err = rollout.Get(freshet.WithSession(t.Context(), session), reads, "trips:1:1", app.row(busyRow))
				return err
			})
			eventually(t, func() (err error) {
				next, err = freshet.Decode[busyTrip](session.Get(t.Context(), "trips:1:1"))
				return err
			})
			check(t, complain(next.Rev >= first.Rev, "the query gave version %d, and then Freshet %d", first.Rev, next.Rev))
		}
	})
}

func TestAQueryDoesNotWaitForTheWALWriter(t *testing.T) {
	t.Parallel()
	a := withNoNode(t, solo)
	s := a.shards[0]
	a.write(s, 1)
	s.exec("ALTER SYSTEM SET autovacuum = off") // Its commits would flush.
	s.exec("CREATE TABLE audit (n int); SELECT pg_reload_conf()")
	walWriter := pgtest.Value[int](t, s.Primary(), "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'")
	eventually(t, func() error { // It must hold no lock when it stops.
		check(t, syscall.Kill(walWriter, syscall.SIGSTOP))
		if pgtest.Value[bool](t, s.Primary(), "SELECT wait_event_type IS NOT DISTINCT FROM 'Activity' FROM pg_stat_activity WHERE backend_type = 'walwriter'") {
			return nil
		}
		return errors.Join(errors.New("the WAL writer is at work"), syscall.Kill(walWriter, syscall.SIGCONT))
	})
	defer func() { check(t, syscall.Kill(walWriter, syscall.SIGCONT)) }()
	_, err := pgtest.Connect(t, s.Primary().DSN).Exec(t.Context(), "BEGIN; INSERT INTO audit VALUES (1)")
	check(t, err)
	a.gets(s, "1", "")
}
