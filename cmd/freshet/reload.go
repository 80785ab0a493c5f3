package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/node/admin"
)

func reloadCommand() *cobra.Command {
	var publish bool
	cmd := callsCluster(&cobra.Command{
		Use:   "reload",
		Short: "Have one node load its file again, and say what it took and what it ignored",
		Long: `Have one node load its file again, and say what it took and what it ignored. Exits with 1 if it ignored anything.

New secrets and certificates are used for new connections, and the connections of a removed secret are closed.
etcd's endpoints and credentials are taken if they work. Shards, tables and limits are applied to the whole cluster.

Over HTTP: POST /v1/reload[?publish=true], whose reply lists "took" and "ignored"`,
		Args: arguments(0),
	}, func(cmd *cobra.Command, client admin.Client, _ []string) error {
		outcome, err := client.Reload(cmd.Context(), cluster.Publish(publish))
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		for _, setting := range outcome.Took {
			fmt.Fprintln(out, "took", setting)
		}
		for _, setting := range outcome.FromEnvironment {
			fmt.Fprintln(out, "kept", setting+": it comes from the environment, which only a restart renews")
		}
		if len(outcome.Ignored) > 0 {
			return errors.New("ignored " + strings.Join(outcome.Ignored, "\nignored "))
		}
		if len(outcome.Took) == 0 {
			fmt.Fprintln(out, "nothing has changed")
		}
		return nil
	})
	cmd.Flags().BoolVar(&publish, "publish", false, "make the file's shards, tables and limits the cluster's, even if the file is the older")
	return cmd
}
