package probe

import (
	"net"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// roundTrips is a postgres.Loop that counts the writes of its connections, each of which awaits an answer.
type roundTrips struct {
	count int
}

type countedConn struct {
	net.Conn
	trips *roundTrips
}

func (r *roundTrips) Adopt(conn net.Conn) (net.Conn, error) { return countedConn{conn, r}, nil }
func (r *roundTrips) Attend(net.Conn, bool)                 {}
func (r *roundTrips) Leave()                                {}

func (c countedConn) Write(data []byte) (int, error) {
	c.trips.count++
	return c.Conn.Write(data)
}

// Proofs wait for these two probes, and each round trip is also a wait for a crowded server's processor.
func TestAFirstProbeAndTheFirstAfterAPromotionTakeFewRoundTrips(t *testing.T) {
	t.Parallel()
	// Each limit leaves room for three more readings, as after a reload or an invalidation.
	const first, promoted = 11 + 3, 7 + 3
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	replica, trips := shard.Replicas()[0], new(roundTrips)
	p := open(t, shard, replica)
	p.target.Loop = trips
	p.take(none)
	if trips.count > first {
		t.Errorf("the first probe took %d round trips", trips.count)
	}

	shardtest.Must(t, shard.Promote(t.Context(), replica))
	trips.count = 0
	sample := p.take(none)
	if whole := sample.Primary && sample.Notes != nil && sample.Tickets != nil && sample.Promotion.By != 0; !whole || trips.count > promoted {
		t.Errorf("the probe after the promotion took %d round trips, and gave %+v", trips.count, sample)
	}
}
