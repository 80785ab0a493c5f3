package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

func stoppedCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "stopped NODE...",
		Short: "Tell the cluster that silent nodes have stopped",
		Long: `Tell the cluster that silent nodes have stopped.

This is your word that they are not merely cut off, so that a change which could not reach them need
not wait. It goes straight to the etcd that the file names, and so works while no node runs.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			node, err := config.LoadShared(path)
			if err != nil {
				return err
			}
			var names []placement.NodeID
			for _, name := range args {
				names = append(names, placement.NodeID(name))
			}
			return confirm(cmd, cluster.NoteStopped(cmd.Context(), node.Etcd, names), fmt.Sprintf("nodes %q have stopped", names))
		},
	}
	cmd.Flags().StringVarP(&path, "config", "c", "freshet.yaml", "a node's configuration `FILE`")
	return cmd
}
