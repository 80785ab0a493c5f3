package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/freshet/freshet/internal/lab/workload"
)

func roundsCommand() *cobra.Command {
	var names []string
	var rounds int
	var out, floor string
	var s settings
	shared := s.flags()
	cmd := &cobra.Command{
		Use:   "compare WORKLOAD...",
		Short: "Run the systems in turn on each workload, and print the medians",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			runs, err := plan(paths, names, rounds, out)
			if err != nil {
				return err
			}
			if err := os.MkdirAll(out, 0o755); err != nil {
				return err
			}
			var flags, files []string
			shared.VisitAll(func(f *pflag.Flag) {
				if f.Changed {
					flags = append(flags, "--"+f.Name+"="+f.Value.String())
				}
			})
			for i, r := range runs {
				cmd.PrintErrf("\nrun %d of %d: %s\n", i+1, len(runs), r.system)
				if err := r.start(cmd, flags); cmd.Context().Err() != nil {
					return cmd.Context().Err()
				} else if err != nil {
					cmd.PrintErrln("this run is left out:", err)
					continue
				}
				files = append(files, r.file)
			}
			if err := printTables(cmd.OutOrStdout(), files); err != nil {
				return err
			}
			for _, path := range paths {
				w, err := workload.Load(path)
				if err == nil && floor != "" && !hasFaults(w) {
					err = s.printFloors(cmd.Context(), cmd.OutOrStdout(), floor, w)
				}
				if err != nil {
					return err
				}
			}
			if len(files) == len(runs) {
				return nil
			}
			return fmt.Errorf("%d of the %d runs gave no result", len(runs)-len(files), len(runs))
		},
	}
	cmd.Flags().AddFlagSet(shared)
	cmd.Flags().StringSliceVar(&names, "systems", []string{null, "null-blocking", "freshet", "memcached", "valkey", "valkey-replicas", "rueidis", "rueidis-cache"}, systemsHelp)
	cmd.Flags().StringVar(&floor, "floor", "bin/floor", "the `program` that shows the least that each shape can cost; empty for none")
	cmd.Flags().IntVar(&rounds, "rounds", 3, "runs of each system on each workload")
	cmd.Flags().StringVar(&out, "out", "bin/results", "`directory` for each run's JSON, which has a series for every second")
	return cmd
}

type plannedRun struct{ system, workload, file string }

// plan lists the runs, and checks the arguments before the first begins.
func plan(paths, names []string, rounds int, out string) (runs []plannedRun, err error) {
	for _, path := range paths {
		w, err := workload.Load(path)
		if err != nil {
			return nil, err
		}
		for round := range rounds {
			for _, name := range names {
				if _, err := parseSystem(name); err != nil {
					return nil, err
				}
				if !isNull(name) || !hasFaults(w) {
					file := fmt.Sprintf("%s.%s.%d.json", filepath.Base(w.Name), name, round+1)
					runs = append(runs, plannedRun{name, path, filepath.Join(out, file)})
				}
			}
		}
	}
	return runs, nil
}

// start gives the run a process of its own, so that it inherits no other run's heap or threads.
func (r plannedRun) start(cmd *cobra.Command, flags []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var progress bytes.Buffer
	child := exec.CommandContext(cmd.Context(), self, append([]string{"run", r.system, r.workload, r.file}, flags...)...)
	child.Stdout, child.Stderr = cmd.ErrOrStderr(), &progress
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, time.Minute
	if err := child.Run(); err != nil {
		return fmt.Errorf("%w\n%s", err, &progress)
	}
	return nil
}
