package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/node/admin"
)

func explainCommand() *cobra.Command {
	var asJSON bool
	cmd := callsCluster(&cobra.Command{
		Use:   "explain KEY",
		Short: "Show where a key lives, and why it would or would not be served",
		Long: `Show a key's slot, shard, nodes and version, and why each node would or would not serve it. Reads no row.

Over HTTP: GET /v1/explain?key=KEY`,
		Example: "  freshet explain trips:42",
		Args:    arguments(1),
	}, func(cmd *cobra.Command, client admin.Client, args []string) error {
		explanation, holders, err := client.Explain(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(holders)
		}
		return admin.PrintExplanation(cmd.OutOrStdout(), explanation, holders)
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print each holder's answer as JSON")
	return cmd
}
