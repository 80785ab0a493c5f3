package bench

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

// useHugePages marks the addresses that the heap is about to grow into. The checker's tables and
// the sessions are read at random, and on small pages most of that time goes to finding the page.
var useHugePages = sync.OnceFunc(func() {
	_ = unix.Madvise(make([]byte, 1<<30), unix.MADV_HUGEPAGE) // Small pages work too.
	debug.FreeOSMemory()
})
