package admin

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/placement"
)

// describeCopies says how many copies there are, and what more of them, or more memory, would bring.
func describeCopies(answered []Status) string {
	// Entries can fill this much of a node's memory before any is evicted.
	const usable = 0.75
	nodes := max(len(answered[0].Nodes), len(answered))
	copies, least, short := min(answered[0].Copies.Count(), nodes), answered[0].MemoryLimit, false
	var owned int64
	for _, s := range answered {
		owned, least, short = owned+s.MemoryBytes-s.SpareBytes, min(least, s.MemoryLimit), short || s.Short
	}
	size := max(1, owned*int64(nodes)/int64(len(answered)*min(placement.Owners, nodes)))
	fit := int(usable * float64(least) * float64(nodes) / float64(size))
	needs := func(copies int) string {
		return formatSize(int64(float64(size) * float64(copies) / float64(nodes) / usable))
	}

	text := fmt.Sprintf("Each key is on %d of %d nodes, and one copy takes about %s.", copies, nodes, formatSize(size))
	switch {
	case copies > placement.Owners && (short || fit < copies):
		return fmt.Sprintf("%s Memory is short, so clients need other nodes for some reads; memory: %s would end that.", text, needs(copies))
	case copies == nodes:
		return text + " Any node answers any key."
	case fit >= nodes:
		return text + " There is room for copies: all, with which a client needs only one node."
	case fit > copies:
		text += fmt.Sprintf(" There is room for copies: %d.", fit)
	}
	return fmt.Sprintf("%s With memory: %s and copies: all, a client would need only one node.", text, needs(nodes))
}
