package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/probe"
)

// These sessions have no timer, which is as much as one that waits to write to a Unix socket has.
func TestAnotherNodesProbesEndAFrozenFillAndNothingElse(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	m := shard.Primary()
	freeze := func(url, name string) uint32 {
		conn := pgtest.Connect(t, url+"&application_name="+name).PgConn()
		conn.Exec(t.Context(), "SELECT repeat('x', 1000000) FROM generate_series(1, 1000) WHERE NOT EXISTS (SELECT FROM trips)") // it is never read
		return conn.PID()
	}
	others := []uint32{freeze(m.TierURL, "psql"), freeze(m.DSN, "freshet:b:fill")}
	frozen := freeze(m.TierURL, "freshet:b:fill")
	holds := func(pid uint32) bool {
		return pgtest.Value[bool](t, m, "SELECT EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND relation = 'trips'::regclass)", pid)
	}
	shardtest.Await(t, "the read", func() bool { return holds(frozen) })
	prober := probe.New(shard.Target(m))
	defer prober.Close()
	shardtest.Await(t, "the lock to go", func() bool {
		_, err := prober.Probe(t.Context(), origin.Locks{})
		shardtest.Must(t, err)
		return !holds(frozen)
	})
	for _, pid := range others {
		if !holds(pid) {
			t.Errorf("process %d has been ended too", pid)
		}
	}
}
