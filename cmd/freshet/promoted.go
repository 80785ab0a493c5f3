package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/node/admin"
)

func promotedCommand() *cobra.Command {
	var f clusterFlags
	cmd := &cobra.Command{
		Use:   "promoted SHARD MEMBER",
		Short: "Name a shard's primary",
		Long: `Name a shard's primary.

This is your word that the member is the shard's one right primary. It ends a doubt about the shard's record,
and every rival's claim. With --config and no --addr it goes straight to the etcd that the file names, and so
works while no node runs. Once it has succeeded, SELECT freshet.admit() is safe on that member.
It fails for a member that is marked out, or was added in the last few seconds.

Over HTTP: POST /v1/shards/SHARD/promoted {"member": "pg2"}`,
		Args: arguments(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			shard, err := admin.ParseShard(args[0])
			if err != nil {
				return err
			}
			return confirm(cmd, f.order(cmd.Context(), shard, args[1]), fmt.Sprintf("named %s as the primary of shard %d", args[1], shard))
		},
	}
	f.addTo(cmd)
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
