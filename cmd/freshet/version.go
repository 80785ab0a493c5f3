package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version, and those of the formats that it speaks",
		Args:  arguments(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), `freshet %s (%s, %s/%s)
etcd state       format %d
tokens           format %d
node protocol    format %d (oldest accepted: %d)
client protocol  format %s
set-up SQL       format %d
`, admin.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH,
				cluster.Format, token.Format, peer.Format, peer.OldestFormat, wire.Version, setup.Format)
			return err
		},
	}
}
