package feed

import "github.com/freshet/freshet/internal/protocol"

// hearLineage takes what a node knows of the primary's earlier runs, to pass it on to the others.
func (f *Feed) hearLineage(from *Node, told *protocol.Lineage) {
	if told == nil {
		return
	}
	from.owedLineage = true
	f.ledger.Continuity.HearOfRollbacks(told)
	var news bool
	if known := &f.nodes.lineage; known.Of(told.Booted, told.History) {
		*known, news = known.Merge(*told)
	} else if !known.Of(f.ledger.Incarnation().Booted, f.ledger.Leadership.History()) {
		*known, news = *told, true
	}
	for _, n := range f.nodes.list {
		n.owedLineage = n.owedLineage || news
	}
}

// lineageFor returns the lineage if a node is owed it, and otherwise nil.
func (f *Feed) lineageFor(n *Node) *protocol.Lineage {
	lineage := &f.nodes.lineage
	if !n.owedLineage || len(lineage.Earlier) == 0 && lineage.Restored.At == 0 && lineage.RolledBack == 0 {
		return nil
	}
	n.owedLineage = false
	return new(*lineage)
}
