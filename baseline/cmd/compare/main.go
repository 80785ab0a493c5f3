// Command compare puts the same workloads on Freshet and on the baselines, and prints the figures.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/baseline/updater"
	"github.com/freshet/freshet/internal/lab/bench"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := roundsCommand()
	root.SilenceUsage, root.SilenceErrors, root.CompletionOptions.DisableDefaultCmd = true, true, true
	root.AddCommand(runCommand(), tableCommand(), plotCommand(), timelineCommand(), &cobra.Command{
		Use: "updater SERVER ADDR,... URL...", Hidden: true, Args: cobra.MinimumNArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			servers := pool.Options{Addrs: strings.Split(args[1], ","), Dial: deployment.Servers[args[0]].Dial}
			return updater.Run(cmd.Context(), servers, args[2:])
		},
	}, &cobra.Command{
		Use: "application SYSTEM PROFILE", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			sys, err := parseSystem(args[0])
			if err != nil {
				return err
			}
			return bench.RunApplication(cmd.Context(), sys.connector(), args[1])
		},
	})
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}
