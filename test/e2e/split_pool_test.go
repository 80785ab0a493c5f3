package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/rollout"
)

// Each process's query runs on one primary, and its questions go to the other. So none ever hears both.
func TestNoPrimaryVouchesForAQueryWhileTheNodesHearTwo(t *testing.T) {
	t.Parallel()
	c := deploy(t, async.with(busySchema, busyTables))
	s := c.shards[0]
	c.follows("trips:1:1", `{"rider":1,"id":1,"rev":1,"flip":true}`)
	check(t, s.CatchUp(t.Context()))
	deposed := s.Primary()
	old, promoted := applicationOn(t, deposed), applicationOn(t, s.Members[1])
	_, err := promoted.Exec(t.Context(), "SELECT pg_promote()")
	check(t, err)
	eventually(t, func() error {
		_, err := promoted.Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1")
		return err
	})
	split := func(want bool) {
		eventually(t, func() error {
			return complain(token.InsidesFrom(freshet.WithSession(t.Context(), c.client.NewSession())).Split(0) == want, "the client has not heard")
		})
	}
	split(true)
	refused := func(who string, session *freshet.Session, asked, queried application) {
		for _, share := range []float64{0, rollout.Ready} {
			ctx := freshet.WithSession(t.Context(), c.resume(session.Token()))
			trip, err := rollout.Get(ctx, asked.process(t, c.client, rollout.Options{Share: share}), "trips:1:1", queried.row(busyRow))
			if !errors.Is(err, freshet.ErrWriteLost) && (!errors.Is(err, freshet.ErrRefused) || !strings.Contains(err.Error(), "two primaries")) {
				t.Errorf("at %v, %s got %v, %v", share, who, trip, err)
			}
		}
	}
	writer, reader := busyRowWriter(t, c, promoted), freshet.WithSession(t.Context(), c.client.NewSession())
	reads := promoted.process(t, c.client, rollout.Options{})
	check(t, complain(versions(reader, t, 1, reads, promoted) == "2", "the new primary's row is not served"))
	refused("the new primary's writer", freshet.SessionFrom(writer), promoted, old)
	refused("its reader", freshet.SessionFrom(reader), promoted, old)
	loser := c.client.NewSession()
	check(t, loser.Write(t.Context(), old, func(tx *freshet.Tx) error {
		_, err := tx.Exec(t.Context(), "UPDATE trips SET rev = 3 WHERE id = 1")
		return err
	}))
	refused("the old primary's writer", loser, old, promoted)

	deposed.Kill()
	split(false)
	check(t, complain(versions(writer, t, 1, reads, promoted) == "2", "the write is gone"))
}
