package edge

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
)

// ReferTime is how long a node that has left the cluster goes on telling stock clients of that.
const ReferTime = 8 * time.Second

// referral is the time between leaving the cluster and Drain. Most stock clients fetch a new map only after a MOVED,
// and fail a read if they find the node gone first.
type referral struct {
	// expected lets a node that is in no map redirect, and begun has Go clients warned.
	expected, begun atomic.Bool
	// Stock clients' connections are ended if their id is at most endsUpTo. Ended is set once one has been.
	endsUpTo atomic.Int64
	ended    atomic.Bool
}

// Refer calls leave, which takes the node out of the cluster. If it has stock clients, it then redirects them for a while.
func (s *Server) Refer(ctx context.Context, leave func()) {
	r := &s.referral
	r.expected.Store(true)
	leave()
	r.begun.Store(true)
	s.wakeAll()
	if s.Stats().Connections == 0 || !s.referFor(ctx, drainWarning) {
		return
	}
	// A client that is not in cluster mode cannot follow MOVED, but its next connection may lead to another node.
	r.endsUpTo.Store(s.counters.accepted.Load())
	s.wakeAll()
	if s.referFor(ctx, housekeepingInterval) && r.ended.Load() {
		s.referFor(ctx, ReferTime)
	}
}

// referFor waits, and reports false as soon as there is no node to refer to.
func (s *Server) referFor(ctx context.Context, length time.Duration) bool {
	serves := func(n placement.Node) bool { return n.ID != s.self() && n.State == placement.Active }
	for end := time.After(length); slices.ContainsFunc(s.options.Topology().Nodes, serves); {
		select {
		case <-ctx.Done():
			return false
		case <-end:
			return true
		case <-time.After(housekeepingInterval):
		}
	}
	return false
}

// dismisses reports whether a connection must end.
func (r *referral) dismisses(c *connection) bool {
	ends := int64(c.id) <= r.endsUpTo.Load() && c.frames == nil
	if ends {
		r.ended.Store(true)
	}
	return ends
}
