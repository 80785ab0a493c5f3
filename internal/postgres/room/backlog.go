package room

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A fill's room ends with its query. Its row then waits in queues, for a proof and for late readers, and at last for
// the collector, with the copies that were made of it. A node that is short of CPU reads rows faster than they leave.
const (
	// largeBytes is the size up to which the origin limit bounds that well enough.
	largeBytes   = 64 << 10
	backlogBytes = 24 << 20
)

var (
	// backlog is the size of the large rows that have been filled, and not yet collected.
	backlog    atomic.Int64
	collecting atomic.Bool
)

// Follow counts a filled row until its memory is free again, whoever holds it meanwhile.
func Follow(row []byte) {
	if len(row) <= largeBytes {
		return
	}
	runtime.AddCleanup(&row[0], func(bytes int64) { backlog.Add(-bytes) }, int64(len(row)))
	if backlog.Add(int64(len(row))) >= backlogBytes/2 {
		collect()
	}
}

// MayFill reports whether a row of so many bytes may be read now.
func MayFill(bytes int) bool {
	if bytes <= largeBytes || backlog.Load() < backlogBytes {
		return true
	}
	collect()
	return false
}

// collect starts a collection, which a node that reads no large rows might otherwise put off for minutes.
func collect() {
	if collecting.Swap(true) {
		return
	}
	go func() {
		defer collecting.Store(false)
		began := time.Now()
		runtime.GC()
		time.Sleep(time.Since(began)) // The rows may still be in use.
	}()
}
