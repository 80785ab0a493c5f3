package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/row"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const runSetup = "run the SQL from `freshet setup` on this shard's primary"

// Values of pg_class's relkind, relpersistence and relreplident.
const (
	ordinaryTable    = "r"
	partitionedTable = "p"
	logged           = "p"
	identityNothing  = "n"
	identityIndex    = "i"
	identityFull     = "f"
)

// OldestFormat is that of the earliest release whose nodes run beside these. Nodes are upgraded before the set-up, so they serve it too.
const OldestFormat = 5

// heapMethod is the oid of the built-in table access method.
const heapMethod = 2

// table is a table that can be served.
type table struct {
	keys      keyspace.Table
	plan      fill.Plan
	relations []origin.Relation
	// key is in the key's order, and columns in the table's.
	key, columns []columnFact
	// A look-up also has these: the columns of the primary key, of `where` and of `order`, and the indexes that serve it.
	primaryKey, tested, sorted []columnFact
	indexes                    []indexFact
}

// checkShard reports what keeps every table of the shard from being served.
func (f *facts) checkShard(spec config.Spec) error {
	switch {
	case f.shard.Format == 0:
		return errors.New("the shard is not set up; " + runSetup)
	case f.shard.Format < OldestFormat:
		return fmt.Errorf("the shard has set-up format %d, which is too old; %s", f.shard.Format, runSetup)
	case f.shard.Format > setup.Format:
		return fmt.Errorf("the shard has set-up format %d, and this node knows only %d; upgrade the node", f.shard.Format, setup.Format)
	case f.shard.Buckets != spec.Routing.Buckets:
		return fmt.Errorf("the shard has %d buckets, not %d; correct routing.buckets, or to split them %s", f.shard.Buckets, spec.Routing.Buckets, runSetup)
	}
	return nil
}

func (f *facts) checkPublished(tree []relationFact, name sqltext.Relation) error {
	published, ok := f.published[tree[0].OID]
	switch {
	case !ok:
		return fmt.Errorf("%s is not in publication %s; %s", name, setup.Publication, runSetup)
	case !published.Complete:
		return fmt.Errorf("publication %s leaves out some kinds of change; %s", setup.Publication, runSetup)
	}
	for _, r := range tree {
		if f.published[r.OID].Filtered {
			return fmt.Errorf("publication %s has a row filter or column list for %s; %s", setup.Publication, sqltext.Identifier(r.Name), runSetup)
		}
	}
	if published.Filterable && published.EventTrigger == "" {
		return fmt.Errorf("%s is partitioned, and event trigger freshet is missing or not always enabled, so a row filter could hide its writes; "+
			"run ALTER EVENT TRIGGER freshet ENABLE ALWAYS, or %s", name, runSetup)
	}
	if published.Filterable {
		return f.checkListed(tree)
	}
	return nil
}

// checkListed reports a partition whose writes a row filter could hide with no trace.
func (f *facts) checkListed(tree []relationFact) error {
	if f.listedBy[tree[0].OID] == "" {
		return fmt.Errorf("publication %s is missing or altered, so a row filter could hide a partition's writes; %s", setup.PartitionsPublication, runSetup)
	}
	for _, r := range tree {
		if r.Kind == ordinaryTable && r.Listing == "" {
			return fmt.Errorf("publication %s lacks partition %s, or filters it; run SELECT freshet.publish()", setup.PartitionsPublication, sqltext.Identifier(r.Name))
		}
	}
	return nil
}

