package keeper

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// filledButUnconfirmed has a replica fill a key that is wanted for long, just as the primary falls silent.
func filledButUnconfirmed(t *testing.T) *distant {
	d := &distant{script: newScript(config.AcksPrimary, "a", "b")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.pass(2 * time.Second)
	d.silent[0] = true
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: 3 * time.Second}})
	if d.Step(d.now); len(d.lives) != 1 {
		t.Fatalf("%d leases for one want", len(d.lives))
	}
	d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 100})
	return d
}

func TestAFillThatWaitsForASlowProbeIsNotRepeated(t *testing.T) {
	d := filledButUnconfirmed(t)
	d.pass(300 * time.Millisecond)
	d.silent[0] = false
	if d.pass(100 * time.Millisecond); len(d.lives) != 1 || !d.served("trips:1") {
		t.Errorf("%d leases, and the results are %v", len(d.lives), d.results)
	}
}

func TestAFillThatNoProbeConfirmsIsRepeated(t *testing.T) {
	d := filledButUnconfirmed(t)
	d.silent[1] = true
	if d.pass(guard.ConfirmTime + 200*time.Millisecond); d.served("trips:1") {
		t.Error("the key was served")
	}
	d.silent[0], d.silent[1] = false, false
	if d.pass(time.Second); len(d.lives) < 2 {
		t.Error("the key was not leased again")
	}
}

// filledPastTheFlush has a lone primary fill a key just after a transaction has ended, while 50 bytes of its log are not flushed.
func filledPastTheFlush(t *testing.T) *distant {
	d := &distant{script: newScript(config.AcksPrimary, "a")}
	d.Keeper = New(d.now, d.config, 1, d)
	d.samples[0].Locked, d.samples[0].Catalog = origin.Locks{true, true}, tripsIn(1)
	d.pass(2 * time.Second)
	d.samples[0].Inserted = 150
	d.samples[0].Snapshot.Next++
	d.fillAnew(t, 150)
	if d.pass(300 * time.Millisecond); d.served("trips:1") {
		t.Fatal("a row was served that a crash may take back")
	}
	return d
}

func (d *distant) fillAnew(t *testing.T, upper wal.LSN) {
	leases := len(d.lives)
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: fmt.Sprint("trips:", leases+1), Wait: 3 * time.Second}})
	if d.Step(d.now); len(d.lives) != leases+1 {
		t.Fatalf("%d leases for one want", len(d.lives)-leases)
	}
	d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Upper: upper})
}

func TestALonePrimarysFillWaitsUntilItsCommitsAreFlushed(t *testing.T) {
	d := filledPastTheFlush(t)
	if d.forcedAt < d.now.Add(-300*time.Millisecond) {
		t.Error("the primary was not made to flush")
	}
	d.samples[0].Held, d.samples[0].Replayed = 150, 150
	if d.pass(100 * time.Millisecond); !d.served("trips:1") {
		t.Error("the flush did not release the fill")
	}
	d.samples[0].Inserted = 200 // by an open transaction
	d.fillAnew(t, 200)
	if d.pass(20 * time.Millisecond); !d.served("trips:2") {
		t.Error("a fill waits for log that has no commit")
	}
}

// The crash of a backend takes the unflushed log with it, and leaves the postmaster running.
func TestAFillIsNotReleasedByLogThatWasWrittenAfterACrash(t *testing.T) {
	d := filledPastTheFlush(t)
	d.samples[0].Started++
	d.samples[0].Held, d.samples[0].Replayed = 150, 150
	if d.pass(300 * time.Millisecond); d.served("trips:1") {
		t.Error("a row from before the crash was served")
	}
}

