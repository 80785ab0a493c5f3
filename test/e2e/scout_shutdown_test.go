package e2e

import (
	"context"
	"testing"
	"time"
)

func TestAFrozenScoutHoldsUpNoShutdown(t *testing.T) {
	t.Parallel()
	const promised = 5 * time.Second
	c := deploy(t, quorum)
	s := c.shards[0]
	m := s.streamed(s.Replicas())
	s.set(m, "fsync", "off") // the server's own work at shutdown is not the tier's doing
	resumeSenders := s.starveSenders()
	s.setRev(1, 1)
	s.await(m, "SELECT count(*) > 0 "+scoutsSQL+" AND state = 'streaming'")
	for _, n := range c.nodes {
		n.Pause()
		defer n.Resume()
	}
	resumeSenders()

	ctx, cancel := context.WithTimeout(t.Context(), promised)
	defer cancel()
	check(t, m.Stop(ctx))
}
