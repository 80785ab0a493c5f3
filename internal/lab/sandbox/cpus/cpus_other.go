//go:build !linux

package cpus

// Mine returns the empty set.
func Mine() (Set, error) { return nil, nil }

// Confine calls start.
func (Set) Confine(start func() error) error { return start() }
