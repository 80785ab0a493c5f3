package main

import (
	"context"
	"slices"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/patroni"
)

// withMembers returns a file's Spec with the members that a node would start with: etcd's, or else Patroni's.
func withMembers(ctx context.Context, node *config.Node) (config.Spec, error) {
	if !slices.ContainsFunc(node.Spec.Shards, func(s config.Shard) bool { return s.Patroni != nil }) {
		return node.Spec, nil
	}
	inspection, _ := cluster.Inspect(ctx, node) // without etcd, Patroni is asked about every shard
	return patroni.Complete(ctx, node, node.Spec.Following(inspection.Marked))
}
