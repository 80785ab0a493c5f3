package datadir

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

const (
	hintsName = "hints"
	// hintsLifetime is longer than that of the rows of any usual node.
	hintsLifetime = time.Hour
)

// Seating is the node's place in its cluster when it saved its rows.
type Seating struct {
	// Seat decides the node's group, and so its slots. Nodes that stop cleanly give their seats up, and would take them anew in
	// the order in which they return. With fewer copies than nodes, most saved rows would then be of other nodes' slots.
	Seat uint16 `json:"seat"`
	// Nodes are those to expect, if all have stopped.
	Nodes []placement.Node `json:"nodes"`
}

// hints are what a process leaves to the next, besides its rows. No answer rests on them.
type hints struct {
	Seating
	// Entries and Bytes are what the memory held.
	Entries int64 `json:"entries"`
	Bytes   int64 `json:"bytes"`
}

// SavedSeating returns the one that an earlier process left, or zero.
func (d *Dir) SavedSeating() Seating {
	if d == nil || d.hints.Load() == nil {
		return Seating{}
	}
	return d.hints.Load().Seating
}

func (d *disk) readHints() *hints {
	const mostSeats = 1 << 8
	name := filepath.Join(d.path, hintsName)
	if info, err := os.Stat(name); err != nil || time.Since(info.ModTime()) > hintsLifetime {
		return nil
	}
	text, _ := os.ReadFile(name)
	s := new(hints)
	if json.Unmarshal(text, s) != nil || s.Seat >= mostSeats {
		return nil
	}
	for _, node := range s.Nodes {
		if node.Seat >= mostSeats {
			s.Nodes = nil
		}
	}
	return s
}

func (d *disk) writeHints(s hints) {
	if text, err := json.Marshal(s); err == nil {
		_ = os.WriteFile(filepath.Join(d.path, hintsName), text, 0o600) // Without it the node takes any seat.
	}
}
