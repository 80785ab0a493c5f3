// Package stall records when this process was held up, by a pause or for want of a processor.
package stall

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	interval = 10 * time.Millisecond
	// shortest is the least time between two samples that counts as a stall.
	shortest = 100 * time.Millisecond
)

// Stall is a time in which a goroutine that only sleeps did not get to run.
type Stall struct {
	From, To time.Duration
	// CPU is what the whole process used meanwhile.
	CPU time.Duration
}

// Stopped is the least time within the stall for which no thread of the process ran.
func (s Stall) Stopped() time.Duration { return max(0, s.To-s.From-s.CPU) }

// Recorder is safe for concurrent use.
type Recorder struct {
	now, cpu func() time.Duration

	mu         sync.Mutex
	at, usedAt time.Duration
	stalls     []Stall
}

// NewRecorder returns a recorder that dates stalls by the given clock. Call Run at once.
func NewRecorder(now func() time.Duration) *Recorder {
	return &Recorder{now: now, cpu: cpuTime, at: now(), usedAt: cpuTime()}
}

// Run records until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(interval)
		r.Stalls()
	}
}

// Stalls returns all so far, in order, including one from which Run has yet to wake. The caller must not change them.
func (r *Recorder) Stalls() []Stall {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	used := r.cpu()
	if now-r.at >= shortest {
		r.stalls = append(r.stalls, Stall{From: r.at, To: now, CPU: used - r.usedAt})
	}
	r.at, r.usedAt = now, used
	return slices.Clip(r.stalls)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
