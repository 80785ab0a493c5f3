package bench

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prepareHeap puts huge pages under the next bytes that the heap will grow into. The checker's
// tables and the sessions are read at random, and on small pages most of that time goes to finding
// the page.
//
// The pages are claimed now. On a virtual machine the first touch of one can take 5 ms, and a
// goroutine that met one in mid-run would hold up every read behind it for as long.
func prepareHeap(bytes int) error {
	start := hugeGarbage(bytes)
	// Go gives idle memory back, but not what it believes that it has given back already.
	debug.FreeOSMemory()
	// This changes no contents, so it does not matter if the heap uses some of the range by now.
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, uintptr(bytes), unix.MADV_POPULATE_WRITE); errno != 0 {
		return errno
	}
	return nil
}

// hugeGarbage returns the address of so many bytes of garbage, marked for huge pages if there are any.
func hugeGarbage(bytes int) uintptr {
	garbage := make([]byte, bytes)
	_ = unix.Madvise(garbage, unix.MADV_HUGEPAGE)
	return uintptr(unsafe.Pointer(unsafe.SliceData(garbage)))
}
