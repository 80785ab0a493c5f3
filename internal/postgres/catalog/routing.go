package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// addRouting picks the key column that selects the bucket.
func (t *table) addRouting(spec config.Spec, configured config.Table) error {
	k, name := &t.keys, t.routedBy(configured)
	at := indexOf(t.key, name)
	k.RouteColumn = max(at, 0)
	var err error
	switch {
	case at < 0 && !k.IsLookup():
		return fmt.Errorf("route_by names %q, which is not in the primary key of %s; name a key column, or give the table a `key` of that column and the primary key's", name, t.plan.Relation)
	case at < 0:
		err = fmt.Errorf("the key lacks column %q, by which %s is routed, so its rows could be on any shard; correct route_by, add that column to the key, or keep a link table", name, t.plan.Relation)
	default:
		err = t.checkRouting()
	}
	if !unsharded(spec) && configured.Reference == nil {
		return cmp.Or(err, t.checkSiblings(spec, configured))
	}
	if err == nil || configured.Reference != nil {
		return nil
	}
	// The one shard has every bucket, so it does not matter which a key is in.
	k.Routing = keyspace.Routing{By: keyspace.Hash, Function: "crc32", Buckets: spec.Routing.Buckets}
	return k.Routing.Check()
}

// routedBy returns the routing column of this table, or of another of its relation.
func (t *table) routedBy(configured config.Table) string {
	return cmp.Or(configured.RouteBy, slices.Concat(t.primaryKey, t.key)[0].Name)
}

// spansBuckets reports whether one entry's rows can be in several buckets.
func (t *table) spansBuckets(configured config.Table) bool {
	return t.keys.Routing.Buckets > 1 && configured.Reference == nil && indexOf(t.key, t.routedBy(configured)) < 0
}

func (t *table) checkRouting() error {
	if err := t.keys.Routing.Fits(t.keys.Key[t.keys.RouteColumn]); err != nil {
		return fmt.Errorf("cannot route by column %q: %w; change `routing` or `route_by`", t.key[t.keys.RouteColumn].Name, err)
	}
	return nil
}

// checkSiblings reports a look-up that would seek its rows on other shards than a plain table of its relation does.
func (t *table) checkSiblings(spec config.Spec, configured config.Table) error {
	for _, other := range spec.Tables {
		if configured.IsLookup() && t.routedBy(other) != t.routedBy(configured) && other.SameRelation(configured) {
			return fmt.Errorf("it is routed by %q, and table %s, which has the same rows, by %q; give both the route_by that decides a row's shard, and a `key` that has it",
				t.routedBy(configured), other.Name, t.routedBy(other))
		}
	}
	return nil
}

// routesAs reports whether the set-up's word on a table's rows is about the buckets that the configuration means.
func (f *facts) routesAs(spec config.Spec, configured config.Table) bool {
	return f.shard.Buckets == spec.Routing.Buckets && slices.Contains(f.shard.Prefixes, setup.Signature(spec, configured))
}

// checkRouted reports a routing that the shard's rows have not been compared with.
func (f *facts) checkRouted(spec config.Spec, configured config.Table, t *table) error {
	recorded, column, kind := f.shard.Prefixes, t.key[t.keys.RouteColumn], t.keys.Key[t.keys.RouteColumn].Kind()
	byName := fmt.Sprintf("%s:@%s %s", configured.Name, kind, column.Name)
	byNumber := fmt.Sprintf("%s:#%s %d.%d", configured.Name, kind, t.plan.OID, column.Number)
	signed := slices.Contains(recorded, setup.Signature(spec, configured))
	switch {
	// A set-up for several shards takes no look-up that spans buckets. Without this:
	//
	//  1. The operator drops the look-up from the file, adds a shard, runs the set-up and moves a bucket, but reloads no node.
	//  2. The nodes go on serving the look-up, without the rows that have moved.
	case !signed && t.spansBuckets(configured):
		return fmt.Errorf("the shard was not set up for look-up %s; %s", configured.Name, runSetup)
	case unsharded(spec) && !f.shard.Outgrown:
	case !signed:
		return fmt.Errorf("the shard was set up with another routing for table %s, or none; correct the configuration, or %s", configured.Name, runSetup)
	case slices.ContainsFunc(recorded, func(mark string) bool { return strings.HasPrefix(mark, configured.Name+":@") }) &&
		!slices.Contains(recorded, byName) && !slices.Contains(recorded, byNumber):
		return fmt.Errorf("%s would now be routed by %s column %q, which cannot be shown to be the column and type that the last set-up checked its rows against; "+
			"correct route_by or routing if they have changed, and %s", t.plan.Relation, kind, column.Name, runSetup)
	}
	return nil
}
