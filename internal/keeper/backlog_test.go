package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// spending is a keeper that is ready to grant fills.
func spending() *distant {
	d := &distant{script: newScript(config.AcksPrimary, "a", "b")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.pass(2 * time.Second)
	return d
}

func TestAWantThatPollsHaveLongOvertakenCostsNoFill(t *testing.T) {
	for age, leases := range map[time.Duration]int{protocol.WantRepeat / 2: 1, 2 * protocol.WantRepeat: 0} {
		d := spending()
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now.Add(-age), Key: "trips:1", Wait: time.Second}})
		if d.Step(d.now); len(d.lives) != leases {
			t.Errorf("%d leases for a want of %v ago", len(d.lives), age)
		}
	}
}
