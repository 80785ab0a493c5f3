package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/protocol"
)

// No keeper can tell a silent primary that takes writes from a dead one. These are the two histories in which the
// model allows for that: see journal/bugs/silent-writer.md. They go by what has reached a keeper, not by what it makes of that.

// hear notes a member's answer. A reinstated primary's writes are owed once every keeper has had one.
func (r *runner) hear(m *pgmodel.Member) {
	w := r.world
	if r.heard == nil {
		r.heard = map[*pgmodel.Member]virtual.Time{}
	}
	r.heard[m] = w.Now()
	unaware := func(n *node) bool {
		if n.process == nil {
			return false
		}
		other := n.process.runner(r.shard.Number)
		return other != nil && other.heard[m] < r.shard.UnheardSince
	}
	if m == r.shard.Unheard && !slices.ContainsFunc(w.nodes, unaware) {
		r.shard.Notice()
	}
}

// concedeTo takes a record that the keeper has written. If that names a new promotion, while neither the primary nor any
// replica of it has answered for a second, then the promotion was a failover, whoever made it.
func (r *runner) concedeTo(next protocol.Record) {
	w, shard := r.world, r.shard
	showsPrimary := func(m *pgmodel.Member) bool {
		at, heard := r.heard[m]
		return heard && w.Now()-at < time.Second && r.config.Spec.InService(m.Name) && (m == shard.Primary || m.FollowsPrimary())
	}
	if w.entries[shard.Number].record.Server != shard.Primary.Name || slices.ContainsFunc(shard.Members, showsPrimary) {
		return
	}
	for _, m := range shard.Members {
		if m.Name == next.Server && m.PromotedAnew() && shard.Concede(m) {
			w.promoted(m, time.Second)
		}
	}
}
