//go:build linux

// Command proofgap times how long a busy and distant shard goes without a proof, across a failover and after all nodes restart.
//
// The shard's three members share one processor with the logins and commits of many writers. The figure is the greatest age
// that a node's horizon reaches, which after a restart is the time from that node's start to its first proof.
// The programs that are given take turns, each time in a new sandbox:
//
//	go run ./internal/lab/proofgap -runs 5 bin/freshet-before bin/freshet
//
// See journal/first-probe.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
)

// settling is the time that the nodes get before and after each fault.
const settling = 4 * time.Second

type options struct {
	runs, writers int
	// The members have so many processors, from firstCPU on.
	cpus, firstCPU int
	roundTrip      time.Duration
	dir            string
}

func main() {
	var o options
	flag.IntVar(&o.runs, "runs", 3, "runs of each program")
	flag.IntVar(&o.writers, "writers", 120, "connections that each write five rows a second")
	flag.IntVar(&o.cpus, "cpus", 1, "processors that the members share")
	flag.IntVar(&o.firstCPU, "first-cpu", 0, "the first of them")
	flag.DurationVar(&o.roundTrip, "round-trip", 15*time.Millisecond, "added between nodes and members")
	flag.StringVar(&o.dir, "dir", "", "keeps each run's logs")
	flag.Parse()
	if err := o.compare(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func (o options) compare(programs []string) (err error) {
	if len(programs) == 0 {
		return errors.New("name at least one freshet program")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if o.dir == "" {
		if o.dir, err = os.MkdirTemp("", "proofgap"); err != nil {
			return err
		}
		defer os.RemoveAll(o.dir)
	}
	for run := range o.runs {
		for _, program := range programs {
			name := filepath.Base(program)
			t, err := o.measure(ctx, program, filepath.Join(o.dir, fmt.Sprint(name, "-", run)))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			fmt.Printf("%s: failover %.2f s, first write %.2f s after the promotion, restart %.2f s\n",
				name, t.failover.Seconds(), t.admission.Seconds(), t.restart.Seconds())
		}
	}
	return nil
}

// timings are those of one run.
type timings struct{ failover, admission, restart time.Duration }

func (o options) measure(ctx context.Context, program, dir string) (t timings, err error) {
	if program, err = filepath.Abs(program); err != nil {
		return t, err
	}
	box, err := sandbox.Up(ctx, sandbox.Options{Dir: dir, Shards: 1, Nodes: 2, Binary: program, StoreRoundTrip: o.roundTrip})
	if err != nil {
		return t, err
	}
	defer box.Close()
	var addresses []string
	for _, node := range box.Info().Nodes {
		addresses = append(addresses, node.Addr)
	}
	client, err := freshet.Connect(ctx, freshet.Options{Addrs: addresses})
	if err != nil {
		return t, err
	}
	defer client.Close()
	if err := o.confine(box.Info().Shards[0].Members); err != nil {
		return t, err
	}

	var load sync.WaitGroup
	defer load.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var oldest, firstCommit gauge
	load.Go(func() { read(ctx, client, o.writers) })
	for _, node := range box.Info().Nodes {
		load.Go(func() { watchHorizon(ctx, node.HTTP, &oldest) })
	}
	for id := range o.writers {
		load.Go(func() { write(ctx, box, id, &firstCommit) })
	}
	pause(ctx, settling)

	oldest.reset()
	second := workload.Seconds(1)
	if err := box.Fault(ctx, workload.Fault{Do: workload.PrimaryCrash, PromoteAfter: &second}); err != nil {
		return t, err
	}
	firstCommit.reset()
	pause(ctx, settling)
	t.failover, t.admission = oldest.reset().most, firstCommit.reset().first

	if err := box.Fault(ctx, workload.Fault{Do: workload.AllNodesRestart}); err != nil {
		return t, err
	}
	pause(ctx, settling)
	t.restart = oldest.reset().most
	return t, ctx.Err()
}

// confine moves the members' processes, and so those that they start later, to their processors.
func (o options) confine(members []sandbox.MemberInfo) error {
	var mask unix.CPUSet
	for i := range o.cpus {
		mask.Set(o.firstCPU + i)
	}
	for _, member := range members {
		if err := unix.SchedSetaffinity(member.PID, &mask); err != nil {
			return fmt.Errorf("confine member %s: %w", member.Name, err)
		}
		children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", member.PID))
		if err != nil {
			return err
		}
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			_ = unix.SchedSetaffinity(pid, &mask) // It may have ended.
		}
	}
	return nil
}
