package edge

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/striped"
)

// Stats describes a server. Requests and the fields after it count from its start.
type Stats struct {
	Connections int
	// Waiting is the number of reads that have no answer yet.
	Waiting int
	// Watches take WatchBytes.
	Watches    int
	WatchBytes int64

	// Requests counts commands and frames.
	Requests uint64
	// Shed counts reads refused for one of the server's own limits, and those that Go clients shed for it.
	Shed uint64
	// TurnedAway counts connections over the limit.
	TurnedAway uint64
	// TimedOut counts connections closed for not authenticating or not taking their replies.
	TimedOut uint64
	// Evicted counts connections closed for holding memory that others needed.
	Evicted uint64
}

type counters struct {
	accepted, waiting, background       atomic.Int64
	requests                            striped.Counter
	shed, evicted, turnedAway, timedOut atomic.Uint64
}

// Stats returns the current figures.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.counters
	watches, watchBytes := s.watches.Size()
	return Stats{
		Watches: watches, WatchBytes: watchBytes,
		Connections: len(s.links),
		Waiting:     int(c.waiting.Load()),
		Requests:    c.requests.Load(),
		Shed:        c.shed.Load(),
		TurnedAway:  c.turnedAway.Load(),
		Evicted:     c.evicted.Load(),
		TimedOut:    c.timedOut.Load(),
	}
}
