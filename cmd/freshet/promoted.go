package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/patroni"
)

func promotedCommand() *cobra.Command {
	var f clusterFlags
	var started bool
	cmd := &cobra.Command{
		Use:   "promoted SHARD MEMBER",
		Short: "Name a shard's primary",
		Long: `Name a shard's primary.

This is your word that the member is the shard's one right primary. It ends a doubt about the shard's record,
and every rival's claim. With --config and no --addr it goes straight to the etcd that the file names, and so
works while no node runs. Once it has succeeded, SELECT freshet.admit() is safe on that member.
It fails for a member that is marked out, or was added in the last few seconds.

With --started you give no such word. The member is named only if the file's patroni addresses say that it
is the leader. If the file lists the members, the command only checks that the record names this one.

Over HTTP: POST /v1/shards/SHARD/promoted {"member": "pg2"}`,
		Args: arguments(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			shard, err := admin.ParseShard(args[0])
			if err != nil {
				return err
			}
			order := f.order
			if started {
				order = f.orderIfLeader
			}
			return confirm(cmd, order(cmd.Context(), shard, args[1]), fmt.Sprintf("named %s as the primary of shard %d", args[1], shard))
		},
	}
	f.addTo(cmd)
	cmd.Flags().BoolVar(&started, "started", false, "the member is only known to run as a primary, as in Patroni's on_start")
	return cmd
}

func (f *clusterFlags) order(ctx context.Context, shard keyspace.Shard, member string) error {
	if f.config != "" && len(f.addrs) == 0 {
		cfg, err := config.LoadShared(f.config)
		if err != nil {
			return err
		}
		if cfg.Etcd != nil {
			return cluster.OrderThroughEtcd(ctx, cfg, shard, member)
		}
	}
	client, err := f.client()
	if err != nil {
		return err
	}
	return client.Promoted(ctx, shard, member)
}

// orderIfLeader is order for a member that may have been deposed.
func (f *clusterFlags) orderIfLeader(ctx context.Context, shard keyspace.Shard, member string) error {
	if f.config == "" {
		return errors.New("--started needs --config")
	}
	cfg, err := config.LoadShared(f.config)
	if err == nil {
		err = cluster.CheckShard(cfg.Spec, shard)
	}
	if err != nil {
		return err
	}
	if manager := cfg.Spec.Shards[shard].Patroni; manager != nil {
		if err := patroni.CheckLeader(ctx, cfg, manager, member); err != nil {
			return err
		}
		return f.order(ctx, shard, member)
	}
	found, err := cluster.Inspect(ctx, cfg)
	if err != nil {
		return err
	}
	named := func(m config.Member) bool {
		return m.Named(member) && !m.Out && found.Records[shard].Believed() && found.Records[shard].Server == m.Server()
	}
	if int(shard) >= len(found.Records) || !slices.ContainsFunc(found.Marked.Shards[shard].Members, named) {
		return fmt.Errorf("no trusted record names %s, and the file has no patroni addresses to ask for the leader", member)
	}
	return nil
}
