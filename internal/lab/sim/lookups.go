package sim

import (
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// WithLookups is the same scenario on a relation that also has look-ups. Their keys are mixed in among those of the rows,
// and a write to one changes a few rows that it could find. The rows are in few buckets, so that lists reach their bounds.
func (s Scenario) WithLookups() Scenario {
	return Scenario{Name: s.Name + ", with look-ups", Play: s.Play, Setup: func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		// Forty rows and their look-ups can cost 112 permits, which a limit of 20 cannot pay in the time that a recovery has.
		setup.Keys = min(max(setup.Keys, 8), setup.OriginLimit)
		setup.Buckets = max(2, len(setup.Shards), setup.Keys/10)
		setup.StoreBytes *= 2
		setup.Lookups = pgmodel.Lookups{MaxRows: virtual.Pick(l, 2, 3, 9, 20), Limit: virtual.Pick(l, 1, 2, 3, 5)}
		return setup
	}}
}

// Lists has the faults that matter most to look-ups, among a few others.
var Lists = Scenario{Name: "lists", Setup: randomSetup, Play: func(w *World) {
	kinds := append(w.some(faultKinds, 1, 3), w.some(listFaults, 1, 2, len(listFaults))...)
	w.playFaults(kinds, virtual.Pick(w.Loop, 300*ms, time.Second), 5*time.Second)
}}.WithLookups()

var listFaults = []faultKind{
	func(w *World, t target) { w.attachPartition(t.shard) },
	func(w *World, t target) { w.straddle(t.shard, t.d) },
	func(w *World, t target) { w.writeHugely(t.shard, t.d) },
	func(w *World, t target) { w.breakStreams(t.shard.Members...) },
	// Commits that wait together show in any order, and a fill on the primary has them all between its bounds.
	func(w *World, t target) {
		w.delay(t.member.Name+"'s shard's showing of commits", &t.shard.ShowDelay, w.span()/10, t.d)
		w.delay(t.member.Name+"'s shard's decoding", &t.shard.StreamDelay, w.span()/10, t.d)
	},
}

// attachPartition has a client do that, and carry the token for it.
func (w *World) attachPartition(shard *pgmodel.Shard) {
	c := virtual.Pick(w.Loop, w.clients...)
	if shard.Primary.Attach(func(receipt pgmodel.Receipt) { c.committed(receipt, false) }) {
		w.begin("shard %d's table gains a partition", shard.Number)()
	}
}
