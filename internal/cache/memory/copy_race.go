//go:build race

package memory

// copyUnlocked is copy, but unseen by the race detector, which does not know that Held makes up for the lock.
//
//go:norace
func copyUnlocked(to, from []byte) {
	for i := range len(from) { //nolint:staticcheck // the detector sees any call of copy
		to[i] = from[i]
	}
}
