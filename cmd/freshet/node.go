package main

import (
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/node"
)

func nodeCommand() *cobra.Command {
	var path, format, level string
	var check bool
	var flags config.Flags
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one cache node",
		Long: `Run one cache node.

SIGHUP reloads shards, members, tables, limits, secrets and certificates from the file.
SIGTERM and SIGINT hand the node's work to the others, and then stop it.

In a cluster, a starting node waits for etcd, and for a running node to accept it. Meanwhile /healthz gives 200
and says what it waits for. It exits if it has a running node's name, if the others reject its auth.peer or tls,
or if the cluster under its etcd.prefix caches none of its databases.

Logs go to standard error. Past a backlog of 4,096 lines the node drops them, and later says how many.`,
		Args: arguments(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Otherwise the next line would end the process, once the log's reader has gone.
			signal.Ignore(syscall.SIGPIPE)
			logger, flush, err := newLogger(cmd.ErrOrStderr(), format, level)
			if err != nil {
				return err
			}
			defer flush()
			cfg, err := flags.Load(path)
			if err != nil || check {
				return confirm(cmd, err, path+" is valid")
			}
			// Until the node has joined and listens for it, a reload would end the process.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
			return node.Run(cmd.Context(), cfg, logger)
		},
	}
	cmd.Flags().StringVarP(&path, "config", "c", "freshet.yaml", "the node's YAML `FILE`")
	cmd.Flags().BoolVar(&check, "check", false, "only check the file")
	cmd.Flags().StringVar(&format, "log-format", "text", "text or json")
	cmd.Flags().StringVar(&level, "log-level", "info", "debug, info, warn or error")
	for setting, into := range map[string]*string{
		"name": &flags.Name, "listen": &flags.Listen, "advertise": &flags.Advertise, "http": &flags.HTTP,
		"http_advertise": &flags.HTTPAdvertise, "peer": &flags.Peer, "peer_advertise": &flags.PeerAdvertise, "local": &flags.Local,
		"data_dir": &flags.DataDir,
	} {
		cmd.Flags().StringVar(into, strings.ReplaceAll(setting, "_", "-"), "", "in place of the file's "+setting)
	}
	return cmd
}
