package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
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
	if d.pass(100 * time.Millisecond); len(d.lives) != 1 || d.leases.demands["trips:1"].state != served {
		t.Errorf("%d leases, and the demand's state is %d", len(d.lives), d.leases.demands["trips:1"].state)
	}
}

func TestAFillThatNoProbeConfirmsIsRepeated(t *testing.T) {
	d := filledButUnconfirmed(t)
	d.pass(confirmTime + 200*time.Millisecond)
	d.silent[0] = false
	if d.pass(time.Second); len(d.lives) < 2 {
		t.Error("the key was not leased again")
	}
}
