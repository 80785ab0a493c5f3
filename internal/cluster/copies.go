package cluster

import (
	"cmp"

	"github.com/freshet/freshet/internal/model/placement"
)

// plan keeps the former number of copies in force until every serving node is warm for the new one.
// Otherwise clients would be sent to holders that have yet to copy their keys, and the origin would pay.
func (r *records) plan() placement.Plan {
	if r.spec == nil {
		return placement.Steady(placement.Pair)
	}
	target := cmp.Or(r.spec.Copies, r.defaultCopies, placement.Pair)
	var former placement.Copies
	for _, node := range r.nodes {
		warmFor := cmp.Or(node.Copies, placement.Pair)
		if node.State != placement.Joining && warmFor != target {
			former = min(warmFor, cmp.Or(former, warmFor))
		}
	}
	return placement.Plan{Now: cmp.Or(former, target), Target: target}
}
