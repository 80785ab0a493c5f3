package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/node/admin"
)

func statusCommand() *cobra.Command {
	var asJSON bool
	cmd := callsCluster(&cobra.Command{
		Use:   "status",
		Short: "Show the cluster's nodes and shards",
		Long: `Show the cluster's nodes and shards, and then each problem with its remedy. Rates cover the last 2 to 4 s.

A node is joining while it warms itself, then active, and leaving until the others are warm. A shard has:

  STATE    fresh: answered from memory. degraded: the same, but with a problem, an unhealthy member or refusals.
           stale: too far behind, so reads go to PostgreSQL or are refused, unless a scout covers them.
           bypassed: freshet bypass is on for it.
  HORIZON  How far behind the worst node may be: it has every write older than this.
  LAG      WAL that is known to exist and is not yet applied.
  GUARD    The keeper that nodes ask first for permission to read PostgreSQL.
  NAMED    The primary on record, which may be:
           unsealed: it has no interlock, so the record cannot stand in for a silent member.
           doubted: etcd may have lost a later record, so every member in service must answer once.
           ordered: freshet promoted has named it, and no keeper has heard from it since.
  BUCKETS  Those that it says it owns, or last said if it is silent. 0-12/4 means 0, 4, 8 and 12.

Over HTTP: GET /v1/status, which gives one node's view`,
		Args: arguments(0),
	}, func(cmd *cobra.Command, client admin.Client, _ []string) error {
		replies, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(replies)
		}
		return admin.PrintStatus(cmd.OutOrStdout(), replies)
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print every node's full status as JSON")
	return cmd
}
