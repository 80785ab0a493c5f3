package e2e

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

// Patroni does this by itself, unless it is in strict mode. The primary is further off than its replicas, so they answer each probe first.
func TestAStrictReadSeesAWriteThatFollowsTheEmptyingOfTheList(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	primary := s.Primary()
	between, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
		return relay.Route{Upstream: primary.Addr, Down: delayed(40 * time.Millisecond)}, nil
	})
	check(t, err)
	t.Cleanup(between.Close)
	s.listed[0].url = pgshard.TierURLAt(between.Addr())
	c.start(quorum.nodes)
	c.awaitFresh()
	c.awaitWitnesses()
	c.warm("trips:1")
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 0))

	for _, m := range s.Replicas() {
		receiver := pgtest.Value[int](t, m, "SELECT pid FROM pg_stat_wal_receiver")
		check(t, syscall.Kill(receiver, syscall.SIGSTOP))
		defer func() { check(t, syscall.Kill(receiver, syscall.SIGCONT)) }()
	}
	s.set(primary, "synchronous_standby_names", "")
	s.setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
}
