package keeper

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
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
		d.pass(2 * shortestLockPause)
		try := d.last
		if c.late {
			d.pass(try.Lifetime)
		}
		before := d.leases.granted
		d.Filled(d.now, try.ID, origin.Fill{Outcome: c.outcome, Upper: 100})
		d.pass(shortestLockPause)
		if granted := d.leases.granted - before; (granted > 1) != c.gone {
			t.Errorf("%s, and %d more fills are granted", name, granted)
		}
	}
}