// Replica c shows the commit from 100 to 160 just before its replay position moves. The synchronous replica has only its first bytes.
func TestAFillIsNotSecureWhileItsCommitIsHalfReceived(t *testing.T) {
	d := &distant{script: newScript(config.AcksQuorum, "a", "b", "c")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog, d.samples[i].SyncStandbys = origin.Locks{true, true}, tripsIn(1), []string{"b"}
	}
	d.pass(2 * time.Second)
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: 3 * time.Second, Besides: 2}})
	if d.Step(d.now); d.filling() != 2 {
		t.Fatalf("member %d got the lease", d.filling())
	}
	d.reach(0, 160)
	d.samples[0].Inserted, d.samples[1].Held, d.samples[2].Held = 160, 120, 160
	d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: origin.ReplicaUpper(100, 160)})
	if d.pass(50 * time.Millisecond); d.served("trips:1") {
		t.Fatal("a row was served that the synchronous replica may lack")
	}
	d.samples[1].Held = 160
	if d.pass(200 * time.Millisecond); !d.served("trips:1") {
		t.Error("the row was not served once the whole record was secure")
	}
}

// A node compares its entries' bounds, which may lie within a record, with what it is told is certain.
func TestNodesAreNotToldThatHalfARecordIsCertain(t *testing.T) {
	s := newScript(config.AcksQuorum, "a", "b", "c")
	s.pass(time.Second)
	s.reach(0, 160)
	s.samples[0].Inserted = 160
	for _, step := range []struct{ held, certain wal.LSN }{{120, 100}, {160, 160}} {
		s.samples[1].Held, s.samples[2].Held = step.held, step.held
		s.pass(300 * time.Millisecond)
		if got := s.report.Certain; got != step.certain {
			t.Errorf("while the replicas hold %d, %d is called certain", step.held, got)
		}
	}
}

// A keeper with the other list may have told the nodes that there is no quorum to excuse a token past the fork.
func TestWhileListsDifferNoFillIsServedFromPastAForkThatItsReplicaHasFollowed(t *testing.T) {
	d := &distant{script: newScript(config.AcksQuorum, "a", "b", "c")}
	d.config.FormerLists = [][]string{{"a", "b", "c"}}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog, d.samples[i].SyncStandbys = origin.Locks{true, true}, tripsIn(1), []string{"b", "c"}
	}
	d.pass(5 * time.Second)
	fill := func(key string, at wal.LSN) {
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: at, Upper: at})
		d.pass(200 * time.Millisecond)
		if pastFork := at > 100; d.last.Key != key || d.served(key) == pastFork {
			t.Errorf("the lease was for %s, and of %s at %v, served is %t", d.last.Key, key, at, d.served(key))
		}
	}
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: time.Second}})
	d.Step(d.now)
	fill("trips:1", 100)

	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:2", Wait: time.Second, Besides: 2}})
	d.Step(d.now)
	d.promote(b)
	d.samples[c].History = d.samples[b].History
	fill("trips:2", 120)
}

// The replicas replay nothing, so the primary fills. It shows a commit that it has not flushed, and falls silent.
// It then restarts without that commit, and the replicas receive other log in its place.
func TestTheNextRunsLogDoesNotConfirmAFillOfAnUnflushedCommit(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d := &distant{script: newScript(config.AcksQuorum, "a", "b", "c")}
		d.Keeper = New(d.now, d.config, 1, d)
		for i := range d.samples {
			d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
		}
		d.pass(2 * time.Second)
		d.reach(a, 120)
		d.samples[b].Held, d.samples[c].Held = 120, 120
		d.pass(5 * time.Second)
		d.samples[a].Inserted = 150
		d.samples[a].Snapshot.Next++
		d.silent[a] = true
		if d.fillAnew(t, 150); d.filling() != a {
			t.Fatalf("member %d got the lease", d.filling())
		}
		d.pass(450 * time.Millisecond)
		if d.reach(a, 200); restarts {
			d.samples[a].Started += 10
		}
		d.samples[b].Held, d.samples[c].Held = 200, 200
		d.pass(200 * time.Millisecond)
		d.silent[a] = false
		if d.pass(200 * time.Millisecond); d.served("trips:1") == restarts {
			t.Errorf("the primary has restarted: %t; its fill was served: %t", restarts, d.served("trips:1"))
		}
	}
}
