//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// HoldsSave implements node.Rig.
func (r *rig) HoldsSave() bool { return r.world.saveHeld.Load() }

// A save's effect is smaller than the difference between two runs. So it runs for one slice of time in three, and waits in the
// other two, whose difference is the noise. The first moments of each slice, which the last one's work may reach, do not count.
const (
	slice, sliceGap = 200 * time.Millisecond, 30 * time.Millisecond
	sliceKinds      = 3
)

// sliced has the latencies of the hits in the slices of one kind.
type sliced struct {
	all  *hdrhistogram.Histogram
	p99s []int64
	cpu  time.Duration
}

// compareSaving runs a stage's load beside the whole node's next periodic save, for some time or to the save's end.
func (c *cluster) compareSaving(ctx context.Context, s stage, length time.Duration) (string, error) {
	if !c.SaveRows {
		return "", errors.New("the stage saving needs -save-rows")
	}
	saves := func() bool {
		unfinished, _ := filepath.Glob(filepath.Join(c.dir.savedRows(), "*.new")) // The pattern is sound.
		return len(unfinished) > 0
	}
	c.set(s)
	defer c.world.saveHeld.Store(false)
	if err := c.await(ctx, "a save", saves); err != nil {
		return "", err
	}
	var kinds [sliceKinds]sliced
	for i := range kinds {
		kinds[i].all = newTally().hits
	}
	for began := time.Now(); time.Since(began) < length && saves(); {
		for i := range kinds {
			c.world.saveHeld.Store(i > 0)
			if err := c.timeSlice(ctx, &kinds[i]); err != nil {
				return "", err
			}
		}
	}
	var text strings.Builder
	for i, name := range [sliceKinds]string{"While it saves", "Just after", "Just before"} {
		if k := &kinds[i]; len(k.p99s) > 0 {
			slices.Sort(k.p99s)
			fmt.Fprintf(&text, "%-14s %.2f cores; hits' p50 %d, p90 %d, p99 %d µs; the median of %d slices' p99 %d\n", name, k.cpu.Seconds()/slice.Seconds()/float64(len(k.p99s)),
				k.all.ValueAtQuantile(50), k.all.ValueAtQuantile(90), k.all.ValueAtQuantile(99), len(k.p99s), k.p99s[len(k.p99s)/2])
		}
	}
	return text.String(), nil
}

func (c *cluster) timeSlice(ctx context.Context, into *sliced) error {
	if err := c.sleep(ctx, sliceGap); err != nil {
		return err
	}
	before, cpuBefore := c.clients.take(), cpuTime(c.nodes[0].Process.Pid)
	if err := c.sleep(ctx, slice); err != nil {
		return err
	}
	into.cpu += cpuTime(c.nodes[0].Process.Pid) - cpuBefore
	t := c.clients.take()
	into.all.Merge(t.clearHits)
	into.p99s = append(into.p99s, t.clearHits.ValueAtQuantile(99))
	if before.wrong+t.wrong > 0 {
		return fmt.Errorf("an answer was wrong: %s", c.clients.firstWrong())
	}
	return nil
}
