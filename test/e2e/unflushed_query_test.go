package e2e

import (
	"testing"

	"github.com/freshet/freshet"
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
