//go:build unix

package memory

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minMapping is the size from which memory comes straight from the operating system. On the Go
// heap it would count as live data, and the collector would let as much garbage again pile up.
// Below it, the heap is cheaper than a system call.
const minMapping = 1 << 20

// allocate returns zeroed memory that stays addressable for as long as its owner is reachable,
// even after discard. That is what lets prefetch do without locks.
func allocate(owner *partition, size int) []byte {
	if size < minMapping {
		return make([]byte, size)
	}
	mapping, err := unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		// The heap may have room left. If not, the runtime reports that memory has run out.
		return make([]byte, size)
	}
	runtime.AddCleanup(owner, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	keepPagesSmall(mapping)
	toBoundary := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes
	return mapping[toBoundary:][:size:size]
}

// discard lets the operating system take the pages back. If it declines, they go with the owner.
func discard(memory []byte) {
	if len(memory) >= minMapping {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	}
}
