package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/rollout"
)

// Nodes report no loss at a quorum's failover, which could discard this write.
func TestAQueryGivesNoRowThatTheQuorumLacks(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(busySchema, busyTables))
	s := c.shards[0]
	app := applicationOn(t, s.Primary())
	reads, ctx := app.process(t, c.client, rollout.Options{Share: rollout.Ready}), freshet.WithSession(t.Context(), c.client.NewSession())
	versions(ctx, t, 1, reads, app)
	heal := s.cutOff()
	s.exec("BEGIN; SET LOCAL synchronous_commit = local; UPDATE trips SET rev = 2 WHERE id = 1; COMMIT")
	trip, err := rollout.Get(ctx, reads, "trips:1:1", app.row(busyRow))
	check(t, complain(errors.Is(err, freshet.ErrRefused), "got %v, %v", trip, err))
	heal()
	got := versions(ctx, t, 1, reads, app)
	check(t, complain(got == "2", "it then got %s", got))
}
