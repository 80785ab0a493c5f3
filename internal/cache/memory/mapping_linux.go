package memory

import (
	"bytes"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// keepPagesSmall matters on a system that gives huge pages unasked.
func keepPagesSmall(memory []byte) { _ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) }

// mergePages changes no contents, and is only advice. Kernels before 6.1 act on it in their own time.
func mergePages(memory []byte) {
	if hugePagesAllowed() {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
		_ = unix.Madvise(memory, unix.MADV_COLLAPSE)
	}
}

// populate has the system provide pages now, and changes no contents. If the memory starts on the boundary of a huge page, they may be huge.
func populate(memory []byte, mayBeHuge bool) {
	if whole := memory[:len(memory)&^(hugePageBytes-1)]; mayBeHuge && len(whole) > 0 {
		_ = unix.Madvise(whole, unix.MADV_HUGEPAGE)
	}
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) // Before Linux 5.14 the pages come at their first use.
}

// hugePagesAllowed reads the system's setting, which MADV_COLLAPSE would override.
var hugePagesAllowed = sync.OnceValue(func() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]"))
})
