package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/node/admin"
)

func TestWithoutTheInterlockAMarkedMembersPromotionBindsKeepersThatCannotReachIt(t *testing.T) {
	variants(t, map[string]bool{"marked in": true, "given up": false}, func(t *testing.T, markIn bool) {
		c := prepare(t, unguarded)
		s := c.shards[0]
		old, promoted, other := s.Primary(), s.Members[1], s.Members[2]
		dark := new(relay.Valve)
		s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{"n0": dark, "n1": dark, "n2": dark})
		c.start(3)
		c.awaitFresh()
		c.command("member", "out", "0", promoted.Name)
		pgtest.Exec(t, promoted, "SELECT pg_promote()")
		pgtest.Exec(t, promoted, "UPDATE trips SET rev = 1 WHERE id = 1")
		c.awaitStale()
		awaitRivals := func(count int) {
			c.awaitStatus(func(status admin.Status) error {
				a := status.Shards[0].Admission
				return complain(len(a.Rivals) == count, "%s has %+v", status.Node, a)
			})
		}

		heal := dark.Shut()
		c.refuses(c.client.GetStrict, "trips:1", 3*bound) // The third node tries to stand in.
		awaitRivals(1)
		c.restartNodes()
		c.neverServes("trips:1", "is marked out, but")
		c.refuses(c.client.GetStrict, "trips:1", bound)

		want := tripRow(1, 0)
		if markIn {
			want = tripRow(1, 1)
			heal()
			c.command("member", "in", "0", promoted.Name)
			check(t, other.Stop(t.Context()))
			check(t, old.Stop(t.Context()))
			c.command("member", "out", "0", other.Name)
			c.command("member", "out", "0", old.Name)
		} else {
			c.command("promoted", "0", old.Name)
		}
		c.follows("trips:1", want)
		awaitRivals(0)
		c.restartNodes()
		c.follows("trips:1", want)
	})
}
