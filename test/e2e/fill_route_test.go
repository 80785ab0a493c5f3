package e2e

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
)

func TestASmartShutdownEndsBesideHealthyNodes(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		m, id := s.Members[len(s.Members)-1], 0
		s.set(m, "fsync", "off") // the server's own work at shutdown is not the tier's doing
		eventually(t, func() error {
			id++
			c.reads(c.client.Get, tripKey(id), tripRow(id, 0))
			return complain(hasFillSession(t, m), "%s has had no fill", m.Name)
		})
		began := time.Now()
		check(t, syscall.Kill(m.PID(), syscall.SIGTERM))
		eventually(t, func() error { return complain(m.PID() == 0, "%s still runs", m.Name) })
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the shutdown took %s", took)
		}
	})
}

func hasFillSession(t *testing.T, m *pgshard.Member) bool {
	return pgtest.Value[bool](t, m, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE 'freshet:%:fill')")
}

func TestMissesGoToThePrimaryWhileTheReplicasPoolersAreDown(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	var poolers []func()
	for i := 1; i < len(s.listed); i++ {
		pooler, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
			return relay.Route{Upstream: s.Members[i].Addr}, nil
		})
		check(t, err)
		stop := sync.OnceFunc(pooler.Close)
		t.Cleanup(stop)
		s.listed[i].fillURL, poolers = pgshard.TierURLAt(pooler.Addr()), append(poolers, stop)
	}
	c.start(quorum.nodes)
	c.warm(tripKey(999))
	for _, stop := range poolers {
		stop()
	}
	for id := range 50 {
		s.setRev(id, 1)
		c.reads(c.client.Get, tripKey(id+100), tripRow(id+100, 0))
	}
}

func TestMissesGoToThePrimaryWhileTheReplicasPoolersHang(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s, poolers := c.shards[0], new(relay.Valve)
	for i := 1; i < len(s.listed); i++ {
		s.listed[i].fillURL = pgshard.TierURLAt(c.through(s.Members[i].Addr, poolers))
	}
	c.start(quorum.nodes)
	c.warm(tripKey(999))
	c.awaitFresh()
	defer poolers.Shut()()
	// Each of the two guards has to find that out. On a slow machine that takes longer than a read.
	var refusals []error
	for id := range 20 {
		if row, err := c.client.Get(t.Context(), tripKey(id)); err != nil {
			refusals = append(refusals, err)
		} else if string(row) != tripRow(id, 0) {
			t.Errorf("%s is %s", tripKey(id), row)
		}
	}
	if len(refusals) > 2 {
		t.Errorf("%d misses failed: %v", len(refusals), refusals)
	}
}
