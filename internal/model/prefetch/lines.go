//go:build amd64 || arm64

package prefetch

import "unsafe"

// Lines asks the processor for one or more cache lines. They may run past the end of the memory.
//
//go:noescape
func Lines(at unsafe.Pointer, lines int)
