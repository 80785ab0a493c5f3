package probe

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

var none, first, second, both = origin.Locks{}, origin.Locks{true, false}, origin.Locks{false, true}, origin.Locks{true, true}

func TestOneProberAtATimeHoldsEachLock(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	for _, m := range shard.Members {
		a, b := open(t, shard, m), open(t, shard, m)
		a.take(none)
		b.take(none)
		for i, step := range []struct {
			prober               testProber
			wanted, locked, anew origin.Locks
		}{
			{a, both, both, both},
			{a, both, both, none},
			{a, both, both, none},
			{b, both, none, none},
			{a, first, first, none}, // one release undoes any number of locking probes
			{b, both, second, second},
			{a, both, first, none},
			{a, second, none, none},
			{b, both, both, first},
		} {
			if s := step.prober.take(step.wanted); s.Locked != step.locked || s.LockedAnew != step.anew {
				t.Fatalf("%s, step %d: Locked %v, LockedAnew %v", m.Name, i, s.Locked, s.LockedAnew)
			}
		}
	}
}

func TestAFrozenHolderLosesItsLocksAndLearnsOfIt(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	shard.Exec("ALTER ROLE freshet SET idle_session_timeout = 0")
	shard.Settle()
	for _, m := range shard.Members {
		frozen, successor := open(t, shard, m), open(t, shard, m)
		frozen.take(both)
		sent := time.Now()
		frozen.take(both)
		shardtest.Await(t, "the successor has the locks", func() bool { return successor.take(both).Locked == both })
		if held := time.Since(sent); held < LockLifetime {
			t.Errorf("%s: the locks lasted only %s", m.Name, held)
		}
		successor.take(none)
		if s := frozen.take(both); s.Locked != both || s.LockedAnew != both {
			t.Errorf("%s: after thawing, Locked %v, LockedAnew %v", m.Name, s.Locked, s.LockedAnew)
		}
	}
}
