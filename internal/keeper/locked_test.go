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

// A node that runs late fails some fills before they can meet the lock.
func TestAFillThatFailsForBeingLateDoesNotShowThatALockHasGone(t *testing.T) {
	for name, c := range map[string]struct {
		outcome origin.Outcome
		late    bool
		gone    bool
	}{
		"its lease has ended":          {outcome: origin.Failed, late: true},
		"it fails for another reason":  {outcome: origin.Failed, gone: true},
		"it works, however late it is": {outcome: origin.Absent, late: true, gone: true},
	} {
		d := &distant{script: newScript(config.AcksPrimary, "a")}
		cfg := d.config
		cfg.Spec.OriginLimit = 20_000
		d.Keeper = New(d.now, cfg, 1, d)
		d.samples[0].Locked, d.samples[0].Catalog = origin.Locks{true, true}, tripsIn(1)
		d.pass(5 * time.Second)
		d.want("trips:0")
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Failed, Locked: true})
		for id := range 20 {
			d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: fmt.Sprint("trips:", id), Wait: time.Second}})
		}
		d.pass(2 * guard.ShortestLockPause)
		try := d.last
		if c.late {
			d.pass(try.Lifetime)
		}
		before := d.guard.Granted()
		d.Filled(d.now, try.ID, origin.Fill{Outcome: c.outcome, Upper: 100})
		d.pass(guard.ShortestLockPause)
		if granted := d.guard.Granted() - before; (granted > 1) != c.gone {
			t.Errorf("%s, and %d more fills are granted", name, granted)
		}
	}
}

// wantOfAQuorum returns a keeper of three members that has just been asked for a fill.
func wantOfAQuorum() *distant {
	d := &distant{script: newScript(config.AcksQuorum, "a", "b", "c")}
	cfg, catalog := d.config, tripsIn(1)
	for i := range d.samples {
		cfg.Spec.Members[i].FillURL = fmt.Sprint(i)
		d.samples[i].Locked, d.samples[i].Catalog, d.samples[i].Shown = origin.Locks{true, true}, catalog, map[string]wal.LSN{"trips": 100}
	}
	d.Keeper = New(d.now, cfg, 1, d)
	d.pass(5 * time.Second)
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: time.Second}})
	d.Step(d.now)
	return d
}

func TestAMissThatTwoReplicasHaveFailedGoesToThePrimary(t *testing.T) {
	for _, obstacle := range []origin.Obstacle{origin.TableFails, origin.MemberFails} {
		d := wantOfAQuorum()
		for attempt := range 2 {
			if len(d.lives) != attempt+1 || d.last.Primary {
				t.Fatalf("after %d failures there are %d leases, the last %+v", attempt, len(d.lives), d.last)
			}
			d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Failed, Obstacle: obstacle})
			d.pass(4 * guard.ShortestLockPause)
		}
		if !d.last.Primary || !d.guard.AsksForShown(d.now, 0) {
			t.Errorf("the third lease is %+v, and the primary's locks are looked at: %t", d.last, d.guard.AsksForShown(d.now, 0))
		}
	}
}

func TestAMissGoesToThePrimaryInTimeIfTwoReplicasAnswerNoFill(t *testing.T) {
	d := wantOfAQuorum()
	for began := d.now; !d.last.Primary; d.pass(guard.ShortestLockPause) {
		if d.now.Sub(began) > 500*time.Millisecond {
			t.Fatalf("all %d leases were for replicas", len(d.lives))
		}
	}
	if !d.guard.AsksForShown(d.now, 0) {
		t.Error("the primary's locks are not looked at")
	}
}
