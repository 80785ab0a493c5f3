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

// hugePagesAllowed reads the system's setting, which MADV_COLLAPSE would override.
var hugePagesAllowed = sync.OnceValue(func() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]"))
})
