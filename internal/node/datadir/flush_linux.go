package datadir

import (
	"os"

	"golang.org/x/sys/unix"
)

// beginFlush has the kernel start to write part of a file to the disk.
func beginFlush(file *os.File, from, to int64) {
	_ = unix.SyncFileRange(int(file.Fd()), from, to-from, unix.SYNC_FILE_RANGE_WRITE) // The sync at the file's end reports any failure.
}
