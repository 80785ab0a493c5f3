package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"

	"github.com/freshet/freshet/internal/lab/workload"
)

// floorCost is what the program floor prints: reads a second, cores, and milliseconds.
type floorCost struct{ Reads, Tier, Apps, P50, P99 float64 }

// printFloors runs the least program for a workload's shape, in each layout.
func (s settings) printFloors(ctx context.Context, out io.Writer, program string, w *workload.Workload) error {
	w = w.Scaled(s.scale)
	shards := float64(w.MinShards)
	run := func(layout string) (cost floorCost, err error) {
		text, err := exec.CommandContext(ctx, program, "-layout", layout, "-app-tick", s.tick.String(),
			"-nodes", fmt.Sprint(cmp.Or(s.nodes, w.MinNodes)), "-apps", fmt.Sprint(s.apps), "-keys", fmt.Sprint(w.Data.Active*w.MinShards),
			"-rate", fmt.Sprint(w.Reads.Rate*shards/float64(s.apps)), "-changes", fmt.Sprint(w.Writes.Rate*shards)).Output()
		if err != nil {
			return cost, fmt.Errorf("run the floor: %w", err)
		}
		return cost, json.Unmarshal(text, &cost)
	}
	generator, err := run("null")
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "\n| Floor of %s, one run | p50, ms | p99, ms | Servers, cores | Reading, cores | k reads/s per core of those | Generator included |\n", w.Name)
	fmt.Fprintln(out, "| --- | --- | --- | --- | --- | --- | --- |")
	for _, layout := range []struct{ name, title string }{{"copies", "Full copies, over sockets"}, {"mapped", "Local reads"}} {
		c, err := run(layout.name)
		if err != nil {
			return err
		}
		reading := c.Apps - generator.Apps
		fmt.Fprintf(out, "| %s | %.2f | %.2f | %.2f | %.2f | %.1f | %.1f |\n",
			layout.title, c.P50, c.P99, c.Tier, reading, c.Reads/(c.Tier+reading)/1000, c.Reads/(c.Tier+c.Apps)/1000)
	}
	return nil
}
