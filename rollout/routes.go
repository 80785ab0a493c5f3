package rollout

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// routes say which keys a shard has, as its set-up knows them.
type routes struct {
	tables map[string]keyspace.Table
	// owned has a 1 for each of its buckets.
	owned string
	at    time.Time
}

const routesSQL = `SELECT buckets, freshet.owned_buckets()::text, (SELECT coalesce(json_agg(k), '[]')::text
  FROM (SELECT prefix, kinds, route, method, function, bounds FROM freshet.keys) k) FROM freshet.shard`

func (p *primary) askRoutes(ctx context.Context) (routes, error) {
	rs, buckets, text := routes{tables: map[string]keyspace.Table{}, at: time.Now()}, 0, "[]"
	if err := p.ask(ctx, routesSQL, &buckets, &rs.owned, &text); err != nil {
		return rs, err
	}
	var tables []struct {
		Prefix, Function string
		Kinds, Bounds    []string
		Route            int
		Method           keyspace.Method
	}
	err := json.Unmarshal([]byte(text), &tables)
	for _, t := range tables {
		table := keyspace.Table{Name: t.Prefix, RouteColumn: t.Route - 1, Routing: keyspace.Routing{By: t.Method, Buckets: buckets, Function: t.Function, Bounds: t.Bounds}}
		for _, kind := range t.Kinds {
			table.Key = append(table.Key, keyTypeOf(kind))
		}
		rs.tables[t.Prefix] = table
	}
	return rs, err
}

func keyTypeOf(kind string) keyspace.KeyType {
	for t := keyspace.Int64; t <= keyspace.Enum; t++ {
		if t.Kind() == kind {
			return t
		}
	}
	return keyspace.Text
}

// place reports whether a key is of a cached table, and if so whether this shard has it.
func (rs routes) place(shard int, key string) (cached, here bool) {
	name, _ := keyspace.TableName(key)
	table, cached := rs.tables[name]
	switch {
	case !cached:
		return false, false
	case table.Routing.By == keyspace.Whole:
		return true, slices.Contains(table.Routing.Bounds, strconv.Itoa(shard))
	case rs.owned != "" && !strings.Contains(rs.owned, "0"):
		return true, true // Its tables need not fit the routing.
	case table.RouteColumn < 0 || table.RouteColumn >= len(table.Key):
		return false, false
	}
	bucket, err := table.Bucket(key)
	return err == nil, err == nil && int(bucket) < len(rs.owned) && rs.owned[bucket] == '1'
}

// owner returns the primary of a key's shard, or nil if none that answers has the key. It also reports whether nodes may serve the key at all.
func (ps *primaries) owner(ctx context.Context, key string) (_ *primary, cached bool) {
	if p, _ := ps.lastOwner(key); p != nil {
		return p, true
	}
	ctx, cancel := context.WithTimeout(ctx, shortWait)
	defer cancel()
	lately := time.Now().Add(-bound)
	for _, p := range ps.shards {
		p.running.join(ctx, lately)
	}
	for _, p := range ps.shards {
		if !p.running.overdue() {
			_, _ = p.running.since(ctx, lately) // Without an answer, the last one stands.
		}
	}
	return ps.lastOwner(key)
}

func (ps *primaries) lastOwner(key string) (_ *primary, cached bool) {
	answered := false
	for _, p := range ps.shards {
		rs := p.runs.last().routes
		known, here := rs.place(p.shard, key)
		if here {
			return p, true
		}
		answered, cached = answered || rs.tables != nil, cached || known
	}
	return nil, cached || !answered
}
