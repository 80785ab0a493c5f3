//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what some processes have spent.
type usage struct {
	cpu time.Duration
	// sleeps counts the times that a thread waited for something.
	sleeps uint64
}

func usageOf(pids []int) (u usage) {
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid) // One that has ended has no figures.
		for _, thread := range threads {
			stat, _ := thread.Schedstat()
			status, _ := thread.NewStatus()
			u.cpu, u.sleeps = u.cpu+time.Duration(stat.RunningNanoseconds), u.sleeps+status.VoluntaryCtxtSwitches
		}
	}
	return u
}

// spent returns what each group of processes spends in a second, over the length of a turn.
func spent(groups ...[]int) (rates []usage) {
	for _, pids := range groups {
		rates = append(rates, usageOf(pids))
	}
	began := time.Now()
	time.Sleep(*duration)
	seconds := time.Since(began).Seconds()
	for i, pids := range groups {
		after := usageOf(pids)
		rates[i] = usage{time.Duration(float64(after.cpu-rates[i].cpu) / seconds), uint64(float64(after.sleeps-rates[i].sleeps) / seconds)}
	}
	return rates
}

func (u usage) cores() float64 { return u.cpu.Seconds() }

// hugeSharedKB is how much shared memory a process has on huge pages.
func hugeSharedKB(pid int) (kb int, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	if _, rest, found := strings.Cut(string(text), "ShmemPmdMapped:"); found {
		_, err = fmt.Sscan(rest, &kb)
	}
	return kb, err
}

func floorCommand(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, *floor, args...)
	cmd.Stderr = os.Stderr
	return cmd
}

// floorOutcome is in cores and milliseconds.
type floorOutcome struct{ Tier, Apps, P50, P99 float64 }

// runFloor runs the floor of full copies, with the cluster's shape and so many applications.
func runFloor(ctx context.Context, apps int) (o floorOutcome, err error) {
	layout := "copies"
	if *local {
		layout = "mapped"
	}
	text, err := floorCommand(ctx, "tier", "-layout="+layout, fmt.Sprint("-nodes=", *nodes), fmt.Sprint("-apps=", apps), fmt.Sprint("-rate=", *rate),
		fmt.Sprint("-changes=", *commits), fmt.Sprint("-keys=", *keys), fmt.Sprint("-duration=", *duration)).Output()
	if err == nil {
		err = json.Unmarshal(text, &o)
	}
	return o, err
}
