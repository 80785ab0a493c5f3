package config

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/freshet/freshet/internal/model/placement"
)

// Copies is how many nodes hold each slot. Zero stands for two, and is left out of what is stored.
//
// More let a client stay with one node, which saves most of its packets. They are off by default
// because every holder applies every write to its slots, which is wasted on a node that has no memory
// for the copies. Turn them on when freshet status says that they fit. See journal/copies.md.
type Copies int

// AllCopies has every node hold every slot.
const AllCopies Copies = placement.All

// Set reads a number or "all". With String and Type it makes Copies a command's flag.
func (c *Copies) Set(text string) error {
	n, err := strconv.Atoi(text)
	switch {
	case text == "all":
		*c = AllCopies
	case err != nil || n < placement.Owners || n >= placement.All:
		return fmt.Errorf("must be all, or a number of nodes from %d", placement.Owners)
	default:
		*c = Copies(n)
	}
	return nil
}

func (c Copies) String() string {
	if c == AllCopies {
		return "all"
	}
	return strconv.Itoa(c.Count())
}

// Type names the flag's value.
func (*Copies) Type() string { return "N|all" }

// Count is the number for package placement.
func (c Copies) Count() int { return max(int(c), placement.Owners) }

// MarshalText implements encoding.TextMarshaler.
func (c Copies) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Copies) UnmarshalText(text []byte) error { return c.Set(string(text)) }

func (d *document) copies(text string) (c Copies) {
	if err := c.Set(cmp.Or(text, c.String())); err != nil {
		d.fail("copies", err.Error())
	}
	if c == placement.Owners {
		return 0
	}
	return c
}
