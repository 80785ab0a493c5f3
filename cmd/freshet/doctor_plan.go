package main

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/postgres/plan"
)

const planHelp = `

With --plan it needs no file and no set-up. Give it a URL of each shard's primary, in the shards' order, for
any role. It reads only catalogs and settings, and locks no table. It reports on standard error how each table
could be served, and what tables and servers lack. It prints a starting file on standard output, and exits
with 1 if there is nothing to put in one. With several shards, that has only the tables whose routing you state.`

// withPlan gives the doctor its --plan.
func withPlan(cmd *cobra.Command, asJSON *bool) *cobra.Command {
	var (
		planning bool
		request  plan.Request
	)
	flags, examine := cmd.Flags(), cmd.RunE
	flags.BoolVar(&planning, "plan", false, "say what could be served from the databases at the URLs, and print a starting file")
	flags.StringArrayVar(&request.Tables, "table", nil, "with --plan: look only at this `TABLE`; repeatable")
	flags.StringArrayVar(&request.Routing, "routing", nil, "with --plan: the store's `ROUTING` as in the file, or TABLE=ROUTING for one table's own; repeatable")
	flags.StringArrayVar(&request.RouteBy, "route-by", nil, "with --plan: a `COLUMN` that picks a row's shard, or TABLE=COLUMN; repeatable, and a table takes the first that it has")
	flags.StringArrayVar(&request.Reference, "reference", nil, "with --plan: a `TABLE` that is whole on every shard; repeatable")
	cmd.MarkFlagsMutuallyExclusive("plan", "config")

	cmd.Use, cmd.Long = cmd.Use+" [--plan URL...]", cmd.Long+planHelp
	cmd.Example = `  freshet doctor --plan postgres://app@db/app > freshet.yaml
  freshet doctor --plan "$SHARD0" "$SHARD1" --routing '{by: modulo, buckets: 200}' --route-by rider_id --reference cities`
	cmd.Args = func(_ *cobra.Command, urls []string) error {
		stated := len(urls) + len(request.Tables) + len(request.Routing) + len(request.RouteBy) + len(request.Reference)
		switch {
		case planning && len(urls) == 0:
			return errors.New("--plan needs a URL for each shard, such as postgres://app@db:5432/app")
		case !planning && stated > 0:
			return errors.New("arguments, --table, --routing, --route-by and --reference need --plan; name a file with --config")
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, urls []string) error {
		if !planning {
			return examine(cmd, urls)
		}
		request.URLs = urls
		return printPlan(cmd, request, *asJSON)
	}
	return cmd
}

func printPlan(cmd *cobra.Command, request plan.Request, asJSON bool) error {
	made, err := plan.Make(cmd.Context(), request)
	if err != nil {
		return err
	}
	if asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(made)
	} else {
		err = made.Print(cmd.ErrOrStderr())
		_, fileErr := io.WriteString(cmd.OutOrStdout(), made.File)
		err = errors.Join(err, fileErr)
	}
	if err == nil && made.File == "" {
		return errors.New("no table could be served yet, so there is no file; the report says what each lacks")
	}
	return err
}