// checkStorage reports why the stream would miss changes to a table or partition.
func checkStorage(r relationFact) error {
	name := sqltext.Identifier(r.Name)
	switch {
	case r.Kind != ordinaryTable && r.Kind != partitionedTable:
		kind := map[string]string{"v": "a view", "m": "a materialized view", "f": "a foreign table"}[r.Kind]
		return fmt.Errorf("%s is %s, whose changes are not streamed; cache ordinary or partitioned tables", name, cmp.Or(kind, "not a table"))
	case r.Link != "" && !r.Partition:
		return fmt.Errorf("%s inherits from the table, and the primary key does not span the two; use partitioning, or ALTER TABLE %[1]s NO INHERIT", name)
	case r.Link == "" && r.Partition:
		return fmt.Errorf("%s is a partition; cache the partitioned table instead", name)
	case r.Restored:
		return fmt.Errorf("%s was restored from a dump, and sessions have yet to be told; run SELECT freshet.publish()", name)
	case r.Persistence != logged:
		return fmt.Errorf("%s is unlogged, so its changes are not streamed; run ALTER TABLE %[1]s SET LOGGED", name)
	case r.Kind == ordinaryTable && r.Method != heapMethod:
		return fmt.Errorf("%s is not stored as a heap, so its changes may not be streamed; run ALTER TABLE %[1]s SET ACCESS METHOD heap", name)
	case r.Manager != "":
		return fmt.Errorf("%s is managed by extension %s, which keeps its rows where they are not streamed; "+
			"make it a plain table, as with Citus's undistribute_table, or do not cache it", name, r.Manager)
	case len(r.Key) == 0:
		return fmt.Errorf("%s has no primary key; add one", name)
	case r.Deferrable:
		return fmt.Errorf("the primary key of %s is deferrable, so two rows can briefly share a key; replace it with one that is not", name)
	}
	return nil
}

