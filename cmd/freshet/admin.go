package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/node/admin"
)

func movedCommand() *cobra.Command {
	return callsCluster(&cobra.Command{
		Use:   "moved SHARD",
		Short: "Announce that a shard has released or taken buckets",
		Long: `Announce that a shard has released or taken buckets. Nodes notice a move by themselves, so this only makes it sooner.

Over HTTP: POST /v1/shards/SHARD/moved`,
		Args: arguments(1),
	}, func(cmd *cobra.Command, client admin.Client, args []string) error {
		shard, err := admin.ParseShard(args[0])
		if err != nil {
			return err
		}
		return confirm(cmd, client.Moved(cmd.Context(), shard), fmt.Sprintf("announced a move on shard %d", shard))
	})
}

func memberCommand() *cobra.Command {
	return callsCluster(&cobra.Command{
		Use:   "member out|in SHARD MEMBER",
		Short: "Mark a member as out, or as in again",
		Long: `Mark a member as out, or as in again.

"out" is your word that the server is not the primary and will not be promoted, so that proofs of
freshness need not wait for it. Mark it "in" before it can be promoted again: otherwise it takes no
writes to cached tables, or with the interlock off, reads can be stale.

A mark ends when its member is removed or gets another URL, and without etcd when the node restarts. Soon after
another change of members, the command waits up to 15 s for every node to have taken that.

Over HTTP: POST /v1/shards/SHARD/members/MEMBER {"out": true}
That waits only 1 s, and its 503 then has "unsettled": true.`,
		Args: arguments(3),
	}, func(cmd *cobra.Command, client admin.Client, args []string) error {
		out, err := parseChoice(args[0], "out", "in")
		if err != nil {
			return err
		}
		shard, err := admin.ParseShard(args[1])
		if err != nil {
			return err
		}
		return confirm(cmd, client.MarkOut(cmd.Context(), shard, args[2], out),
			fmt.Sprintf("member %s of shard %d is %s", args[2], shard, args[0]))
	})
}

func bypassCommand() *cobra.Command {
	var which cluster.Bypass
	var shards []string
	cmd := callsCluster(&cobra.Command{
		Use:   "bypass on|off (--table NAME | --shard N)...",
		Short: "Send all reads of tables or shards to the origin, under its limit",
		Long: `Send all reads of tables or shards to PostgreSQL. Those beyond the origin limit are refused.

Name each look-up too. "off" first drops the bypassed entries. Bypass does not help when too few members answer
to tell which is the primary: "on" then fails with the reason, though the bypass is on. Without etcd it lasts
until the node restarts.

Over HTTP: POST /v1/bypass {"on": true, "tables": ["trips"], "shards": [0]}`,
		Args: arguments(1),
	}, func(cmd *cobra.Command, client admin.Client, args []string) error {
		on, err := parseChoice(args[0], "on", "off")
		if err != nil {
			return err
		}
		if which.Shards, err = parseShards(shards); err != nil {
			return err
		}
		return confirm(cmd, client.SetBypass(cmd.Context(), which, on), "bypass is "+args[0])
	})
	return takesTablesOrShards(cmd, &which.Tables, &shards)
}

func dropCommand() *cobra.Command {
	var tables, numbers []string
	cmd := callsCluster(&cobra.Command{
		Use:   "drop [--table NAME]... [--shard N]...",
		Short: "Drop the cached entries of tables and their look-ups, on all shards or on some, from every node",
		Long: `Drop the cached entries of tables and their look-ups, on all shards or on some, from every node.

They refill on demand, under the origin limit. The command takes 4 s longer if a node does not answer, since by
then that node serves nothing. While etcd is down, the nodes that answer drop the entries but the command fails,
so run it again later.

Over HTTP: POST /v1/drop {"tables": ["trips"], "shards": [0]}, where a list that is left out means all`,
		Args: arguments(0),
	}, func(cmd *cobra.Command, client admin.Client, _ []string) error {
		shards, err := parseShards(numbers)
		if err != nil {
			return err
		}
		return confirm(cmd, client.Drop(cmd.Context(), tables, shards), "the entries are dropped, and will refill under the origin limit")
	})
	return takesTablesOrShards(cmd, &tables, &numbers)
}

func takesTablesOrShards(cmd *cobra.Command, tables, shards *[]string) *cobra.Command {
	cmd.Flags().StringArrayVar(tables, "table", nil, "a table's `NAME`; may be repeated")
	cmd.Flags().StringSliceVar(shards, "shard", nil, "a shard's number `N`; may be repeated")
	cmd.MarkFlagsOneRequired("table", "shard")
	return cmd
}

func parseShards(texts []string) (shards []keyspace.Shard, err error) {
	for _, text := range texts {
		shard, err := admin.ParseShard(text)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard)
	}
	return shards, nil
}

// arguments is cobra.ExactArgs with a message that shows what they are.
func arguments(count int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != count {
			return errors.New("usage: " + cmd.UseLine())
		}
		return nil
	}
}

func parseChoice(text, yes, no string) (bool, error) {
	if text != yes && text != no {
		return false, fmt.Errorf("say %s or %s, not %q", yes, no, text)
	}
	return text == yes, nil
}

func confirm(cmd *cobra.Command, err error, done string) error {
	if err == nil {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), done)
	}
	return err
}
