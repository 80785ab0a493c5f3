package feed

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// Opinion returns what over half of a cluster's nodes have lately said of the other keeper.
func (ns *Nodes) Opinion(now clock.Instant, clusterSize int) protocol.Opinion {
	most := func(says func(protocol.Opinion) bool) bool {
		votes := 0
		for _, n := range ns.list {
			if now.Sub(n.heard) < protocol.Bound && says(n.opinion) {
				votes++
			}
		}
		return 2*votes > clusterSize
	}
	return protocol.Opinion{
		Feeds:    most(func(o protocol.Opinion) bool { return o.Feeds }),
		Spends:   most(func(o protocol.Opinion) bool { return o.Spends }),
		Outpaces: most(func(o protocol.Opinion) bool { return o.Outpaces }),
		Aside:    most(func(o protocol.Opinion) bool { return o.Aside }),
	}
}
