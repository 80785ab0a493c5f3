package edge

import (
	"strings"

	"github.com/freshet/freshet/internal/model/read"
)

const (
	// maxBackground bounds the background reads that wait on a node, so that they never take the room of others.
	maxBackground = 4 << 10
	// A RESP connection whose name starts with backgroundName makes background reads. A name is the one setting that
	// every stock client repeats on each connection of its pool.
	backgroundName = "freshet-background"
)

func behalfOfName(name string) read.Behalf {
	if strings.HasPrefix(name, backgroundName) {
		return read.InBackground
	}
	return read.Behalf{}
}

// enlistBackground counts a waiter if it is a background read, and reports whether the node has room for it.
func (s *connection) enlistBackground(w *waiter) bool {
	if w.background = s.behalf.Background(); !w.background {
		return true
	}
	s.background++
	return s.server.counters.background.Add(1) <= maxBackground
}
