package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/doctor"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func setupCommand() *cobra.Command {
	var (
		path, role string
		shard      int
		subscriber bool
	)
	cmd := &cobra.Command{
		Use:   "setup",
		Short: "Print the SQL that prepares a shard",
		Long: `Print the SQL that prepares a shard: a role for the cache, a publication of the cached tables,
and schema freshet. Run it on the shard's primary as a superuser or as the tables' owner, and again
whenever the tables or acks in the configuration change.

It changes nothing itself. If routing.initial_shards is stated, it asks the other shards which of this
one's first buckets have moved, so that a shard which is added again does not claim them.
It also asks whether they give tickets, and a new shard does as they do. If it cannot ask them,
an added shard's first set-up fails, and says how to give it the answer.`,
		Example: `  freshet setup --config freshet.yaml --shard 0 | psql -v ON_ERROR_STOP=1 "$PRIMARY_URL"`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if subscriber {
				_, err := io.WriteString(cmd.OutOrStdout(), setup.SubscriberSQL())
				return err
			}
			spec, err := config.LoadSpec(path)
			if err != nil {
				return err
			}
			if last := len(spec.Shards) - 1; shard < 0 || shard > last || last > 0 && !cmd.Flags().Changed("shard") {
				return fmt.Errorf("each shard has its own SQL; choose one with --shard, from 0 to %d", last)
			}
			if role == "" {
				role = roleOf(spec.Shards[shard])
			}
			if role == "" {
				return fmt.Errorf("the URL of shard %d names no user; add one, or pass --role", shard)
			}
			// The secrets that the nodes log in with need not be at hand.
			node, err := config.LoadShared(path)
			if err != nil {
				node = &config.Node{Name: "setup", Spec: spec}
			}
			if spec.Routing.InitialShards > 0 {
				spec, _ = withMembers(cmd.Context(), node) // shards that do not answer are left out
			}
			peers := setup.Peers{
				Moved:   doctor.Moved(cmd.Context(), spec, keyspace.Shard(shard), node.Logins),
				Tickets: doctor.Tickets(cmd.Context(), spec, keyspace.Shard(shard), node.Logins),
			}
			_, err = io.WriteString(cmd.OutOrStdout(), setup.SQLAmong(peers, spec, keyspace.Shard(shard), role))
			return err
		},
	}
	cmd.Flags().StringVarP(&path, "config", "c", "freshet.yaml", "a node's configuration `FILE`")
	cmd.Flags().IntVar(&shard, "shard", 0, "the shard's number `N`; needed if there are several")
	cmd.Flags().StringVar(&role, "role", "", "the `NAME` that the cache connects as (default: the user in the shard's URL)")
	cmd.Flags().BoolVar(&subscriber, "subscriber", false, "print instead what a subscriber of FOR ALL TABLES needs before the set-up")
	return cmd
}

// roleOf returns the user that a shard's URL names. libpq's defaults are left out, because
// they would describe whoever runs this command rather than the nodes.
func roleOf(shard config.Shard) string {
	if shard.Patroni != nil {
		return config.UserOf(shard.Patroni.URL)
	}
	return config.UserOf(shard.Members[0].URL)
}
