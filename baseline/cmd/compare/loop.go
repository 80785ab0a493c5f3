package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

const (
	loopCallers = 1000
	loopLength  = 3 * time.Second
)

// loopCost is what it takes for 1,000 goroutines to read hits as fast as they can.
type loopCost struct {
	// LoopMicros is this process's CPU time for each read.
	LoopMicros    float64 `json:"loop_client_us,omitempty"`
	LoopPerSecond float64 `json:"loop_reads_per_s,omitempty"`
}

// loopTarget is what the goroutines read from.
type loopTarget interface {
	get(caller int, key string) ([]byte, error)
	// release ends the gets that would otherwise wait for callers who have left.
	release()
}

func timeLoop(ctx context.Context, target loopTarget, rows int, length time.Duration) (loopCost, error) {
	var stop atomic.Bool
	var reads atomic.Int64
	start, before := time.Now(), cpuTime()
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-running.Done():
		case <-time.After(length):
		}
		stop.Store(true)
		target.release()
		return ctx.Err()
	})
	for caller := range loopCallers {
		group.Go(func() error {
			for count := int64(1); ; count++ {
				id := trips.ID(rand.IntN(rows))
				text, err := target.get(caller, id.CacheKey())
				if err != nil || stop.Load() {
					reads.Add(count)
					return err
				}
				if row, err := trips.Parse(text); err != nil || row.ID != id {
					return fmt.Errorf("a read of %s returned %.60q", id.CacheKey(), text)
				}
			}
		})
	}
	err := group.Wait()
	count := float64(reads.Load())
	return loopCost{float64((cpuTime() - before).Microseconds()) / count, count / time.Since(start).Seconds()}, err
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type cacheTarget struct{ traffic.Reader }

func (c cacheTarget) get(_ int, key string) ([]byte, error) { return c.Get(context.Background(), key) }

func (cacheTarget) release() {}

// floorBatch is about how many answers a client gets from one of four servers at a time.
const floorBatch = 125

// floor does what any client must do for a blocking get, and has no server. Callers park, and the
// last of each batch to arrive makes a row for each and wakes it.
type floor [loopCallers / floorBatch]struct {
	arrived atomic.Int64
	keys    [floorBatch]string
	rows    [floorBatch]chan []byte
}

var floorRowEnd = `,"status":"riding","body":"` + strings.Repeat("x", 350) + `","rev":1}`

func newFloor() *floor {
	f := new(floor)
	for caller := range loopCallers {
		f[caller/floorBatch].rows[caller%floorBatch] = make(chan []byte, 2) // for a row and a release
	}
	return f
}

func (f *floor) get(caller int, key string) ([]byte, error) {
	batch, place := &f[caller/floorBatch], caller%floorBatch
	batch.keys[place] = key
	if batch.arrived.Add(1)%floorBatch == 0 {
		for i, row := range &batch.rows {
			text := append(make([]byte, 0, 400), `{"id":`...)
			row <- append(append(text, strings.TrimPrefix(batch.keys[i], "trips:")...), floorRowEnd...)
		}
	}
	return <-batch.rows[place], nil
}

func (f *floor) release() {
	for caller := range loopCallers {
		f[caller/floorBatch].rows[caller%floorBatch] <- nil
	}
}
