//go:build amd64 || arm64

package memory

// hintRead asks the processor for one or more cache lines, and does not wait for them. A hint
// never faults, so the lines may run past the end of the memory.
//
//go:noescape
func hintRead(first *byte, lines int)
