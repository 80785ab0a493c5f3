// Package striped counts for several processors at once. An addition to a cache line that another processor wrote
// last costs as much as a third of a hit.
package striped

import "sync/atomic"

// Stripes is how many goroutines can add to a Counter without meeting.
const Stripes = 16

// Stripe is one goroutine's part of every Counter. Any value is right, but two that are equal modulo Stripes are slower.
type Stripe uint8

// Counter is safe for concurrent use. The zero value is zero.
type Counter struct {
	parts [Stripes]struct {
		n atomic.Uint64
		_ [56]byte
	}
}

// Add adds n.
func (c *Counter) Add(s Stripe, n uint64) { c.parts[s%Stripes].n.Add(n) }

// Load returns the sum of all additions so far.
func (c *Counter) Load() (sum uint64) {
	for i := range c.parts {
		sum += c.parts[i].n.Load()
	}
	return sum
}
