package placement

import "cmp"

// Advice is a node's word on the copies that are in force, under Auto. Package room gives it.
type Advice struct {
	// Short says that the node evicts rows which are being read. Fewer is then what would fit, or zero if the copies should stay all the same.
	Short bool   `json:"-"`
	Fewer Copies `json:"fewer,omitempty"`
	// More, unless zero, is what the node has room for.
	More Copies `json:"more,omitempty"`
}

// Choose takes every node's advice. It lowers the copies on the word of any, and raises them on the word of all.
func Choose(now Copies, advice []Advice) Copies {
	fewer, more := now, All
	for _, a := range advice {
		fewer, more = min(fewer, cmp.Or(a.Fewer, fewer)), min(more, a.More)
	}
	if fewer < now || len(advice) == 0 {
		return fewer
	}
	return max(now, more)
}
