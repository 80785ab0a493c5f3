package e2e

import (
	"context"
	"io"
	"net"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/node/admin"
)

// stallReplay stops all replay, and returns once no replica can serve a fill or prove freshness.
func (c *tier) stallReplay(s *shard) (release func()) {
	c.Helper()
	s.streamed([]*pgshard.Member{s.Primary()})
	var releases []func()
	for _, m := range s.Replicas() {
		releases = append(releases, s.stall(m))
	}
	s.setRev(0, 1)
	time.Sleep(bound)
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// refuses fails if any of the reads in a while is answered.
func (c *tier) refuses(read reader, key string, d time.Duration) {
	c.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); {
		if row, err := read(c.Context(), key); !freshet.Retryable(err) {
			c.Fatalf("%s: got %s (%v), want a refusal", key, row, err)
		}
	}
}

func TestPrimaryServesWhileNoReplicaReplays(t *testing.T) {
	variants(t, map[string]bool{"both late": false, "one lost": true}, func(t *testing.T, lost bool) {
		c := deploy(t, quorum)
		s := c.shards[0]
		c.warm("trips:0", "trips:100")
		c.stallReplay(s)
		if lost {
			s.Replicas()[0].Kill()
		}
		for _, read := range c.readers() {
			c.reads(read, "trips:0", tripRow(0, 1))
		}
		session := c.client.NewSession()
		for rev := 1; rev <= 5; rev++ {
			s.write(session, "INSERT INTO trips VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET rev = trips.rev + 1", "trips:1")
			c.reads(session.Get, "trips:1", tripRow(1, rev))
			s.setRev(2, rev)
			c.reads(c.client.GetStrict, "trips:2", tripRow(2, rev))
		}
		c.reads(c.client.Get, "trips:5000", "")
		c.kept("trips:100")
	})
}

func TestASchemaChangeThatNoReplicaHasReplayedIsServed(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	release := c.stallReplay(s)
	c.reads(c.client.GetStrict, "trips:0", tripRow(0, 1))
	s.exec("ALTER TABLE trips ALTER rev TYPE bigint USING rev + 1")
	c.reads(c.client.GetStrict, "trips:0", tripRow(0, 2))
	c.warm("trips:0")
	release()
	check(t, s.CatchUp(t.Context()))
	c.follows("trips:0", tripRow(0, 2))
}

// These have no stream from the primary until replay is late, and lose their entries for it.
func TestThePrimaryIsTheLastResortOfALoneNodeAndUnderAWildcard(t *testing.T) {
	lone, wildcard := quorum, quorum
	lone.nodes, wildcard.store.Settings = 1, map[string]string{"synchronous_standby_names": "*"}
	variants(t, map[string]layout{"one node": lone, "wildcard": wildcard}, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		for _, m := range s.Replicas() {
			s.stall(m)
		}
		s.setRev(1, 1)
		c.follows("trips:1", tripRow(1, 1))
		c.warm("trips:1")
	})
}

func TestEntriesOutliveThePromotionOfEitherReplica(t *testing.T) {
	variants(t, map[string]bool{"the streamed one": true, "the other": false}, func(t *testing.T, streamed bool) {
		c := deploy(t, quorum)
		s := c.shards[0]
		old, successor := s.Primary(), s.streamed(s.Replicas())
		s.streamed([]*pgshard.Member{old})
		for _, m := range s.Replicas() {
			if !streamed && m != successor {
				successor = m
				break
			}
		}
		c.warm("trips:100")
		check(t, s.CatchUp(t.Context()))
		s.set(successor, "synchronous_standby_names", "*") // as Patroni's strict mode does
		old.Kill()
		check(t, s.Promote(t.Context(), successor))
		s.setRev(1, 1)
		s.set(successor, "synchronous_standby_names", "ANY 1 ("+s.Members[0].Name+", "+s.Members[1].Name+", "+s.Members[2].Name+")")
		c.follows("trips:1", tripRow(1, 1))
		// The streams part again, so that the next failure ends only one.
		s.streamed([]*pgshard.Member{successor})
		s.streamed(s.Replicas())
		c.kept("trips:100")
	})
}

func TestRestartsBesideAnOpenTransactionCostNoEntry(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 3, store: quorum.store, acks: "quorum", schema: tripsSchema + "CREATE TABLE other ()"})
	s := c.shards[0]
	s.streamed(s.Replicas())
	s.streamed([]*pgshard.Member{s.Primary()})
	c.warm("trips:100")
	open := pgtest.Connect(t, s.Primary().DSN)
	_, err := open.Exec(t.Context(), "BEGIN; INSERT INTO other DEFAULT VALUES; UPDATE trips SET rev = 1 WHERE id = 2")
	check(t, err)
	rev := 0
	settle := func() {
		c.awaitFresh()
		rev++
		s.setRev(1, rev)
		c.follows("trips:1", tripRow(1, rev))
		c.kept("trips:100")
	}
	for _, n := range c.nodes {
		n.Stop(syscall.SIGTERM, patience)
		n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
		settle()
		// With both streams on one member, its restart would leave no slot to copy.
		s.streamed(s.Replicas())
		s.streamed([]*pgshard.Member{s.Primary()})
	}
	for _, m := range s.Replicas() {
		check(t, m.Stop(t.Context()))
		check(t, m.Start(t.Context()))
		settle()
	}
	_, err = open.Exec(t.Context(), "COMMIT")
	check(t, err)
	c.follows("trips:2", tripRow(2, 1))
	c.kept("trips:100")
}

// delayed is a pump that holds everything for a while, and keeps its order.
func delayed(delay time.Duration) relay.Pump {
	return func(_ context.Context, to io.Writer, from io.Reader) {
		type parcel struct {
			due  time.Time
			data []byte
		}
		parcels := make(chan parcel, 1024)
		go func() {
			defer close(parcels)
			for {
				data := make([]byte, 16<<10)
				size, err := from.Read(data)
				if parcels <- (parcel{time.Now().Add(delay), data[:size]}); err != nil {
					return
				}
			}
		}()
		for p := range parcels {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // the reader fails too
		}
	}
}

// deployAfar puts the nodes a round trip of some length from every member.
func deployAfar(t *testing.T, l layout, roundTrip time.Duration) *tier {
	c := prepare(t, l)
	s := c.shards[0]
	for i, m := range s.Members {
		between, err := relay.Listen(c.freeAddr(), func(context.Context, net.Conn, func()) (relay.Route, error) {
			return relay.Route{Upstream: m.Addr, Up: delayed(roundTrip / 2), Down: delayed(roundTrip / 2)}, nil
		})
		check(t, err)
		t.Cleanup(between.Close)
		s.listed[i].url = pgshard.TierURLAt(between.Addr())
	}
	c.start(l.nodes)
	return c
}

func TestFillsWorkAcrossADistance(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deployAfar(t, l, 90*time.Millisecond)
		for id := range 10 {
			c.reads(c.client.Get, tripKey(id), tripRow(id, 0))
		}
	})
}

// A connection's first probe takes about twenty round trips.
func TestAMemberIsProbedThoughTheFirstProbeTakesSeconds(t *testing.T) {
	t.Parallel()
	deployAfar(t, solo, 130*time.Millisecond).awaitStatus(func(status admin.Status) error {
		return complain(len(status.Shards) == 1 && status.Shards[0].Fresh, "%s has %+v", status.Node, status.Shards)
	})
}
