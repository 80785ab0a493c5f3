package keeper

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// boundOfArchived returns the upper bound that nodes are given for a fill from a replica which is at 100 and has no receiver.
// The primary has flushed as far as primary, and probes before the fill saw it at seen.
func boundOfArchived(t *testing.T, seen, primary wal.LSN, answers bool) wal.LSN {
	d := &distant{script: newScript(config.AcksQuorum, "p", "a", "b")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.pass(2 * time.Second)
	d.samples[0].Held, d.samples[0].Replayed = seen, seen
	d.pass(200 * time.Millisecond)
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: 3 * time.Second}})
	if d.Step(d.now); len(d.lives) != 1 || d.last.Primary {
		t.Fatalf("%d leases for one want, the last %+v", len(d.lives), d.last)
	}
	if d.samples[0].Held, d.samples[0].Replayed = primary, primary; !answers {
		d.silent[0] = true
		d.ProbeFailed(d.now, 0, errors.New("cut off"))
	}
	d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 101, Archived: true})
	d.pass(40 * time.Millisecond)
	demand := d.leases.demands["trips:1"]
	if demand.state != served {
		t.Fatalf("the demand's state is %d", demand.state)
	}
	return demand.current.fill.Upper
}

func TestAFillsBoundCoversAnArchivedCommitIfThereIsLogForOne(t *testing.T) {
	for _, c := range []struct {
		seen, primary, want wal.LSN
		answers             bool
	}{{100, 150, 101, true}, {150, 150, 101, true}, {100, 100, 100, true}, {100, 100, 100, false}} {
		if got := boundOfArchived(t, c.seen, c.primary, c.answers); got != c.want {
			t.Errorf("%+v: the bound is %v", c, got)
		}
	}
}

// No replica is going to get that log, so no stream could reach a bound in it.
func TestWhatADeadPrimaryLeftUnsentDoesNotRaiseAFillsBound(t *testing.T) {
	if got := boundOfArchived(t, 150, 150, false); got != 100 {
		t.Errorf("the bound is %v", got)
	}
}

func TestAFillsBoundCoversACommitThatOnlyTheArchiveShows(t *testing.T) {
	var err error
	if got := boundOfArchived(t, 100, 150, false); got <= 100 {
		err = fmt.Errorf("the row may be of a commit that ends at 150, and its bound is %v", got)
	}
	knownbug.Expect(t, "archived-commit", err)
}
