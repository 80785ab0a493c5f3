package mapping

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkRelease reports the longest that an application waits for new memory while it lets go of 1 GiB of a node's.
func BenchmarkRelease(b *testing.B) {
	const size = 1 << 30
	file, _, err := Create("test", size)
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	var longest time.Duration
	for b.Loop() {
		view, err := Open(file, size)
		if err != nil {
			b.Fatal(err)
		}
		if err := unix.Madvise(view.Bytes, unix.MADV_POPULATE_READ); err != nil {
			b.Skip(err)
		}
		var released atomic.Bool
		go func() {
			view.Release()
			released.Store(true)
		}()
		for !released.Load() {
			began := time.Now()
			page, _ := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON)
			_ = unix.Munmap(page)
			longest = max(longest, time.Since(began))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "ms-held-up")
}
