package keeper

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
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

// Only a scout finds the mark of a drop, and it reads only as far as the stream's start.
func TestASoleKeeperDoubtsSavedRowsIfItsStreamMayPassOverADrop(t *testing.T) {
	for _, replayed := range []wal.LSN{100, 200} {
		s := newScript(config.AcksPrimary, "p", "r")
		s.config.Sole = true
		s.Keeper = New(s.now, s.config, 1, s)
		for i := range s.samples {
			s.samples[i].Held, s.samples[i].Replayed, s.samples[i].Catalog = 200, 200, tripsIn(1)
		}
		s.samples[1].Replayed = replayed
		s.pass(200 * time.Millisecond)
		doubted := slices.ContainsFunc(s.stream.TablesInDoubt(protocol.Place{}, 50, 50), func(c origin.TableChange) bool { return strings.Contains(c.Why, "drop") })
		if s.source != 1 || doubted != (replayed < 200) {
			t.Errorf("a stream of member %d from %v: doubted is %t", s.source, replayed, doubted)
		}
	}
}
