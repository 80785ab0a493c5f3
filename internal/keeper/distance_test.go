package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// distant is a script whose lone member gives every lock, and answers after a round trip.
type distant struct {
	*script
	lives []time.Duration
	last  origin.Lease
}

func (d *distant) Fill(lease origin.Lease) { d.lives, d.last = append(d.lives, lease.Lifetime), lease }

// filling returns the member that got the last lease.
func (d *distant) filling() int {
	return slices.IndexFunc(d.samples, func(s origin.Sample) bool { return s.Booted == d.last.Booted })
}

func (d *distant) want(key string) {
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: key, Wait: time.Millisecond}})
	d.Step(d.now)
}

func TestAPermitLastsLongerFromAfarButNeverPastTheLocks(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	d := &distant{script: newScript(config.AcksPrimary, "a")}
	d.Keeper = New(d.now, d.config, 1, d)
	d.samples[0].Locked = origin.Locks{true, true}
	d.samples[0].Catalog = tripsIn(1)
	for range 50 {
		d.silent[0] = true
		for !d.probed[0] || d.now.Sub(d.prober.Sent(0)) < roundTrip {
			d.pass(time.Millisecond)
		}
		d.silent[0] = false
		d.pass(time.Millisecond)
	}
	locksEnd := d.ledger.Member(0).Sent.Add(guard.LockTerm)
	if d.want("trips:1"); len(d.lives) != 1 || d.lives[0] < 2*roundTrip {
		t.Fatalf("permits last %v", d.lives)
	}
	d.silent[0] = true
	d.pass(locksEnd.Sub(d.now) - 20*time.Millisecond)
	if d.want("trips:2"); len(d.lives) != 2 || d.now.Add(d.lives[1]) > locksEnd.Add(guard.PermitLife) {
		t.Errorf("permits last %v, and the locks %v", d.lives, locksEnd.Sub(d.now))
	}
}
