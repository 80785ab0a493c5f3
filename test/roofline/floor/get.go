//go:build linux && (amd64 || arm64)

package main

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"
)

// timeGets prints the nanoseconds that it takes to find a row on huge pages, copy it and read the clock,
// while another thread rewrites rows.
func timeGets() {
	t := newTable(allocate(tableSize(*keys), syscall.MADV_HUGEPAGE), *keys)
	for _, key := range rand.Perm(*keys) {
		t.insert(uint64(key))
	}
	read, written := draws(1<<22, *keys, 0.9), draws(1<<20, *keys, 0.7)
	began := time.Now()
	go func() {
		row := make([]byte, rowBytes)
		for tick, sent := newTicker(*feedTick), 0; ; tick.sleep() {
			for due := int(time.Since(began).Seconds() * *changes); sent < due; sent++ {
				stamp(row, written[sent%len(written)])
				t.put(row)
			}
		}
	}()
	mine, count, before := make([]byte, rowBytes), 0, clock(threadCPU)
	for ; time.Since(began) < *duration; count++ {
		key := read[count%len(read)] + uint64(mine[16]) // the zero byte makes each wait for the last
		t.get(key, mine)
		check(mine, key)
	}
	fmt.Println(float64(clock(threadCPU)-before) / float64(count))
}
