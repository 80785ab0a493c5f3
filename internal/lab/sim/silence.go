package sim

import (
	"slices"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// No keeper can tell a silent primary that takes writes from a dead one. The model allows for that only where the
// operator goes back to a deposed one unannounced: see journal/bugs/silent-writer.md. It goes by what has reached a keeper, not by what it makes of that.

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
