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
		Args:  arguments(0),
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
