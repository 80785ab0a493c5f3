package store

import "golang.org/x/sys/unix"

// populate maps pages without changing them. Kernels before 5.14 decline, and fault later.
func populate(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
