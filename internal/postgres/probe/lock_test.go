package probe

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/protocol"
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
		frozen, successor := openAsNode(t, shard, m), open(t, shard, m)
		frozen.take(both)
		sent := time.Now().Round(0) // The server's timeouts go by the wall clock.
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

// visit returns a session of a role that has only LOGIN, on a member.
func visit(t *testing.T, shard *shardtest.Shard, m *pgshard.Member, sql string) *pgx.Conn {
	t.Helper()
	shard.Exec("DO $$ BEGIN CREATE ROLE visitor LOGIN PASSWORD 'visitor'; EXCEPTION WHEN duplicate_object THEN END $$")
	shard.Settle()
	conn := pgtest.Connect(t, shardtest.URLOf(t, m, "visitor"))
	_, err := conn.Exec(t.Context(), sql)
	shardtest.Must(t, err)
	return conn
}

func TestAnotherRolesLocksKeepNoProberFromAShare(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	for _, m := range shard.Members {
		visitor := visit(t, shard, m, `SELECT pg_advisory_lock(1179800392, 2), pg_advisory_lock_shared(1179800392, 3),
			pg_advisory_lock(1179800390, 1), pg_advisory_lock(1179800391, 1)`)
		a, b := open(t, shard, m), open(t, shard, m)
		gets := func(p testProber) {
			t.Helper()
			var s origin.Sample
			shardtest.Await(t, "a prober has the shares", func() bool { s = p.take(both); return s.Locked != none })
			if s.Locked != s.LockedAnew {
				t.Fatalf("Locked %v, LockedAnew %v", s.Locked, s.LockedAnew)
			}
			shardtest.Await(t, "it has both", func() bool { return p.take(both).Locked == both })
		}
		has := func(what string, p testProber, wanted, locked origin.Locks) origin.Sample {
			t.Helper()
			s := p.take(wanted)
			if s.Locked != locked {
				t.Fatalf("%s, %s: Locked %v", m.Name, what, s.Locked)
			}
			return s
		}
		gets(b)
		has("let go", b, none, none)
		gets(a)
		b.session.shares[0].wonAt, b.session.shares[1].wonAt = time.Now(), time.Now() // so that it tries at once
		has("beside another's bids", b, both, none)
		has("after another's try", a, both, both)

		_, err := visitor.Exec(t.Context(), "SELECT pg_advisory_unlock_all()")
		shardtest.Must(t, err)
		has("the locks are free", b, both, both)
		time.Sleep(bidTerm) // b may now spend
		has("one is given back", b, first, first)
		if s := has("beside another's lock", a, both, second); s.LockedAnew != second {
			t.Errorf("%s: a share that another has had meanwhile is not new", m.Name)
		}
	}
}

func TestAnotherRolesLockHoldsUpNoAdmission(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1, Async: true})
	m := shard.Members[1]
	visit(t, shard, m, "SELECT pg_advisory_lock(1179800394, 2), pg_advisory_lock_shared(-1, 2)")
	shardtest.Must(t, shard.Promote(t.Context(), m))
	p := open(t, shard, m)
	own := p.take(none).History
	for _, history := range []wal.History{{}, own, {}, own} {
		p.admit(history)
		if got := pgtest.Value[bool](t, m, "SELECT freshet.keeper_admits()"); got != (history.Timeline != 0) {
			t.Fatalf("asked to admit timeline %d, and the server finds %t", history.Timeline, got)
		}
	}
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (1)")
}

func TestOnlyALoginThatCouldAdmitAPrimaryGetsSamples(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	m := shard.Primary()
	shard.Exec("CREATE ROLE second LOGIN REPLICATION PASSWORD 'second'; GRANT SELECT ON trips TO second")
	former, target := open(t, shard, m), shard.Target(m)
	target.Spec.Shards = []config.Shard{{Members: []config.Member{{Name: m.Name, URL: shardtest.URLOf(t, m, "second")}}}}
	p := testProber{New(target), t}
	defer p.Close()
	refused := func() {
		t.Helper()
		shardtest.Await(t, "the login is refused", func() bool {
			_, err := p.Probe(t.Context(), none)
			return err != nil && strings.Contains(err.Error(), "GRANT freshet TO second")
		})
	}
	admits := func(p testProber) {
		t.Helper()
		p.admit(p.until("the login is taken", func(origin.Sample) bool { return true }).History)
		if !pgtest.Value[bool](t, m, "SELECT freshet.keeper_admits()") {
			t.Fatal("its admission does not count")
		}
		p.admit(wal.History{})
	}
	refused()
	shard.Exec("GRANT freshet TO second")
	admits(p)
	shard.Exec("REVOKE freshet FROM second")
	refused()
	shard.Exec(setup.SQL(shard.Spec, 0, "second"))
	admits(p)
	admits(former)
}

func TestAnotherRolesLocksHideNoKeeperFromAnother(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	m, own := shard.Primary(), protocol.Edition{Cluster: 4 << 20, Decisions: 3, Changes: 5}
	tell := func(home placement.HomeID, edition protocol.Edition) (testProber, origin.Company, protocol.Edition) {
		p := open(t, shard, m)
		p.take(none)
		var shown origin.Interlock
		shardtest.Must(t, new(Claim).Exchange(t.Context(), p.Prober, Stand{Homes: []placement.HomeID{home}, Relies: true}, &shown))
		seen, err := new(Notices).Exchange(t.Context(), p.Prober, edition, true)
		shardtest.Must(t, err)
		return p, shown.Company, seen
	}
	p, _, _ := tell("a", own)
	squat := pgtest.Value[string](t, m, "SELECT string_agg(format('SELECT pg_advisory_lock(%s, %s)', classid, objid), ';') FROM pg_locks WHERE locktype = 'advisory'")
	p.Close()
	visit(t, shard, m, squat)

	tell("a", own)
	if _, company, seen := tell("a", protocol.Edition{Cluster: own.Cluster}); company != origin.Alone || seen != own {
		t.Errorf("its partner finds %v, and edition %+v", company, seen)
	}
	if _, company, seen := tell("b", protocol.Edition{Cluster: 9 << 20}); company != origin.Claimed || seen.Changes != AnotherCluster {
		t.Errorf("another cluster finds %v, and edition %+v", company, seen)
	}
}
