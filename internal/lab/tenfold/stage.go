//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// idleCommits is how often an idle shard commits in a second.
const idleCommits = 10

// stage is a load, in the units of Options.
type stage struct {
	name                   string
	changes, misses, reads float64
	// pause is for how long the whole node is stopped at the beginning.
	pause time.Duration
	// restarts says that the whole node restarts first, and crowds that more clients connect during the measurement.
	restarts, crowds bool
	// saves says that its hits are first timed with and without a periodic save.
	saves bool
}

// pacing shapes the stages.
type pacing struct {
	settle, measure, pause, saving time.Duration
	surge                          float64
}

func (p pacing) stages(o Options, names []string) (stages []stage, _ error) {
	known := map[string]stage{
		"idle":    {changes: float64(idleCommits * o.Shards)},
		"changes": {changes: o.Changes},
		"misses":  {changes: o.Changes, misses: o.Misses},
		"reads":   {changes: o.Changes, misses: o.Misses, reads: o.Reads},
		"crowd":   {changes: o.Changes, misses: o.Misses, reads: o.Reads, crowds: true},
		"restart": {changes: o.Changes, misses: o.Misses, reads: o.Reads, restarts: true},
		"saving":  {changes: o.Changes, misses: o.Misses, reads: o.Reads, saves: true},
		"surge":   {changes: o.Changes * p.surge},
		"pause":   {changes: o.Changes, pause: p.pause},
	}
	for _, name := range names {
		s, ok := known[name]
		if !ok {
			return nil, fmt.Errorf("there is no stage %q; choose from idle, changes, misses, reads, crowd, restart, saving, surge and pause", name)
		}
		s.name = name
		stages = append(stages, s)
	}
	return stages, nil
}

// result is what a stage's measurement found. Its drops and wrong answers are also those of the time in which it settled.
type result struct {
	tally
	seconds float64
	// cores are the whole node's, and hollowCores the other nodes'.
	cores, hollowCores float64
	oldest             time.Duration
	counts             [counterCount]int64
	residentBytes      int64
}

func (r *result) rate(c counter) float64 { return float64(r.counts[c]) / r.seconds }

func (c *cluster) set(s stage) {
	c.writers.rates.Store(&rates{commits: s.changes / float64(c.Shards), coldReads: s.misses})
	c.clients.setRate(s.reads)
}

func (c *cluster) run(ctx context.Context, s stage, p pacing) (r result, err error) {
	dropsBefore := c.world.counters[drops].Load()
	c.set(s)
	if s.pause > 0 {
		whole := c.nodes[0].Process
		if err := errors.Join(whole.Signal(syscall.SIGSTOP), c.sleep(ctx, s.pause), whole.Signal(syscall.SIGCONT)); err != nil {
			return r, err
		}
	}
	if err := errors.Join(c.sleep(ctx, p.settle), c.turn(ctx)); err != nil {
		return r, err
	}
	wrongBefore := c.clients.take().wrong
	c.world.oldest.Store(0)
	began, before := time.Now(), c.read()
	if s.crowds {
		if err := c.crowd(ctx); err != nil {
			return r, err
		}
	}
	if err := c.sleep(ctx, p.measure-time.Since(began)); err != nil {
		return r, err
	}
	after := c.read()
	r = result{tally: c.clients.take(), seconds: time.Since(began).Seconds(), oldest: time.Duration(c.world.oldest.Load()), residentBytes: after.residentBytes}
	r.cores, r.hollowCores = (after.whole-before.whole).Seconds()/r.seconds, (after.hollow-before.hollow).Seconds()/r.seconds
	for i := range r.counts {
		r.counts[i] = after.counts[i] - before.counts[i]
	}
	err = c.turn(ctx)
	r.wrong += wrongBefore
	r.counts[drops] = c.world.counters[drops].Load() - dropsBefore
	r.counts[collections] = c.world.counters[collections].Load() - before.counts[collections]
	r.counts[heapBytes] = c.world.counters[heapBytes].Load()
	return r, err
}

// turn has the whole node begin or end a measurement.
func (c *cluster) turn(ctx context.Context) error {
	measurement := c.world.measurement.Add(1)
	return c.await(ctx, "the whole node's counts", func() bool { return c.world.noted.Load() == measurement })
}

// reading is the nodes' use of the machine so far.
type reading struct {
	whole, hollow time.Duration
	residentBytes int64
	counts        [counterCount]int64
}

func (c *cluster) read() (r reading) {
	for i := range r.counts {
		r.counts[i] = c.world.counters[i].Load()
	}
	r.whole = cpuTime(c.nodes[0].Process.Pid)
	for _, node := range c.nodes[1:] {
		r.hollow += cpuTime(node.Process.Pid)
	}
	// A node that has ended counts as zero, and sleep reports it.
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", c.nodes[0].Process.Pid))
	var mapped, resident int64
	_, _ = fmt.Sscan(string(text), &mapped, &resident)
	r.residentBytes = resident * int64(os.Getpagesize())
	return r
}

func cpuTime(pid int) time.Duration {
	const schedulerClock = 2 // as in clock_getcpuclockid
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &t)
	return time.Duration(t.Nano())
}
