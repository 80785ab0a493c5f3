package keeper

import "github.com/freshet/freshet/internal/protocol"

// hearLineage takes what a node knows of the primary's earlier runs, to pass it on to the others.
func (k *Keeper) hearLineage(from *node, told *protocol.Lineage) {
	if told == nil {
		return
	}
	from.owedLineage = true
	k.ledger.HearOfRollbacks(told)
	var news bool
	if known := &k.nodes.lineage; known.Of(told.Booted, told.History) {
		*known, news = known.Merge(*told)
	} else if !known.Of(k.ledger.Incarnation().Booted, k.ledger.History()) {
		*known, news = *told, true
	}
	for _, n := range k.nodes.list {
		n.owedLineage = n.owedLineage || news
	}
}

// lineageFor returns the lineage if a node is owed it, and otherwise nil.
func (k *Keeper) lineageFor(n *node) *protocol.Lineage {
	lineage := k.nodes.lineage
	if !n.owedLineage || len(lineage.Earlier) == 0 {
		return nil
	}
	n.owedLineage = false
	return &lineage
}
