package e2e

import (
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestATableThatIsAddedWhileAMemberIsDownIsTheOnlyOneRefused(t *testing.T) {
	t.Parallel()
	c := deploy(t, async.with(tripsSchema+"CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1)", ""))
	s := c.shards[0]
	c.warm("trips:1")
	c.awaitSealed()
	s.Members[2].Kill()
	c.tables = "trips, riders"
	c.reload()
	c.setUp(s)
	c.awaitStatus(func(status admin.Status) error {
		a := status.Shards[0].Admission
		return complain(len(a.Unsealed) == 1, "%s has %+v", status.Node, a)
	})
	eventually(t, func() error {
		_, err := c.client.Get(t.Context(), "riders:1")
		return complain(freshet.Retryable(err), "the new table gives %v", err)
	})
	c.refuses(c.client.Get, "riders:1", bound)
	c.kept("trips:1")
	s.setRev(2, 1)
	c.reads(c.client.GetStrict, "trips:2", tripRow(2, 1))

	check(t, s.Members[2].Start(t.Context()))
	c.awaitSealed()
	c.reads(c.client.Get, "riders:1", `{"id":1}`)
}
