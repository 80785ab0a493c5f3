//go:build !unix

package memory

// No node runs here, but the Go client imports this package.
func allocate(_ *partition, size int) []byte { return make([]byte, size) }
func discard([]byte)                         {}
