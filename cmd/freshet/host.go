package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/lab/bench/fleet"
	"github.com/freshet/freshet/internal/model/placement"
)

// planFlags are what every machine of a run must be given alike, besides the workload and scale.
type planFlags struct {
	cluster, startAt string
	cacheMB          float64
	copies           placement.Copies
	local, saveRows  bool
}

func (p *planFlags) add(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&p.cacheMB, "cache-mb", 0, "replaces the workload's cache_mb: MiB for each shard at scale 1, on all nodes together")
	cmd.Flags().Var(&p.copies, "copies", "nodes that hold each key: auto, all or a number (default: as many as the memory allows)")
	cmd.Flags().BoolVar(&p.local, "local", false, "each application reads the memory of a node on its machine")
	cmd.Flags().BoolVar(&p.saveRows, "save-rows", false, "give each node a data_dir, as the workload's save_rows does")
	cmd.Flags().StringVar(&p.cluster, "cluster", "", "`file` that says which machine runs what")
	cmd.Flags().StringVar(&p.startAt, "start-at", "", "`time` at which warm-up begins, in Unix seconds or as 2030-01-02T15:04:05Z")
}

func (p *planFlags) plan(workloadText string, scale float64) (*fleet.Plan, error) {
	start, err := time.Parse(time.RFC3339, p.startAt)
	if seconds, notNumber := strconv.ParseInt(p.startAt, 10, 64); notNumber == nil {
		start = time.Unix(seconds, 0)
	} else if err != nil {
		return nil, fmt.Errorf("--start-at is %q; give Unix seconds or a time such as 2030-01-02T15:04:05Z", p.startAt)
	}
	cluster, err := fleet.Load(p.cluster)
	if err != nil {
		return nil, err
	}
	plan, err := cluster.Plan(workloadText, scale, start)
	if err == nil {
		plan.Run.Local, plan.Run.Copies = p.local, cmp.Or(p.copies, plan.Workload.CopiesThatFit(plan.Run.Nodes))
	}
	return plan, err
}

func sandboxHostCommand(dir *string) *cobra.Command {
	var shared planFlags
	var host fleet.Host
	var workloadPath, jsonPath string
	var scale float64
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Run this machine's members, nodes or etcd for one bench run on several machines",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, text, err := shared.readWorkload(workloadPath)
			if err != nil {
				return err
			}
			if host.Plan, err = shared.plan(text, scale); err != nil {
				return err
			}
			if host.Binary, err = os.Executable(); err != nil {
				return err
			}
			host.Dir, host.Log = *dir, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			record, err := host.Serve(cmd.Context())
			if err != nil {
				return err
			}
			return record.Save(jsonPath)
		},
	}
	shared.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&host.Name, "name", "", "this machine's name in the cluster file")
	flags.StringVar(&workloadPath, "workload", "", "workload `file`, for its rows, limits and faults")
	flags.Float64Var(&scale, "scale", 1, "multiplier of each shard's rows, rates and limits")
	flags.StringVar(&jsonPath, "json", "", "write this machine's record, for freshet bench merge, to this `file`")
	for _, name := range []string{"cluster", "start-at", "name", "workload", "json"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
