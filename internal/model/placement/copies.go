package placement

import (
	"cmp"
	"fmt"
	"strconv"
)

// Copies is how many nodes hold each key, if there are that many. Zero stands for Pair.
type Copies uint8

const (
	// Pair is the fewest copies that outlast a node, and what a cluster has whose records name no number.
	Pair Copies = 2
	// All makes each node a group. Past this many groups, feeding another costs more than its reads save.
	All Copies = 24
)

// Count returns the number of copies that so many nodes hold.
func (c Copies) Count(nodes int) int { return min(int(cmp.Or(c, Pair)), nodes) }

func (c Copies) String() string {
	if c == All {
		return "all"
	}
	return strconv.Itoa(int(c))
}

// Set reads a flag's value.
func (c *Copies) Set(text string) error { return c.UnmarshalText([]byte(text)) }

// Type names a flag's values.
func (*Copies) Type() string { return "count" }

// MarshalText writes a number, or "all".
func (c Copies) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a number, or "all".
func (c *Copies) UnmarshalText(text []byte) error {
	if string(text) == "all" {
		*c = All
		return nil
	}
	n, err := strconv.Atoi(string(text))
	if err != nil || n < int(Pair) || n > int(All) {
		return fmt.Errorf("copies is %q: use all, or a number from %d to %d", text, Pair, All)
	}
	*c = Copies(n)
	return nil
}

// Plan is the number of copies in each of a map's two placements. They differ while nodes warm up for a new setting.
type Plan struct{ Now, Target Copies }

// Steady is the plan of a cluster whose number of copies is not changing.
func Steady(copies Copies) Plan { return Plan{copies, copies} }
