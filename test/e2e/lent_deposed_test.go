package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// A URL with several hosts takes the first that is a primary, so it leads to the old one just when the successor is down.
func TestNodesKeepALentQueryOffADeposedPrimaryWhileItsSuccessorIsDown(t *testing.T) {
	t.Parallel()
	c := deploy(t, async.with(busySchema+plainRole, busyTables))
	s := c.shards[0]
	deposed, successor := s.Members[0], s.Members[1]
	check(t, s.CatchUp(t.Context()))
	pgtest.Exec(t, successor, "SELECT pg_promote()")
	s.redirect(s.Members[2], successor)
	c.command("member", "out", "0", deposed.Name)
	held := writeBusyRow(t, successor, 2)
	eventually(t, func() error {
		session := c.resume(held)
		_, err := session.Get(t.Context(), "trips:1:1")
		held = session.Token()
		return errors.Join(err, complain(held == "", "the token is %q", held))
	})
	successor.Kill()
	c.awaitStale()
	// A new client has heard only what the nodes say now.
	for _, client := range []*freshet.Client{c.client, c.connect()} {
		pgxBorrower(t, client, balancerOf(t, deposed)).refuses(held, "has been replaced")
	}
}
