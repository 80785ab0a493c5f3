package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// More are open than the board lists, and their ids are two pages of statuses old when they commit.
func TestTheTicketsOfLongTransactionsAreMetAndJudged(t *testing.T) {
	t.Parallel()
	const open = 70
	c, local, _ := deployWithLocal(t, solo)
	s := c.shards[0]
	s.exec("INSERT INTO trips (id, rev) SELECT n, 0 FROM generate_series(1, $1) n ON CONFLICT (id) DO UPDATE SET rev = 0", open)
	conns, tickets, keys := make([]*pgx.Conn, open), make([]string, open), make([]string, open)
	for i := range open {
		conns[i], keys[i] = pgtest.Connect(t, s.Primary().DSN), fmt.Sprint("trips:", i+1)
		tickets[i] = c.ticketIn(conns[i], "BEGIN; "+setRevSQL(i+1, 1))
	}
	s.exec(`DO $$ BEGIN FOR i IN 1..70000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$`)
	resume := func(i int) *freshet.Session {
		session, err := local.ResumeSession(tickets[i])
		check(t, err)
		return session
	}
	// The last ones commit first, since those lie past the board's list. The first never does.
	for i := open - 1; i > 0; i-- {
		session := resume(i)
		c.reads(session.Get, keys[i], tripRow(i+1, 0))
		_, err := conns[i].Exec(t.Context(), "COMMIT")
		check(t, err)
		if got := session.GetMany(t.Context(), []string{keys[0], keys[i]})[1]; got.Err == nil && string(got.Row) != tripRow(i+1, 1) {
			t.Errorf("after its commit, %s read %s", tickets[i], got.Row)
		}
		c.reads(session.Get, keys[i], tripRow(i+1, 1))
	}
	c.sheds(resume(1), keys[1], tripRow(2, 1))

	s.Primary().Kill()
	check(t, s.Primary().Start(t.Context()))
	for i := 1; i < open; i++ {
		c.reads(resume(i).Get, keys[i], tripRow(i+1, 1))
	}
	undone := resume(0)
	eventually(t, func() error {
		_, err := undone.Get(t.Context(), keys[0])
		return complain(errors.Is(err, freshet.ErrWriteLost), "got %v", err)
	})
	c.sheds(undone, keys[0], tripRow(1, 0))
}
