package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// dropBody picks the entries of these tables on these shards. An empty list means all.
type dropBody struct {
	Tables []string         `json:"tables,omitempty"`
	Shards []keyspace.Shard `json:"shards,omitempty"`
}

// Drop drops the entries of some tables on some shards, on every node. An empty list means all.
func (c Client) Drop(ctx context.Context, tables []string, shards []keyspace.Shard) error {
	c.patience = settleTimeout
	return post(ctx, c, "/v1/drop", dropBody{tables, shards})
}

func (s *Server) drop(r *http.Request, body dropBody) error {
	if len(body.Tables) == 0 && len(body.Shards) == 0 {
		return fmt.Errorf("%w: name a table or a shard", cluster.ErrInvalid)
	}
	tables := withLookups(body.Tables, s.options.Cluster.View().Spec.Tables)
	return s.dropWhere(r.Context(), cluster.Bypass(body), func(table string, shard keyspace.Shard) bool {
		return (len(tables) == 0 || slices.Contains(tables, table)) && (len(body.Shards) == 0 || slices.Contains(body.Shards, shard))
	})
}

// withLookups adds the look-ups of the named tables' relations. Whatever made a row wrong has made their copies of it wrong too.
func withLookups(named []string, tables []config.Table) []string {
	all := slices.Clone(named)
	for _, lookup := range tables {
		hasItsRows := func(t config.Table) bool { return slices.Contains(named, t.Name) && t.SameRelation(lookup) }
		if lookup.IsLookup() && slices.ContainsFunc(tables, hasItsRows) {
			all = append(all, lookup.Name)
		}
	}
	return all
}

// dropWhere checks the names in a request, and drops the tables that picks picks on each shard.
func (s *Server) dropWhere(ctx context.Context, named cluster.Bypass, picks func(string, keyspace.Shard) bool) error {
	spec := s.options.Cluster.View().Spec
	if err := named.Check(spec); err != nil {
		return err
	}
	tables := make([][]string, len(spec.Shards))
	for shard := range tables {
		for _, table := range spec.Tables {
			if picks(table.Name, keyspace.Shard(shard)) {
				tables[shard] = append(tables[shard], table.Name)
			}
		}
	}
	return s.options.Backend.Drop(ctx, tables)
}

func (s *Server) setBypass(r *http.Request, body bypassBody) error {
	switch {
	case body.On == nil:
		return fmt.Errorf(`%w: send "on": true or false, with "tables" or "shards"`, cluster.ErrInvalid)
	case *body.On:
		if err := s.options.Cluster.SetBypass(r.Context(), body.Bypass, true); err != nil {
			return err
		}
		return s.checkBypassed(body.Bypass)
	}
	// The entries that made the bypass necessary must not be served again.
	on := s.options.Cluster.View().Bypass
	ending := cluster.Bypass{
		Tables: slices.DeleteFunc(slices.Clone(on.Tables), func(t string) bool { return !slices.Contains(body.Tables, t) }),
		Shards: slices.DeleteFunc(slices.Clone(on.Shards), func(n keyspace.Shard) bool { return !slices.Contains(body.Shards, n) }),
	}
	if err := s.dropWhere(r.Context(), body.Bypass, ending.Covers); err != nil {
		return fmt.Errorf("bypass stays on: %w", err)
	}
	return s.options.Cluster.SetBypass(r.Context(), body.Bypass, false)
}

// checkBypassed fails if the origin cannot answer the bypassed reads either.
func (s *Server) checkBypassed(which cluster.Bypass) error {
	for i, shard := range s.options.Backend.Report().Shards {
		if shard.Unproven && (len(which.Tables) > 0 || slices.Contains(which.Shards, keyspace.Shard(i))) {
			return fmt.Errorf("bypass is on, but shard %d's reads are still refused, since a read of the origin needs a proof too: %s",
				i, strings.Join(shard.Problems, "; "))
		}
	}
	return nil
}
