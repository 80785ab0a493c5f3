package datadir

import (
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// A node's seat decides its group, and so its slots. Nodes that stop cleanly give their seats up, and would take them anew in
// the order in which they return. With fewer copies than nodes, most saved rows would then be of other nodes' slots.

const (
	seatName = "seat"
	// seatLifetime is longer than that of the rows of any usual node.
	seatLifetime = time.Hour
)

// SavedSeat returns the seat under which the rows were saved, or zero.
func (d *Dir) SavedSeat() uint16 {
	if d == nil {
		return 0
	}
	return uint16(d.seat.Load())
}

func (d *disk) readSeat() uint16 {
	name := filepath.Join(d.path, seatName)
	if info, err := os.Stat(name); err != nil || time.Since(info.ModTime()) > seatLifetime {
		return 0
	}
	text, _ := os.ReadFile(name)
	seat, err := strconv.ParseUint(string(text), 10, 8)
	if err != nil {
		return 0
	}
	return uint16(seat)
}

func (d *disk) writeSeat(seat uint16) {
	_ = os.WriteFile(filepath.Join(d.path, seatName), []byte(strconv.Itoa(int(seat))), 0o600) // Without it the node takes any seat.
}
