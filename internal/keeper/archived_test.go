package keeper

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// archivedFill is a fill from a replica which is at 100 and has no receiver.
type archivedFill struct {
	acks config.Acks
	// The primary has flushed as far as primary, and probes before the fill saw it at seen.
	seen, primary wal.LSN
	answers       bool
	// After the fill, the replica is at replayed. It may be seen to rest there, and may have restarted.
	replayed         wal.LSN
	rests, restarted bool
	// received is set if its stream had brought a part of the next record.
	received wal.LSN
}

// bound returns the upper bound that nodes are given, or zero if the row is held back.
func (c archivedFill) bound(t *testing.T) wal.LSN {
	d := &distant{script: newScript(c.acks, "p", "a", "b")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.pass(2 * time.Second)
	d.samples[0].Held, d.samples[0].Replayed = c.seen, c.seen
	d.pass(200 * time.Millisecond)
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: 3 * time.Second}})
	if d.Step(d.now); len(d.lives) != 1 || d.last.Primary {
		t.Fatalf("%d leases for one want, the last %+v", len(d.lives), d.last)
	}
	if d.samples[0].Held, d.samples[0].Replayed = c.primary, c.primary; !c.answers {
		d.silent[0] = true
		d.ProbeFailed(d.now, 0, errors.New("cut off"))
	}
	replica := &d.samples[d.filling()]
	if replica.Held, replica.Replayed, replica.After = max(c.replayed, c.received), c.replayed, c.replayed+1; c.rests {
		replica.After = c.replayed
	}
	if c.restarted {
		replica.Started += 1000
	}
	d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 101, Archived: true})
	if d.pass(40 * time.Millisecond); d.served("trips:1") {
		return d.results["trips:1"].Entry.Upper
	}
	if d.pass(500 * time.Millisecond); d.served("trips:1") || !strings.Contains(d.guard.BoundProblem(d.now), "archive") {
		t.Errorf("the row is served: %t, and the problem is %q", d.served("trips:1"), d.guard.BoundProblem(d.now))
	}
	return 0
}

func TestAFillsBoundCoversAnArchivedCommitIfThereIsLogForOne(t *testing.T) {
	for c, want := range map[archivedFill]wal.LSN{
		{acks: config.AcksQuorum, seen: 100, primary: 150, answers: true, replayed: 150}:  101,
		{acks: config.AcksQuorum, seen: 150, primary: 150, answers: true, replayed: 150}:  101,
		{acks: config.AcksQuorum, seen: 100, primary: 150, replayed: 150}:                 101,
		{acks: config.AcksPrimary, seen: 100, primary: 150, answers: true, replayed: 100}: 101,
		{acks: config.AcksQuorum, seen: 100, primary: 100, answers: true, replayed: 100}:  100,
		{acks: config.AcksQuorum, seen: 100, primary: 100, replayed: 100, rests: true}:    100,
	} {
		if got := c.bound(t); got != want {
			t.Errorf("%+v: the bound is %v", c, got)
		}
	}
}

// No replica is going to get that log, so no stream could reach a bound in it.
func TestWhatADeadPrimaryLeftUnsentDoesNotRaiseAFillsBound(t *testing.T) {
	if got := (archivedFill{acks: config.AcksQuorum, seen: 150, primary: 150, replayed: 100, rests: true}).bound(t); got != 100 {
		t.Errorf("the bound is %v", got)
	}
}

// The two replicas would give a proof that ends before the commit, and that satisfies the row's token.
func TestAFillIsHeldBackWhileItMayShowACommitThatOnlyTheArchiveHas(t *testing.T) {
	for _, c := range []archivedFill{{}, {answers: true}, {rests: true, restarted: true}, {received: 120}} {
		c.acks, c.seen, c.primary, c.replayed = config.AcksQuorum, 100, 150, 100
		if got := c.bound(t); got != 0 {
			t.Errorf("%+v: the row may be of a commit that ends at 150, and went out with the bound %v", c, got)
		}
	}
}

func TestAHalfReceivedRecordDoesNotRaiseTheBoundOfAReplicaThatRests(t *testing.T) {
	if got := (archivedFill{acks: config.AcksQuorum, seen: 150, primary: 150, replayed: 100, received: 120, rests: true}).bound(t); got != 100 {
		t.Errorf("the bound is %v", got)
	}
}
