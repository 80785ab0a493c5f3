// Freshet is a look-aside read cache for sharded PostgreSQL. This program runs a cache node,
// and holds the tools to set up, inspect, operate and test a cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// The first signal asks the command to stop cleanly, through its context. A second one
	// ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRoot().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "freshet:", err)
		os.Exit(1)
	}
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "freshet",
		Short:         "A read cache for sharded PostgreSQL that answers only what it can prove fresh",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		nodeCommand(),
		reloadCommand(),
		setupCommand(),
		statusCommand(),
		explainCommand(),
		promotedCommand(),
		movedCommand(),
		memberCommand(),
		stoppedCommand(),
		bypassCommand(),
		dropCommand(),
		versionCommand(),
		sandboxCommand(),
		benchCommand(),
		doctorCommand(),
	)
	return root
}
