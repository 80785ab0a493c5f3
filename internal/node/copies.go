package node

import (
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/placement"
)

// With more than two copies, a node that lacks a row asks one of its two owners. That costs several times as much as
// if the client had gone there. So a node whose memory is full, and holds under scarceShare of the rows that it does not
// own, tells its clients to read from the owners alone. It stops once it holds ampleShare of them.
const (
	scarceShare, ampleShare = 1. / 3, 1. / 2
	// No entry is evicted from a memory that is under three quarters full. Its copies are yet to come.
	fullShare = 0.7
)

// copiesAreScarce reports whether clients should read from the owners, given what was decided last.
func copiesAreScarce(m *placement.Map, stats memory.Stats, were bool) bool {
	spareHolders := min(m.Copies, len(m.Nodes)) - placement.Owners
	if spareHolders <= 0 || float64(stats.Bytes) < fullShare*float64(stats.Limit) {
		return false
	}
	all := float64(stats.Bytes-stats.SpareBytes) * float64(spareHolders) / placement.Owners
	return float64(stats.SpareBytes) < scarceShare*all || were && float64(stats.SpareBytes) < ampleShare*all
}
