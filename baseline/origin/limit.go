package origin

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// budget is one shard's origin limit, which all applications share at no cost. A real fleet would need a service for that.
type budget struct {
	// spentUntil is the Unix time, in nanoseconds, up to which the rate has been spent.
	spentUntil *atomic.Int64
	// each is the time that a key spends, and burst the most that can be saved up.
	each, burst int64
}

// shareBudgets maps a file with a counter for each shard, for the life of the process.
func shareBudgets(path string, shards, limit int) (budgets []budget, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const cacheLine = 64
	if err := file.Truncate(int64(shards * cacheLine)); err != nil {
		return nil, err
	}
	counters, err := syscall.Mmap(int(file.Fd()), 0, shards*cacheLine, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	// A full burst and a second's rate leave 2% for reads that are admitted in one second and arrive in the next.
	each := int64(float64(time.Second) / (0.94 * float64(limit)))
	for shard := range shards {
		budgets = append(budgets, budget{(*atomic.Int64)(unsafe.Pointer(&counters[shard*cacheLine])), each, each * int64(max(1, limit/25))})
	}
	return budgets, nil
}

// allow spends one key, if there is room for it.
func (b budget) allow(now time.Time) bool {
	for {
		spent := b.spentUntil.Load()
		next := max(spent, now.UnixNano()-b.burst) + b.each
		if next > now.UnixNano() {
			return false
		}
		if b.spentUntil.CompareAndSwap(spent, next) {
			return true
		}
	}
}
