package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/node/admin"
)

func explainCommand() *cobra.Command {
	var asJSON bool
	cmd := callsCluster(&cobra.Command{
		Use:     "explain KEY",
		Short:   "Show where a key lives, and why it would or would not be served",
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
