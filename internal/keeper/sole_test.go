package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

func TestASoleKeeperOfOneAddressFillsWithinAReadsWait(t *testing.T) {
	for _, sole := range []bool{false, true} {
		d := &distant{script: newScript(config.AcksPrimary, "a")}
		d.config.Sole = sole
		d.Keeper = New(d.now, d.config, 1, d)
		d.samples[0].Locked, d.samples[0].Catalog = origin.Locks{true, true}, tripsIn(1)
		d.pass(800 * time.Millisecond)
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: time.Second, Weight: 1}})
		if d.Step(d.now); (len(d.lives) == 1) != sole {
			t.Errorf("sole: %t, and %d leases", sole, len(d.lives))
		}
	}
}
