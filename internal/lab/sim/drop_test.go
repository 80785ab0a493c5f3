package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// dropping is Random while operators keep dropping the table, through any node.
var dropping = Scenario{Name: "dropping", Setup: randomSetup, Play: func(w *World) {
	until := w.Now() + 4*time.Second
	w.Until(300*ms, func() bool {
		if p := virtual.Pick(w.Loop, w.nodes...).process; p != nil && w.Chance(0.5) {
			shard := virtual.Pick(w.Loop, w.store.Shards...).Number
			p.do(func() { p.cache.Drop(p.now(), shard, pgmodel.TableName) })
		}
		return w.Now() >= until
	})
	w.playFaults(faultKinds, time.Second, 5*time.Second)
}}

func TestRandomFaultsWhileTablesAreDropped(t *testing.T) {
	t.Parallel()
	keepsPromises(t, dropping, 300)
}