// table describes the configured table with the given index, or says why it cannot be served.
func (f *facts) table(spec config.Spec, index int, tree []relationFact) (*table, error) {
	configured := spec.Tables[index]
	t, name := &table{keys: keysOf(spec, configured)}, setup.RelationOf(configured)
	var root relationFact
	for _, r := range slices.Backward(tree) {
		if err := checkStorage(r); err != nil {
			return nil, err
		}
		if err := f.checkPublishedIdentity(spec, tree[0], r); err != nil {
			return nil, err
		}
		root = r
	}
	switch {
	case f.database.Encoding != "UTF8":
		return nil, fmt.Errorf("the database's encoding is %s; move the tables to a UTF8 database", f.database.Encoding)
	case root.OID == 0:
		return nil, fmt.Errorf("there is no table %s; create it, or correct `relation`", name)
	case root.RowSecurity:
		return nil, fmt.Errorf("%s has row security, which the cache would bypass; disable it, or do not cache the table", name)
	case !root.Reachable:
		return nil, fmt.Errorf("the tier's role may not use schema %q; %s", name.Schema, runSetup)
	}
	if err := cmp.Or(f.checkShard(spec), f.checkPublished(tree, name)); err != nil {
		return nil, err
	}
	t.plan = fill.Plan{Relation: name, OID: uint32(root.OID), KeyOID: uint32(root.KeyOID), Listed: f.listedBy[root.OID] != "",
		Partitioned: root.Kind == partitionedTable, Whole: len(configured.Columns) == 0, Reference: configured.Reference != nil}

	columns, err := f.columnsOf(index, t.plan)
	if err != nil {
		return nil, err
	}
	if err := f.addKey(t, root.Key, columns); err != nil {
		return nil, err
	}
	if configured.IsLookup() {
		if err := f.addLookup(t, configured, columns); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(f.addRelations(t, tree), f.addColumns(t, configured.Columns, columns)); err != nil {
		return nil, err
	}
	if err := t.addRouting(spec, configured); err != nil {
		return nil, err
	}
	if configured.IsLookup() {
		if err := both(f.addIndexes(t, tree), f.checkIdentity(spec, t, tree)); err != nil {
			return nil, err
		}
		f.hideUncached(t)
	}
	return t, cmp.Or(f.checkRouted(spec, configured, t), f.checkGuarded(index, name))
}

// keysOf returns what the configuration alone says of a table's keys.
func keysOf(spec config.Spec, t config.Table) keyspace.Table {
	return keyspace.Table{Name: t.Name, Routing: spec.RoutingOf(t), Entry: t.Entry(), MostRows: t.MostRows(), Limited: t.Limit > 0}
}

// both tells of two problems at once, so that one migration can end them.
func both(first, second error) error {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return fmt.Errorf("%w; also, %w", first, second)
}

// columnsOf returns a table's cached columns and key columns, in the table's order.
func (f *facts) columnsOf(index int, plan fill.Plan) ([]columnFact, error) {
	var columns []columnFact
	for _, column := range f.columns {
		switch {
		case column.Config != index:
		case column.Number < 0 && plan.Partitioned && !column.Readable:
			return nil, fmt.Errorf("the tier's role may not read which partition of %s a row is in; %s", plan.Relation, runSetup)
		case column.Number < 0 || column.Dropped || !column.Needed:
		// A stored one changes only with its row, or by a rewrite. Where the stream leaves it out, a write removes the entry.
		case column.Virtual:
			return nil, fmt.Errorf("column %q of %s is a virtual generated column, whose values can change with no write; "+
				"make it STORED, or list the other columns under `columns`", column.Name, plan.Relation)
		case !column.Readable:
			return nil, fmt.Errorf("the tier's role may not read column %q; %s", column.Name, runSetup)
		default:
			columns = append(columns, column)
		}
	}
	slices.SortFunc(columns, func(a, b columnFact) int { return cmp.Compare(a.Number, b.Number) })
	return columns, nil
}

func (f *facts) addKey(t *table, key []int16, columns []columnFact) error {
	for _, number := range key {
		i := slices.IndexFunc(columns, func(c columnFact) bool { return c.Number == number })
		if i < 0 {
			return fmt.Errorf("the catalogs do not describe key column %d of %s", number, t.plan.Relation)
		}
		if columns[i].Generated {
			return fmt.Errorf("key column %q of %s is generated, and the stream may not carry it; run ALTER TABLE %[2]s ALTER %[3]s DROP EXPRESSION, and have writers set it",
				columns[i].Name, t.plan.Relation, sqltext.Identifier(columns[i].Name))
		}
		kind, err := f.keyType(columns[i])
		if err != nil {
			return err
		}
		t.key = append(t.key, columns[i])
		t.keys.Key = append(t.keys.Key, kind)
		t.plan.Key = append(t.plan.Key, fill.KeyColumn{Name: columns[i].Name, Type: kind, Number: uint16(number)})
	}
	return nil
}

// addRelations finds the key in the table and in each partition, which has columns in an order of its own.
func (f *facts) addRelations(t *table, tree []relationFact) error {
	var leaves, parents []uint32
	var links []string
	primary := f.keys[tree[0].OID].primary()
	for _, r := range tree {
		own := f.keys[r.OID]
		relation := origin.Relation{OID: uint32(r.OID), KeyAt: own.places(t.key), PrimaryKeyAt: own.places(t.primaryKey)}
		if !slices.Equal(own.primary(), primary) {
			// The log names a row's old key by the partition's own primary key.
			return fmt.Errorf("the primary key of partition %s has other columns than that of %s; drop it, and add one on the same columns",
				sqltext.Identifier(r.Name), t.plan.Relation)
		}
		t.relations = append(t.relations, relation)
		t.plan.Unpruned = t.plan.Unpruned || slices.ContainsFunc(own.Columns, func(c keyColumn) bool { return c.Parts && indexOf(t.key, c.Name) < 0 })
		if r.Link != "" {
			links = append(links, r.Link)
		}
		if r.Link == "" || r.Kind == partitionedTable {
			parents = append(parents, relation.OID)
		} else {
			leaves = append(leaves, relation.OID)
		}
	}
	slices.Sort(parents)
	t.plan.Leaves, t.plan.Parents, t.plan.Links = fill.PackOIDs(leaves), fill.PackOIDs(parents), fill.DigestLinks(links)
	return nil
}

func (f *facts) addColumns(t *table, wanted []string, columns []columnFact) error {
	for _, name := range wanted {
		if !slices.ContainsFunc(columns, func(c columnFact) bool { return c.Name == name }) {
			return fmt.Errorf("%s has no column %q; correct `columns`", t.plan.Relation, name)
		}
	}
	for _, column := range columns {
		if len(wanted) > 0 && !slices.Contains(wanted, column.Name) {
			continue
		}
		rowType, err := f.rowType(column.Type)
		if err != nil {
			return fmt.Errorf("column %q uses %w; list the other columns under `columns`", column.Name, err)
		}
		t.columns = append(t.columns, column)
		for _, id := range f.within(column.Type) {
			if f.types[id].Kind == "c" && !slices.ContainsFunc(t.plan.Composites, func(c fill.Composite) bool { return c.OID == uint32(id) }) {
				t.plan.Composites = append(t.plan.Composites, fill.Composite{OID: uint32(id), Fields: f.used[id].Fields})
			}
		}
		t.plan.Columns = append(t.plan.Columns, fill.Column{
			Column: row.Column{Name: column.Name, Type: rowType},
			Number: uint16(column.Number),
			OID:    uint32(f.base(column.Type)),
		})
	}
	return nil
}

func indexOf(columns []columnFact, name string) int {
	return slices.IndexFunc(columns, func(c columnFact) bool { return c.Name == name })
}
