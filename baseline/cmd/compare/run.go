package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/workload"
	"github.com/freshet/freshet/internal/model/placement"
)

// settings are the same for every system.
type settings struct {
	binary, pin      string
	scale            float64
	warmup, duration float64
	cacheMB          float64
	apps, nodes      int
	procs, nodeProcs int
	copies           placement.Copies
	preload          bool
	tick             time.Duration
}

func (s *settings) flags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.StringVar(&s.binary, "freshet", "bin/freshet", "the freshet `program`")
	flags.Float64Var(&s.scale, "scale", 1, "multiplier of each shard's rows, rates and limits")
	flags.Float64Var(&s.warmup, "warmup", 0, "`seconds` of warm-up (default: the file's)")
	flags.Float64Var(&s.duration, "duration", 0, "`seconds` to measure, in workloads without faults (default: the file's)")
	flags.Float64Var(&s.cacheMB, "cache-mb", 0, "replaces the file's cache_mb, for every system")
	flags.Var(&s.copies, "copies", "Freshet nodes that hold each key: auto, all or a number (default: as many as the memory allows)")
	flags.IntVar(&s.apps, "apps", 1, "applications, each a process of its own unless there are faults, --pin or --preload")
	flags.IntVar(&s.nodes, "nodes", 0, "cache servers (default: the file's min_nodes)")
	flags.IntVar(&s.procs, "procs", 4, "GOMAXPROCS of each process with a generator and a client; 0 leaves Go's default")
	flags.DurationVar(&s.tick, "tick", bench.DefaultTick, "how often the generator sends the calls that are due")
	flags.IntVar(&s.nodeProcs, "node-procs", 0, "GOMAXPROCS of each Freshet node; 0 leaves Go's default, while each baseline process has one thread")
	flags.StringVar(&s.pin, "pin", "", "confine the cache servers to these `processors`, such as 0-3")
	flags.BoolVar(&s.preload, "preload", false, "before warm-up, cache as many rows as are active (those very rows, if none is cold), and time 1,000 goroutines that read them")
	return flags
}

// outcome is the file that a run leaves: the bench's own JSON, with a few more keys.
type outcome struct {
	System string `json:"system"`
	loopCost
	report.Result
}

func runCommand() *cobra.Command {
	var s settings
	var profile string
	cmd := &cobra.Command{
		Use: "run SYSTEM WORKLOAD JSON", Short: "Run one system once, and save the result", Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			local := bench.Local{Driving: bench.Driving{Progress: cmd.ErrOrStderr()}}
			o, err := s.run(cmd.Context(), local, args[0], args[1], profile)
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), &o.Result)
			text, err := json.Marshal(o)
			if err != nil {
				return err
			}
			return os.WriteFile(args[2], text, 0o644)
		},
	}
	cmd.Flags().AddFlagSet(s.flags())
	cmd.Flags().StringVar(&profile, "cpu-profile", "", "write a CPU profile of the first application to this `file`")
	return cmd
}

func hasFaults(w *workload.Workload) bool { return len(w.Timetable(w.MinShards, w.MinNodes)) > 0 }

// adjust returns the text of a workload file with the chosen times and memory.
func (s settings) adjust(path string, w *workload.Workload) (string, error) {
	text, err := os.ReadFile(path)
	set := func(key string, value float64) {
		if value > 0 && err == nil {
			text, err = workload.Set(text, key, value)
		}
	}
	set("cache_mb", s.cacheMB)
	set("warmup_s", s.warmup)
	if !hasFaults(w) {
		set("duration_s", s.duration)
	}
	return string(text), err
}

func (s settings) run(ctx context.Context, l bench.Local, name, path, profile string) (*outcome, error) {
	sys, err := parseSystem(name)
	if err != nil {
		return nil, err
	}
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	if l.Workload, err = s.adjust(path, w); err != nil {
		return nil, err
	}
	if l.Dir, err = os.MkdirTemp("", "freshet-compare-"); err != nil {
		return nil, err
	}
	if l.Binary, err = withNodeProcs(s.binary, s.nodeProcs, l.Dir); err != nil {
		return nil, err
	}
	l.Scale, l.Shards, l.Nodes = s.scale, w.MinShards, cmp.Or(s.nodes, w.MinNodes)
	l.Apps, l.LocalReads = s.apps, sys.local && sys.server == ""
	l.Tick, l.Copies = s.tick, s.copies
	l.Null, l.Blocking, l.Linger, l.Procs = sys.null, sys.blocking, sys.linger, s.procs
	l.Connect = sys.connector()
	if sys.server != "" {
		l.Peer = func(ctx context.Context, store *rig.Rig, w *workload.Workload) (bench.Peer, error) {
			return deployment.Start(ctx, sys.baseline(), l.Nodes, l.Dir, store, w)
		}
	}
	o := &outcome{System: name}
	if s.apps > 1 && !hasFaults(w) && !s.preload && s.pin == "" {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		l.Application = []string{self, "application", name, profile}
	} else {
		l.Ready = s.prepare(l, w, o)
	}
	if profile != "" && l.Application == nil {
		file, err := os.Create(profile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		l.Profile = file
	}
	result, err := l.Run(ctx)
	if result == nil {
		return nil, fmt.Errorf("%w (the logs are in %s)", cmp.Or(err, ctx.Err()), l.Dir)
	}
	o.Result = *result
	return o, cmp.Or(err, os.RemoveAll(l.Dir))
}

// prepare returns the step that pins the servers and preloads the rows, if that is asked for.
func (s settings) prepare(l bench.Local, w *workload.Workload, o *outcome) func(context.Context, *rig.Rig, bench.Peer, traffic.Target) error {
	return func(ctx context.Context, store *rig.Rig, peer bench.Peer, cache traffic.Target) (err error) {
		if err := pin(ctx, s.pin, store, peer); err != nil || !s.preload {
			return err
		}
		rows := l.Shards * w.Scaled(s.scale).Data.Active
		var target loopTarget = cacheTarget{cache}
		if l.Null {
			target = newFloor()
		} else if err := preload(ctx, store, cache, rows); err != nil {
			return err
		}
		defer l.Tune()()
		o.loopCost, err = timeLoop(ctx, target, rows, loopLength)
		return err
	}
}
