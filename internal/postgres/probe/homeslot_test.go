package probe

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
)

// claimant is a keeper's session on one member.
type claimant struct {
	testProber
	Claim
	stand Stand
}

func claimAs(t *testing.T, shard *shardtest.Shard, m *pgshard.Member, homes ...placement.HomeID) *claimant {
	c := &claimant{testProber: open(t, shard, m), stand: Stand{Homes: homes, SpeaksForMembers: true}}
	c.take(none)
	return c
}

func (c *claimant) expect(leave bool, want origin.HomeSlot) (shown origin.Interlock) {
	c.t.Helper()
	c.stand.LeaveSlot = leave
	shardtest.Must(c.t, c.Exchange(c.t.Context(), c.Prober, c.stand, &shown))
	if shown.HomeSlot != want {
		c.t.Fatalf("home %q is shown %+v, want slot %d", c.stand.Homes, shown, want)
	}
	return shown
}

func (c *claimant) leave(m *pgshard.Member) {
	c.Close()
	shardtest.AwaitSQL(c.t, m, "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')")
}

const countHomeSlots = "SELECT count(*) FROM pg_replication_slots WHERE slot_name ~ '" + HomeSlotPattern + "'"

func TestAHomeSlotHoldsNothingBackAndTakesTheLastOnesPlace(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	const nextXID = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text"
	before := pgtest.Value[string](t, shard.Primary(), nextXID)
	for _, m := range shard.Members {
		pgtest.Exec(t, m, "SELECT pg_create_physical_replication_slot('freshet_999999_directory_home_ab')") // of a database that is gone
		first := claimAs(t, shard, m, "a")
		first.expect(true, origin.NoSlot) // The keeper has not been shown the slots yet.
		first.expect(true, origin.OwnSlot)

		second := claimAs(t, shard, m, "b")
		second.expect(false, origin.StrangersSlot)
		second.expect(true, origin.StrangersSlot) // The first still has its lock.
		first.Close()
		shardtest.AwaitSQL(t, m, "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory'")
		second.expect(true, origin.OwnSlot)
		second.leave(m)

		moved := claimAs(t, shard, m, "b", "c")
		moved.expect(false, origin.NoSlot)
		moved.expect(true, origin.OwnSlot)
		moved.leave(m)

		claimAs(t, shard, m, "a").expect(false, origin.StrangersSlot)
		for was, want := range map[placement.HomeID]origin.HomeSlot{"c": origin.OtherSlot, "a": origin.StrangersSlot} {
			revived := claimAs(t, shard, m, "e")
			revived.stand.Renamed = []placement.HomeID{was}
			revived.expect(false, want)
		}
		lone := claimAs(t, shard, m, "d")
		lone.stand.Lone = true
		lone.expect(false, origin.StrangersSlot)

		all := pgtest.Value[int](t, m, countHomeSlots)
		idle := pgtest.Value[int](t, m, countHomeSlots+" AND restart_lsn IS NULL AND xmin IS NULL AND catalog_xmin IS NULL")
		if all != 1 || idle != 1 {
			t.Errorf("%s has %d home slots, of which %d hold nothing back", m.Name, all, idle)
		}
	}
	if after := pgtest.Value[string](t, shard.Primary(), nextXID); after != before {
		t.Errorf("the next transaction id went from %s to %s", before, after)
	}
}

func TestAServerWithNoRoomKeepsItsSessionAndCanStillChangeHomes(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"max_replication_slots": "1"}})
	m := shard.Primary()
	pgtest.Exec(t, m, "SELECT pg_create_physical_replication_slot('taken')")
	first := claimAs(t, shard, m, "a")
	session := first.Prober.session
	first.expect(false, origin.NoSlot)
	if problem := first.expect(true, origin.NoSlot).HomeSlotProblem; !strings.Contains(problem, "slots are in use") {
		t.Errorf("the problem is %q", problem)
	}
	if first.take(none); first.Prober.session != session {
		t.Error("the session has ended")
	}
	shardtest.AwaitSQL(t, m, "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory'")

	pgtest.Exec(t, m, "SELECT pg_drop_replication_slot('taken')")
	shardtest.Await(t, "the slot", func() bool {
		var shown origin.Interlock
		shardtest.Must(t, first.Exchange(t.Context(), first.Prober, first.stand, &shown))
		return shown.HomeSlot == origin.OwnSlot && shown.HomeSlotProblem == ""
	})
	first.leave(m)

	second := claimAs(t, shard, m, "b")
	second.expect(false, origin.StrangersSlot)
	second.expect(true, origin.OwnSlot)
}

func TestAShardWhoseRecordSpeaksForNoMemberNeedsNoHomeSlot(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	c := claimAs(t, shard, shard.Primary(), "a")
	c.stand.SpeaksForMembers = false
	c.expect(false, origin.OwnSlot)
	c.expect(true, origin.OwnSlot)
	if n := pgtest.Value[int](t, shard.Primary(), countHomeSlots); n != 0 {
		t.Errorf("it has %d", n)
	}
}
