package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// dropping is Random while operators keep dropping the table, through any node.
var dropping = Scenario{Name: "dropping", Setup: randomSetup, Play: func(w *World) {
	until, drops := w.Now()+4*time.Second, 0
	w.Until(300*ms, func() bool {
		if p := virtual.Pick(w.Loop, w.nodes...).process; p != nil && w.Chance(0.5) {
			shard := virtual.Pick(w.Loop, w.store.Shards...).Number
			table := w.store.Tables[drops%len(w.store.Tables)].Name
			drops++
			p.do(func() { p.cache.Drop(p.now(), shard, table) })
		}
		return w.Now() >= until
	})
	w.playFaults(faultKinds, time.Second, 5*time.Second)
}}

func TestRandomFaultsWhileTablesAreDropped(t *testing.T) {
	t.Parallel()
	keepsPromises(t, dropping, 300)
}
