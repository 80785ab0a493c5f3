package dispatch

import (
	"testing"
	"time"
)

func TestWhenATurnLeavesAHomeThatOwesReplies(t *testing.T) {
	for _, c := range []struct {
		zones       int
		busyPercent uint8
		leaves      bool
	}{{1, 50, false}, {1, 70, true}, {3, 70, false}, {3, 90, true}} {
		d := connectedTo(t, fullCopies(3, c.zones), Options{Zone: "z0"}, 0)
		d.now = time.Second
		home := d.views[0].holdersOf(0)[0]
		home.load.BusyPercent = c.busyPercent
		for _, turn := range [][]string{tierKeys[:1], tierKeys[1:6]} {
			d.collect()
			for _, key := range turn {
				d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: key, submitted: d.now, deadline: never}, &d.failed)
			}
		}
		d.collect()
		if to := d.sender.flushing; len(to) != 1 || (to[0] != home.main) != c.leaves {
			t.Errorf("%+v: the second turn went to %d nodes, of which the first is %s, and home is %s", c, len(to), to[0].node.id, home.id)
		}
	}
}
