package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Load describes spec's tables as one snapshot shows them.
func Load(ctx context.Context, conn *pgconn.PgConn, spec config.Spec) (*origin.Catalog, error) {
	f, err := request{spec: spec}.read(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	return f.describe(spec), nil
}

func (f *facts) describe(spec config.Spec) *origin.Catalog {
	f.judgePartitions()
	catalog := &origin.Catalog{Fingerprint: origin.Fingerprint(f.hash ^ hashConfiguration(spec))}
	catalog.OldSetUp = f.shard.Format != 0 && f.shard.Format < setup.Format
	spec = f.beforeSplit(spec)
	for i, configured := range spec.Tables {
		described := origin.Table{Table: keysOf(spec, configured), Source: setup.RelationOf(configured).String(), Definition: configured.Definition()}
		tree := f.tree(i)
		described.Others, described.Confined = f.others(i, tree), f.interlocks[i].Confined && f.routesAs(spec, configured)
		if t, err := f.table(spec, i, tree); err != nil {
			described.Problem = err.Error()
			for _, r := range tree {
				described.Relations = append(described.Relations, origin.Relation{OID: uint32(r.OID)})
			}
		} else {
			described.Table, described.Plan, described.Relations = t.keys, t.plan.String(), t.relations
			described.Version, described.Types = f.version(t, tree), f.userTypes(t)
			described.Problem = cmp.Or(f.currencyProblem(t), f.tiesProblem(t, tree[0]))
		}
		described.Unlisted = slices.ContainsFunc(tree, func(r relationFact) bool { return r.Unlisted && f.published[tree[0].OID].Filterable })
		described.Version.Publication = mark(described.Version.Publication, f.publicationMark(tree))
		catalog.Tables = append(catalog.Tables, described)
	}
	return catalog
}

// others returns a table's origin.Table.Others.
func (f *facts) others(index int, tree []relationFact) origin.Fingerprint {
	relations, types := map[oid]bool{}, map[oid]bool{}
	for _, r := range tree {
		relations[r.OID] = true
	}
	for _, column := range f.columns {
		if column.Config == index && column.Needed {
			for _, id := range f.within(column.Type) {
				types[id] = true
			}
		}
	}
	return origin.Fingerprint(allBut(f.ofConfig, map[int]bool{index: true}) ^ allBut(f.ofPublished, relations) ^ allBut(f.ofType, types))
}

func allBut[Object comparable](hashes map[Object]uint64, own map[Object]bool) (all uint64) {
	for object, hash := range hashes {
		if !own[object] {
			all ^= hash
		}
	}
	return all
}

// userTypes lists the user-defined types of the columns that a table depends on.
func (f *facts) userTypes(t *table) (types []uint32) {
	for _, column := range slices.Concat(t.key, t.columns, t.primaryKey, t.tested) {
		for _, id := range f.within(column.Type) {
			if id >= firstUserOID && !slices.Contains(types, uint32(id)) {
				types = append(types, uint32(id))
			}
		}
	}
	return types
}

// beforeSplit returns the description to go by. A lone shard with a single bucket has every key, whatever
// the routing, so its nodes can be given a new routing first and the shard be split by it afterwards.
func (f *facts) beforeSplit(spec config.Spec) config.Spec {
	if unsharded(spec) && f.shard.Buckets == 1 && spec.Routing.Buckets > 1 {
		spec.Routing, spec.Tables = keyspace.Routing{By: keyspace.Modulo, Buckets: 1}, slices.Clone(spec.Tables)
		for i := range spec.Tables {
			spec.Tables[i].Routing = config.TableRouting{}
		}
	}
	return spec
}

// tree returns a configured table, if it exists, and then all that is below it, by oid.
func (f *facts) tree(index int) (tree []relationFact) {
	for _, r := range f.relations {
		if r.Config == index {
			tree = append(tree, r)
		}
	}
	slices.SortFunc(tree, func(a, b relationFact) int {
		return cmp.Or(cmp.Compare(min(len(a.Link), 1), min(len(b.Link), 1)), cmp.Compare(a.OID, b.OID))
	})
	return tree
}
