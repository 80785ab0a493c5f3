// Package stamp notes when each read passes each stage, in files that lab/stamps joins. It is an experiment: see journal/tail-latency.md.
package stamp

import (
	"fmt"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"hash/crc32"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The stages.
const (
	Done = iota + 1
	Admit
	Try
	Await
	Wanted
	Grant
	Query
	Reply
	Publish
	Answer
	Round
	Collected
	Threads
	Span
)

// Event is one stamp.
type Event struct {
	At, A, B    int64
	Key         uint32
	Kind, Class uint16
}

var (
	events []Event
	count  atomic.Int64
	// Variants take turns. Each is a string of switches.
	Variants = strings.Fields(os.Getenv("VARIANTS"))
	table    = crc32.MakeTable(crc32.Castagnoli)
)

// Turn is no multiple of any timer's period.
const Turn = 237e6

func init() {
	dir := os.Getenv("STAMPS")
	if dir == "" || len(os.Args) < 2 || os.Args[1] != "node" && os.Args[1] != "bench" {
		return
	}
	const size = 320 << 20
	f, err := os.Create(fmt.Sprintf("%s/%s-%d", dir, os.Args[1], os.Getpid()))
	if err != nil || f.Truncate(size) != nil {
		return
	}
	b, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return
	}
	for i := 0; i < size; i += 4096 {
		b[i] = 0
	}
	events = unsafe.Slice((*Event)(unsafe.Pointer(&b[0])), size/32)
	go followThreads()
}

// followThreads notes for each turn how long the process's threads ran, and waited for a processor.
func followThreads() {
	var ran, waited int64
	var store cpus.Set
	for cpu := range 32 {
		store = append(store, cpu)
	}
	store = store.ForStore()
	class := uint16(len(os.Args[1])-4) & 1
	if os.Args[2] == "rig" {
		class = 2
	}
	var collected time.Time
	percent, procs := 0, runtime.GOMAXPROCS(0)
	for {
		time.Sleep(time.Duration(Turn - Now()%Turn))
		var stats debug.GCStats
		debug.ReadGCStats(&stats)
		for _, end := range slices.Backward(stats.PauseEnd) {
			if end.After(collected) {
				collected = end
				Add(Collected, class, "", end.UnixNano(), 0)
			}
		}
		if On('N') && percent == 0 {
			percent = debug.SetGCPercent(-1)
		} else if !On('N') && percent != 0 {
			if class == 1 {
				percent = 300
			}
			debug.SetGCPercent(percent)
			percent = 0
		}
		if class == 2 {
			continue
		}
		if class == 0 && On('P') {
			runtime.GOMAXPROCS(4)
		} else {
			runtime.GOMAXPROCS(procs)
		}
		// The store keeps off the first third of 32 processors.
		var allowed unix.CPUSet
		for cpu := range 32 {
			if !On('a') || !slices.Contains(store, cpu) {
				allowed.Set(cpu)
			}
		}
		var r, w int64
		threads, _ := os.ReadDir("/proc/self/task")
		for _, t := range threads {
			var a, b int64
			text, _ := os.ReadFile("/proc/self/task/" + t.Name() + "/schedstat")
			_, _ = fmt.Sscan(string(text), &a, &b)
			r, w = r+a, w+b
			id, _ := strconv.Atoi(t.Name())
			if procs == 32 {
				_ = unix.SchedSetaffinity(id, &allowed)
			}
			var attr unix.SchedAttr
			if On("kK"[class]) {
				attr.Runtime = 100_000
			}
			_ = unix.SchedSetAttr(id, &attr, 0)
		}
		Add(Threads, class, "", r-ran, w-waited)
		ran, waited = r, w
	}
}

// Now is the machine's time.
func Now() int64 { return time.Now().UnixNano() }

// On reports whether a switch is on in this turn.
func On(letter byte) bool {
	return len(Variants) > 0 && strings.IndexByte(Variants[Now()/Turn%int64(len(Variants))], letter) >= 0
}

// Key stamps a stage of a key's read.
func Key(kind uint16, key string) { Add(kind, 0, key, 0, 0) }

// Since stamps a span of work.
func Since(class uint16, began int64) { Add(Span, class, "", Now()-began, 0) }

// Add stamps anything.
func Add(kind, class uint16, key string, a, b int64) {
	if i := count.Add(1) - 1; i < int64(len(events)) {
		events[i] = Event{Now(), a, b, crc32.Checksum(unsafe.Slice(unsafe.StringData(key), len(key)), table), kind, class}
	}
}
