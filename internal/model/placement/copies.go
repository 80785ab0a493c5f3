package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// Copies is how many nodes hold each key, if there are that many. Zero stands for Pair.
type Copies uint8

const (
	// One is what Auto comes down to if the rows do not fit twice. No setting names it, since a lost node then costs a refill.
	One Copies = 1
	// Pair is the fewest copies that outlast a node, and what a cluster has whose records name no number.
	Pair Copies = 2
	// All makes each node a group. Past this many groups, feeding another costs more than its reads save.
	All Copies = 24
	// Auto is a setting, and never part of a Plan. The nodes choose a number by their memory: see package room.
	Auto Copies = math.MaxUint8
)

// Count returns the number of copies that so many nodes hold.
func (c Copies) Count(nodes int) int { return min(int(cmp.Or(c, Pair)), nodes) }

func (c Copies) String() string {
	switch c {
	case All:
		return "all"
	case Auto:
		return "auto"
	}
	return strconv.Itoa(int(c))
}

// Set reads a setting.
func (c *Copies) Set(text string) error {
	var setting Copies
	if setting.UnmarshalText([]byte(text)) != nil || setting == One {
		return fmt.Errorf("copies is %q: use auto, all, or a number from %d to %d", text, Pair, All)
	}
	*c = setting
	return nil
}

// Type names a flag's values.
func (*Copies) Type() string { return "count" }

// MarshalText writes a number, "all" or "auto".
func (c Copies) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads what MarshalText writes.
func (c *Copies) UnmarshalText(text []byte) error {
	n, err := strconv.Atoi(string(text))
	switch {
	case string(text) == "all":
		*c = All
	case string(text) == "auto":
		*c = Auto
	case err == nil && n >= int(One) && n <= int(All):
		*c = Copies(n)
	default:
		return fmt.Errorf("%q is no number of copies", text)
	}
	return nil
}

// Plan is the number of copies in each of a map's two placements. They differ while nodes warm up for a new setting.
type Plan struct{ Now, Target Copies }

// Steady is the plan of a cluster whose number of copies is not changing.
func Steady(copies Copies) Plan { return Plan{copies, copies} }

// MostCopies returns the most copies, from least up, under which no node of the target holds more than a share of the slots.
// It returns least if there are none. The largest share is what counts, since groups may differ in size.
func (m *Map) MostCopies(share float64, least Copies) Copies {
	if share >= 1 {
		return All
	}
	members := len(m.target.members)
	// No node holds less than the mean.
	for copies := Copies(min(int(share*float64(members)), int(All))); copies > least; copies-- {
		trial, held := &layout{members: m.target.members}, make([]int, len(m.Nodes))
		m.place(trial, copies)
		for _, holders := range trial.holders {
			for _, i := range holders {
				held[i]++
			}
		}
		if float64(slices.Max(held)) <= share*ranges {
			return copies
		}
	}
	return least
}
