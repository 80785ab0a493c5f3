package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/probe"
)

// These sessions have no timer, which is as much as one that waits to write to a Unix socket has.
func TestAnotherNodesProbesEndAFrozenFillAndNothingElse(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	m := shard.Primary()
	freeze := func(url, name string) uint32 {
		conn := pgtest.Connect(t, url+"&application_name="+name).PgConn()
		conn.Exec(t.Context(), fill.Signature+"SELECT repeat('x', 1000000) FROM generate_series(1, 1000) WHERE NOT EXISTS (SELECT FROM trips)") // it is never read
		return conn.PID()
	}
	// A pooler can leave an application's transaction with a fill's role and name.
	application := pgtest.Connect(t, m.TierURL+"&application_name=freshet:b:fill").PgConn()
	shardtest.Must(t, application.Exec(t.Context(), "BEGIN; SELECT FROM trips").Close())
	others := []uint32{application.PID(), freeze(m.TierURL, "psql"), freeze(m.DSN, "freshet:b:fill")}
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

func TestAFillsStatementsAreSigned(t *testing.T) {
	eachRoute(t, func(t *testing.T, route func(*pgshard.Member) string) {
		f := start(t, 0, plainSQL)
		lease := f.lease(f.Primary(), "t:1")
		lease.Member = route(f.Primary())
		f.expectRow(lease, `{"id":1,"status":"new","rev":0}`)
		if !pgtest.Value[bool](t, f.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(query, $1))", fill.Signature) {
			t.Error("no session shows a fill's statement")
		}
	})
}
