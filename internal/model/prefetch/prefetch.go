// Package prefetch asks the processor for memory ahead of its use, so that several waits for memory overlap.
// No function here waits or faults, whatever the address.
package prefetch

import "unsafe"

const lineBytes = 64

// Value asks for the whole of what p points to.
func Value[T any](p *T) {
	offset := uintptr(unsafe.Pointer(p)) % lineBytes
	Lines(unsafe.Pointer(p), int((offset+unsafe.Sizeof(*p)+lineBytes-1)/lineBytes))
}

// Text asks for the start of a string. An empty one has no address, and a hint at that would search the page tables in vain.
func Text(s string) {
	if s != "" {
		Lines(unsafe.Pointer(unsafe.StringData(s)), 1)
	}
}
