package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/node/admin"
)

// clusterFlags says how to reach a running cluster.
type clusterFlags struct {
	addrs           []string
	config, dir, ca string
}

// callsCluster gives a command the flags that locate a cluster, and a client for it.
func callsCluster(cmd *cobra.Command, run func(*cobra.Command, admin.Client, []string) error) *cobra.Command {
	var f clusterFlags
	f.addTo(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := f.client()
		if err != nil {
			return err
		}
		return run(cmd, client, args)
	}
	return cmd
}

func (f *clusterFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.addrs, "addr", nil,
		"nodes' http listeners, tried in turn, as `[https://]HOST:PORT,...` (default $FRESHET_ADDR, or "+config.DefaultHTTP+")")
	cmd.Flags().StringVarP(&f.config, "config", "c", "", "take the address, secret and TLS from a node's `FILE`; otherwise the secret is $FRESHET_SECRET")
	cmd.Flags().StringVar(&f.dir, "dir", "", "take the addresses from the sandbox in `DIR`")
	cmd.Flags().StringVar(&f.ca, "ca", "", "use TLS, and trust the authorities in this PEM `FILE`")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
	cmd.MarkFlagsMutuallyExclusive("dir", "addr")
}

func (f *clusterFlags) client() (client admin.Client, err error) {
	client.Secrets = config.Secrets{config.Secret(os.Getenv("FRESHET_SECRET"))}
	addrs := strings.Split(cmp.Or(os.Getenv("FRESHET_ADDR"), config.DefaultHTTP), ",")
	if f.config != "" {
		load := config.Load
		if len(f.addrs) > 0 {
			load = config.LoadShared
		}
		cfg, err := load(f.config)
		if err != nil {
			return client, err
		}
		addrs, client.Secrets, client.TLS = []string{cfg.HTTPAdvertise}, cfg.Auth.Admin, cfg.TLS
	}
	if f.dir != "" {
		info, err := sandbox.ReadInfo(f.dir)
		if err != nil {
			return client, err
		}
		addrs = nil
		for _, node := range info.Nodes {
			addrs = append(addrs, node.HTTP)
		}
	}
	if len(f.addrs) > 0 {
		addrs = f.addrs
	}
	if f.ca != "" {
		client.TLS = new(tls.Config)
		if client.TLS.RootCAs, err = config.LoadCA(f.ca); err != nil {
			return client, err
		}
	}
	for _, addr := range addrs {
		addr, secure := strings.CutPrefix(strings.TrimSpace(addr), "https://")
		addr = strings.TrimSuffix(strings.TrimPrefix(addr, "http://"), "/")
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return client, errors.New("a node's address must be HOST:PORT, such as " + config.DefaultHTTP)
		}
		if secure && client.TLS == nil {
			client.TLS = new(tls.Config)
		}
		client.Addrs = append(client.Addrs, addr)
	}
	return client, nil
}
