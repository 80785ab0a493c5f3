//go:build linux && (amd64 || arm64)

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// machine is what each step of a read costs here, in nanoseconds of one core.
type machine struct {
	Cycle, Memory, CopyKB, SealKB float64
	Clock, BootClock, Handoff     float64
	// One row of 3 million, found and copied: alone, alone on 4 KB pages, or among 16. And one row rewritten.
	Row, RowSmallPages, RowBatched, Change float64
	// One TCP message, sent and received, and each KB more in it.
	Message, MessageKB, UnixMessage float64
	// A thread's sleep and waking on a timer, at 1 ms. A message's cost at that pace, when the caches are cold.
	Sleep, PacedMessage float64
	// A request and its answer between two threads that sleep in between: both cores' time, and the wait.
	Exchange, RoundTrip float64
}

// sink keeps the compiler from dropping what is timed.
var sink uint64

// cost is the median of five timings of this thread, for each of count steps.
func cost(count int, steps func(count int)) float64 {
	var runs []float64
	for range 5 {
		began := clock(threadCPU)
		steps(count)
		runs = append(runs, float64(clock(threadCPU)-began)/float64(count))
	}
	return median(runs)
}

func each(step func()) func(int) {
	return func(count int) {
		for range count {
			step()
		}
	}
}

func median(values []float64) float64 { slices.Sort(values); return values[len(values)/2] }

func measure() (m machine) {
	m.Cycle = cost(1e8, func(count int) {
		x := uint64(count)
		for range count {
			x *= x // three cycles, and each needs the last
		}
		sink = x
	}) / 3
	m.Clock = cost(1e6, func(count int) {
		for began := time.Now(); count > 0; count-- {
			sink += uint64(time.Since(began))
		}
	})
	m.BootClock = cost(2e5, each(func() { clock(bootTime) }))
	seal, nonce, text := must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 16))))), make([]byte, 12), make([]byte, 8<<10, 9<<10)
	m.SealKB = cost(1e4, each(func() { seal.Seal(text[:0], nonce, text, nil) })) / 8
	m.Handoff = handoff()
	m.measureMemory()
	m.measureSockets()
	runtime.KeepAlive(sink)
	return m
}

// handoff is a goroutine's blocking and resuming, with no thread woken.
func handoff() float64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	there, back, took := make(chan bool), make(chan bool), make(chan float64)
	go func() {
		for range there {
			back <- true
		}
	}()
	go func() {
		began := time.Now()
		for range 500_000 {
			there <- true
			<-back
		}
		close(there)
		took <- float64(time.Since(began)) / 1e6
	}()
	return <-took
}

func (m *machine) measureMemory() {
	const keys, batch = 3_000_000, 16
	drawn, mine := draws(5<<20, keys, 0.9), make([]byte, rowBytes)
	over := func(size int, step func(keys []uint64)) float64 {
		rest := drawn
		return cost(1<<20/size, each(func() { step(rest[:size]); rest = rest[size:] })) / float64(size)
	}
	var t *table
	alone := func(keys []uint64) { t.get(keys[0]+uint64(mine[16]), mine) } // the zero byte makes each wait for the last
	for _, advice := range []int{syscall.MADV_NOHUGEPAGE, syscall.MADV_HUGEPAGE} {
		t = newTable(allocate(tableSize(keys), advice), keys)
		for _, key := range rand.Perm(keys) {
			t.insert(uint64(key))
		}
		m.RowSmallPages, m.Row = m.Row, over(1, alone)
	}
	m.RowBatched = over(batch, func(keys []uint64) {
		t.touch(keys)
		for _, key := range keys {
			t.get(key, mine)
		}
	})
	drawn = draws(5<<20, keys, 0.7)
	m.Change = over(batch, func(keys []uint64) {
		t.touch(keys)
		for _, key := range keys {
			stamp(mine, key)
			t.put(mine)
		}
	})
	half := len(t.rows) / 2
	m.CopyKB = cost(1, each(func() { copy(t.rows[:half], t.rows[half:]) })) / float64(half>>10)
	link := func(row int) *int { return (*int)(unsafe.Pointer(&t.rows[row*rowBytes])) }
	order, at := rand.Perm(keys), 0
	for i, row := range order {
		*link(row) = order[(i+1)%keys]
	}
	m.Memory = cost(500_000, each(func() { at = *link(at) }))
}

func (m *machine) measureSockets() {
	listener, port := listen()
	near := dial(port)
	far, buffer := accept(listener), make([]byte, 33<<10)
	message := func(from, to, size int) func() {
		return func() { send(from, buffer[:size]); readFull(to, buffer[:size]) }
	}
	exchange := func(near, far, size int) func() {
		ask, answer := message(near, far, 64), message(far, near, size)
		return func() { ask(); answer() }
	}
	m.Message = cost(20_000, each(exchange(near, far, 64))) / 2
	m.MessageKB = (cost(20_000, each(exchange(near, far, 64+32<<10))) - 2*m.Message) / 32
	pair := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
	m.UnixMessage = cost(20_000, each(exchange(pair[0], pair[1], 64))) / 2

	paced := func(step func()) float64 {
		tick := newTicker(time.Millisecond)
		return cost(400, each(func() { tick.sleep(); step() }))
	}
	m.Sleep = paced(func() {})
	m.PacedMessage = (paced(exchange(near, far, 64)) - m.Sleep) / 2

	var served atomic.Int64
	go func() {
		runtime.LockOSThread()
		for request := make([]byte, 64); readFull(far, request); served.Store(int64(clock(threadCPU))) {
			send(far, request)
		}
	}()
	ask := func() { send(near, buffer[:64]); readFull(near, buffer[:64]) }
	ask()
	time.Sleep(10 * time.Millisecond)
	var waits []float64
	before := served.Load()
	m.Exchange = paced(func() {
		began := time.Now()
		ask()
		waits = append(waits, float64(time.Since(began)))
	}) - m.Sleep
	m.Exchange += float64(served.Load()-before) / float64(len(waits))
	m.RoundTrip = median(waits)
	must(0, syscall.Shutdown(near, syscall.SHUT_RDWR))
}
