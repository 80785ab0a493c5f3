package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
)

func benchCommand() *cobra.Command {
	var local bench.Local
	var shared planFlags
	var jsonPath, profilePath, coldProfilePath, generator string
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload, and check every read against the promises",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, text, err := shared.readWorkload(args[0])
			if err != nil {
				return err
			}
			local.Workload, local.Progress, local.LocalReads, local.Copies = text, cmd.ErrOrStderr(), shared.local, shared.copies
			local.Shards, local.Nodes = cmp.Or(local.Shards, w.MinShards), cmp.Or(local.Nodes, w.MinNodes)
			if local.Store.Replicas == 0 {
				local.Store.Replicas = sandbox.NoReplicas
			}
			for out, path := range map[*io.Writer]string{&local.Profile: profilePath, &local.ColdProfile: coldProfilePath} {
				if path == "" {
					continue
				}
				profile, err := os.Create(path)
				if err != nil {
					return err
				}
				defer profile.Close()
				*out = profile
			}
			if shared.cluster != "" {
				return runGenerator(cmd, local, shared, generator, jsonPath)
			} else if cmd.Flags().Changed("generator") {
				return errors.New("--generator needs --cluster; a sandbox has one generator")
			}
			result, err := local.Run(cmd.Context())
			if result == nil {
				return err
			}
			return errors.Join(err, deliverVerdict(cmd, result, jsonPath))
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&local.Shards, "shards", 0, "shards in the sandbox (default: the file's min_shards)")
	flags.IntVar(&local.Nodes, "nodes", 0, "cache nodes in the sandbox (default: the file's min_nodes)")
	flags.IntVar(&local.Zones, "zones", 1, "zones over which nodes, members and applications are dealt")
	flags.Float64Var(&local.Scale, "scale", 1, "multiplier of each shard's rows, rates and limits")
	flags.StringVar(&jsonPath, "json", "", "also write the result to this `file`")
	flags.StringVar(&local.Dir, "dir", "", "keep the sandbox's logs in this `directory`")
	flags.IntVar(&local.Store.Replicas, "replicas", 2, "replicas in each shard")
	flags.BoolVar(&local.Store.Async, "async", false, "acknowledge writes without waiting for a replica")
	flags.StringVar((*string)(&local.Store.Acks), "acks", "", "declared durability, quorum or primary (default: what the shards provide)")
	flags.Bool("delegated-fills", true, "")
	_ = flags.MarkDeprecated("delegated-fills", "nodes always fill")
	flags.IntVar(&local.Apps, "apps", 1, "applications, each a client with its own connections; with --cluster, of this generator")
	flags.BoolVar(&local.Breakdown, "breakdown", false, "in a sandbox, time hits, misses and bare round trips apart")
	flags.BoolVar(&local.Blocking, "blocking", false, "read with Get and GetMany rather than with callbacks")
	flags.BoolVar(&local.Null, "null", false, "answer reads without a cache, to measure the bench's own cost")
	flags.IntVar(&local.Procs, "procs", 0, "GOMAXPROCS of the generator and its client, but not of the nodes")
	flags.DurationVar(&local.Tick, "tick", bench.DefaultTick, "how often due calls are sent")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the generator and the client to this `file`")
	flags.StringVar(&coldProfilePath, "cold-profile", "", "write a CPU profile of their warm-up, which --cpu-profile leaves out, to this `file`")
	flags.StringVar(&generator, "generator", "0/1", "with --cluster: send share `I/N` of the load, counting I from 0")
	shared.add(cmd)
	cmd.MarkFlagsRequiredTogether("cluster", "start-at")
	for _, sandboxOnly := range []string{"shards", "nodes", "dir", "replicas", "async", "acks", "null"} {
		cmd.MarkFlagsMutuallyExclusive("cluster", sandboxOnly)
	}
	cmd.AddCommand(benchMergeCommand(), &cobra.Command{
		Use: "rig", Short: "Run the bench's sandbox, as its child", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return rig.Serve(cmd.Context()) },
	})
	return cmd
}

func runGenerator(cmd *cobra.Command, local bench.Local, shared planFlags, share, jsonPath string) (err error) {
	if jsonPath == "" {
		return errors.New("--cluster needs --json, since the verdict comes from freshet bench merge")
	}
	remote := bench.Remote{Driving: local.Driving}
	if _, err := fmt.Sscanf(share+"\n", "%d/%d\n", &remote.Generator, &remote.Generators); err != nil {
		return fmt.Errorf("--generator is %q; write I/N, such as 0/4", share)
	}
	if remote.Plan, err = shared.plan(local.Workload, local.Scale); err != nil {
		return err
	}
	remote.Zones = remote.Plan.Zones()
	if cmd.Flags().Changed("zones") && local.Zones != remote.Zones {
		return fmt.Errorf("--zones is %d, but the cluster has %d: one for each host under etcd", local.Zones, remote.Zones)
	}
	record, err := remote.Run(cmd.Context())
	if err != nil {
		return err
	}
	if err := record.Save(jsonPath); err != nil {
		return err
	}
	if violations := record.Findings.Total(); violations > 0 {
		return fmt.Errorf("%d violations; freshet bench merge describes them", violations)
	}
	return nil
}

func benchMergeCommand() *cobra.Command {
	var jsonPath string
	cmd := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Judge a run on several machines from the records of all its generators and hosts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			parts := make([]*report.Record, len(paths))
			for i, path := range paths {
				if parts[i], err = report.LoadRecord(path); err != nil {
					return err
				}
			}
			whole, err := report.Merge(parts)
			if err != nil {
				return err
			}
			result, err := report.Judge(whole)
			if err != nil {
				return err
			}
			return deliverVerdict(cmd, result, jsonPath)
		},
	}
	cmd.Flags().StringVar(&jsonPath, "json", "", "also write the result to this `file`")
	return cmd
}

// readWorkload reads a file, and replaces its cache_mb unless that is zero.
func (p *planFlags) readWorkload(path string) (*workload.Workload, string, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, "", err
	}
	text, err := os.ReadFile(path)
	if err == nil && p.cacheMB != 0 {
		text, err = workload.Set(text, "cache_mb", p.cacheMB)
	}
	if err == nil && p.saveRows {
		text, err = workload.Set(text, "save_rows", true)
	}
	return w, string(text), err
}

func deliverVerdict(cmd *cobra.Command, result *report.Result, jsonPath string) (err error) {
	fmt.Fprint(cmd.OutOrStdout(), "\n", result)
	if jsonPath != "" {
		err = result.Save(jsonPath)
	}
	if err == nil && !result.Pass {
		err = fmt.Errorf("%s did not pass", result.Name)
	}
	return err
}
