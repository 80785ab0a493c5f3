package datadir

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

const (
	seatName = "seat"
	// seatLifetime is longer than that of the rows of any usual node.
	seatLifetime = time.Hour
)

// Seating is the node's place in its cluster when it saved its rows. It is only a hint.
type Seating struct {
	// Seat decides the node's group, and so its slots. Nodes that stop cleanly give their seats up, and would take them anew in
	// the order in which they return. With fewer copies than nodes, most saved rows would then be of other nodes' slots.
	Seat uint16 `json:"seat"`
	// Nodes are those to expect, if all have stopped.
	Nodes []placement.Node `json:"nodes"`
}

// SavedSeating returns the one that an earlier process left, or zero.
func (d *Dir) SavedSeating() Seating {
	if d == nil || d.seating.Load() == nil {
		return Seating{}
	}
	return *d.seating.Load()
}

func (d *disk) readSeating() *Seating {
	const mostSeats = 1 << 8
	name := filepath.Join(d.path, seatName)
	if info, err := os.Stat(name); err != nil || time.Since(info.ModTime()) > seatLifetime {
		return nil
	}
	text, _ := os.ReadFile(name)
	s := new(Seating)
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

func (d *disk) writeSeating(s Seating) {
	if text, err := json.Marshal(s); err == nil {
		_ = os.WriteFile(filepath.Join(d.path, seatName), text, 0o600) // Without it the node takes any seat.
	}
}
