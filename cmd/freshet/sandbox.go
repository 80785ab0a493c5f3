package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

const (
	defaultSandboxDir = ".sandbox"
	usualPortBase     = 7400
)

func sandboxCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sandbox", Short: "Run a throwaway cluster on this machine, and break it"}
	dir := cmd.PersistentFlags().String("dir", defaultSandboxDir, "directory for sandbox.json, configurations and logs")
	cmd.AddCommand(sandboxUpCommand(dir), sandboxFaultCommand(dir), sandboxDSNCommand(dir), sandboxPostgresCommand(), sandboxHostCommand(dir), sandboxEtcdCommand(dir))
	return cmd
}

func sandboxUpCommand(dir *string) *cobra.Command {
	opts := sandbox.Options{Local: runtime.GOOS == "linux"}
	var schema, tables string
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run PostgreSQL shards, etcd and cache nodes until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.Replicas < 0 || opts.OriginLimit < 1 {
				return errors.New("--replicas must be at least 0, and --origin-limit at least 1")
			}
			cached := "the table " + sandbox.Table + fmt.Sprintf(". A row lives on shard id %% %d", opts.Shards)
			if cmd.Flags().Changed("schema") {
				app, err := sandbox.LoadApplication(schema, tables, opts.Shards)
				if err != nil {
					return err
				}
				opts.Application, cached = app, "the tables of "+tables
			}
			opts.Dir = *dir
			opts.Replicas = cmp.Or(opts.Replicas, sandbox.NoReplicas)
			opts.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if opts.PortBase == 0 && ports.Allowed == (ports.Range{}) {
				opts.PortBase, opts.OrAnyPort = usualPortBase, true
			}
			box, err := sandbox.Up(cmd.Context(), opts)
			if err != nil {
				return err
			}
			describeSandbox(cmd.OutOrStdout(), *dir, cached, box.Info())
			<-cmd.Context().Done()
			return box.Close()
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Shards, "shards", 2, "number of shards")
	flags.IntVar(&opts.Nodes, "nodes", 3, "number of cache nodes")
	flags.StringVar(&schema, "schema", "", "an SQL `FILE` that makes your own tables on each shard, in place of "+sandbox.Table)
	flags.StringVar(&tables, "tables", "", "a YAML `FILE` with the tables to cache, and perhaps their routing, as in a node's file")
	cmd.MarkFlagsRequiredTogether("schema", "tables")
	flags.Var(&opts.Copies, "copies", "nodes that hold each key: auto, all or a number (default auto)")
	flags.IntVar(&opts.Zones, "zones", 1, "zones over which nodes and members are dealt, each with an etcd server")
	flags.IntVar(&opts.PortBase, "port-base", 0, "client port of the first node (default 7400, or any if that is taken)")
	flags.Var(&ports.Allowed, "ports", "ports for all that --port-base does not place, such as 7600-7999 (default: from 12000 up)")
	flags.IntVar(&opts.OriginLimit, "origin-limit", sandbox.DefaultOriginLimit, "keys a second that all nodes together may read from a shard")
	flags.IntVar(&opts.CacheMB, "cache-mb", 0, "cache memory of all nodes together (default 256 for each)")
	flags.IntVar(&opts.Replicas, "replicas", 2, "replicas in each shard")
	flags.BoolVar(&opts.Async, "async", false, "acknowledge writes without waiting for a replica")
	flags.StringVar((*string)(&opts.Acks), "acks", "", "durability declared to the nodes: quorum or primary (default: what the shards provide)")
	flags.BoolVar(&opts.SaveRows, "save-rows", false, "give each node a data_dir, so that it keeps its rows through faults")
	flags.BoolVar(&opts.ProxyClients, "proxy-clients", false, "relay client traffic, for partitions from clients where socket filters are not allowed")
	return cmd
}

func describeSandbox(out io.Writer, dir, cached string, info sandbox.Info) {
	fmt.Fprintf(out, "The sandbox is up, and caches %s.\n\n", cached)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, n := range info.Nodes {
		fmt.Fprintf(table, "  %s\t%s\thttp://%s\n", n.Name, n.Addr, n.HTTP)
	}
	table.Flush()
	fmt.Fprintf(out, "\nThe shards' addresses are in %s. Press Ctrl-C to stop.\n", filepath.Join(dir, sandbox.InfoFile))
}

func sandboxFaultCommand(dir *string) *cobra.Command {
	var hotKey string
	cmd := &cobra.Command{
		Use:     "fault YAML",
		Short:   "Run one fault in a running sandbox, and wait for its end",
		Example: "  freshet sandbox fault '{do: primary_crash, shard: 0, promote_after_s: 3, for_s: 10}'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return sandbox.SendFault(cmd.Context(), *dir, args[0], hotKey)
		},
	}
	cmd.Flags().StringVar(&hotKey, "hot-key", "", "the key that node: hottest refers to (default: the shard's lowest id)")
	return cmd
}

func sandboxDSNCommand(dir *string) *cobra.Command {
	var id int64
	cmd := &cobra.Command{
		Use:     "dsn",
		Short:   "Print the URL of the primary that owns a row",
		Example: `  psql "$(freshet sandbox dsn --id 42)"`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			info, err := sandbox.ReadInfo(*dir)
			if err != nil {
				return err
			}
			dsn, err := info.PrimaryFor(id)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), dsn)
			}
			return err
		},
	}
	cmd.Flags().Int64Var(&id, "id", 0, "the row's id")
	return cmd
}

func sandboxPostgresCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "postgres",
		Short:   "Print the directory of the PostgreSQL programs that the sandbox uses",
		Example: `  PATH="$(freshet sandbox postgres):$PATH"`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			install, err := pgbin.Find()
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), install.Dir)
			}
			return err
		},
	}
}

func sandboxEtcdCommand(dir *string) *cobra.Command {
	member := etcd.Member{Log: "stderr"}
	cmd := &cobra.Command{
		Use: "etcd", Short: "Run one of the sandbox's etcd servers, as its child", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			member.Dir = *dir
			server, err := member.Start(cmd.Context())
			if err != nil {
				return err
			}
			<-cmd.Context().Done()
			return server.Close()
		},
	}
	cmd.Flags().StringVar(&member.Client, "client", "", "its address for clients")
	cmd.Flags().StringVar(&member.Peer, "peer", "", "its address for the other servers")
	cmd.Flags().StringVar(&member.Bind, "bind", "", "the IP address to listen on, if not that of --client and --peer")
	cmd.Flags().StringSliceVar(&member.Peers, "peers", nil, "the --peer of every server")
	return cmd
}
