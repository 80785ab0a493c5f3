package dispatch

import "time"

// A client stays with one node so that its reads share packets. One that reads far more than that takes
// can use several nodes and still fill its packets, and its misses alone can crowd a node's loop.
const (
	// readsPerNode, a second, make packets of about ten reads.
	readsPerNode = 30_000
	// Once one read in crowdingWaits has had to wait, a busy client divides its keys among its nodes for divideFor.
	crowdingWaits = 25
	divideFor     = time.Second
)

// spread follows how many nodes a client has enough reads for.
type spread struct {
	// nodes is that number. Under two, the client stays at home.
	nodes       int
	divideUntil instant
	// reads and waited are the counts at the last review, which was at reviewed.
	reads, waited uint64
	reviewed      instant
}

func (s *spread) review(now instant, stats *Stats) {
	reads, waited, elapsed := stats.Reads-s.reads, stats.Waited-s.waited, now-s.reviewed
	if elapsed < 2*upkeepEvery {
		return
	}
	s.reads, s.waited, s.reviewed = stats.Reads, stats.Waited, now
	// It falls slowly, so that a rate near a step does not move keys back and forth.
	if enough := float64(reads) / elapsed.Seconds() / readsPerNode; int(enough) > s.nodes || enough < 0.75*float64(s.nodes) {
		s.nodes = int(enough)
	}
	if waited*crowdingWaits > reads {
		s.divideUntil = now + divideFor
	}
}

// divided returns among how many of its first nodes the client divides its keys now.
func (s *spread) divided(now instant) int {
	if now >= s.divideUntil {
		return 1
	}
	return max(s.nodes, 1)
}
