//go:build linux

package main

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// world is the memory that all processes of a run share.
type world struct {
	// The driver moves these on.
	head, coldReads atomic.Int64
	// measurement is odd while a stage is being measured.
	measurement atomic.Int64
	// deaf has the whole node overlook the commits in its feeds, to show that the clients' check can fail.
	deaf atomic.Bool
	// saveHeld keeps its periodic save waiting.
	saveHeld atomic.Bool

	// held has the whole node's slots, once placed is set. The node that sets placing writes them.
	held            keyspace.SlotSet
	placing, placed atomic.Bool

	// The whole node writes the rest. noted is the last measurement that it has acted on.
	noted atomic.Int64
	// horizon is its oldest, as a clock.Instant, and oldest the greatest age of that since the driver last cleared it.
	horizon, oldest atomic.Int64
	counters        [counterCount]atomic.Int64
}

// counter names something that the whole node counts.
type counter int

const (
	// changesTaken came in feeds, and keysTaken are those of them that had lost their rows.
	changesTaken counter = iota
	keysTaken
	resultsTaken
	// fillsUsed are the results that its own reads had asked for, and fillsMade those of its keepers.
	fillsUsed
	fillsMade
	// spun is the nanoseconds that it has spent in place of talking to PostgreSQL.
	spun
	// These are brought up to date with each measurement.
	drops
	collections
	heapBytes
	counterCount
)

// openWorld maps a file, which it makes if need be. The mapping lasts as long as the process.
func openWorld(path string) (*world, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = unsafe.Sizeof(world{})
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*world)(unsafe.Pointer(&memory[0])), nil
}

func (w *world) latest() commit { return commit(w.head.Load()) }

func (w *world) holds(key []byte) bool { return w.held.Has(keyspace.SlotOf(key)) }
