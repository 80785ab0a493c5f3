package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// checkPublishedIdentity reports a replica identity under which no read of a table can be served. Root is the configured table, and r that or a partition.
func (f *facts) checkPublishedIdentity(spec config.Spec, root, r relationFact) error {
	name := sqltext.Identifier(r.Name)
	switch {
	case r.Identity == identityNothing, r.Identity == identityIndex && !r.KeyIsIdentity:
		return fmt.Errorf("the replica identity of %s lacks its primary key; %s", name, f.identityFix(spec, root, r))
	case r.Identity == identityFull && f.keys[r.OID].Withheld:
		return fmt.Errorf("PostgreSQL rejects updates of %s, which has REPLICA IDENTITY FULL and a generated column that is not published; %s", name, f.identityFix(spec, root, r))
	}
	return nil
}

// identityFix returns one that does for all of a relation's look-ups, since it can have only one replica identity.
func (f *facts) identityFix(spec config.Spec, root, r relationFact) string {
	primary, others := f.identityColumns(spec, root, r)
	if len(others) == 0 {
		return fmt.Sprintf("run ALTER TABLE %s REPLICA IDENTITY DEFAULT", sqltext.Identifier(r.Name))
	}
	// Only a look-up's facts name the schema.
	if i := slices.IndexFunc(f.relations, func(same relationFact) bool { return same.OID == r.OID && same.SchemaName != "" }); i >= 0 {
		r.SchemaName = f.relations[i].SchemaName
	}
	names := identifiers(slices.Concat(primary, others))
	fix := fmt.Sprintf("run CREATE UNIQUE INDEX %s%s ON %s (%s); ALTER TABLE %[3]s REPLICA IDENTITY USING INDEX %[2]s, which briefly locks it",
		r.concurrently(), sqltext.Identifier(fmt.Sprintf("identity%d_%s", len(names), r.Name)), r.qualified(), strings.Join(names, ", "))
	nullable := identifiers(slices.DeleteFunc(others, func(c columnFact) bool { return c.NotNull }))
	switch {
	case len(nullable) > 0 && f.keys[r.OID].Withheld:
		fix = fmt.Sprintf("make %s NOT NULL, and %s", strings.Join(nullable, ", "), fix)
	case len(nullable) > 0:
		fix = fmt.Sprintf("run ALTER TABLE %s REPLICA IDENTITY FULL, which briefly locks it", r.qualified())
	}
	if r.Kind == partitionedTable {
		fix += ", and do the same for each partition"
	}
	return fix
}

// identityColumns returns those of the primary key, and the others that the keys of a relation's look-ups have.
//
// To drop any of them drops the identity. So a proposed look-up asks only for its own, and for those that serve another already.
func (f *facts) identityColumns(spec config.Spec, root, r relationFact) (primary, others []columnFact) {
	siblings := map[int]bool{}
	for _, sibling := range f.relations {
		if sibling.OID == root.OID {
			siblings[sibling.Config] = true
		}
	}
	for _, column := range f.columns {
		isPrimary := slices.Contains(root.Key, column.Number)
		isKey := siblings[column.Config] && !column.Dropped && slices.Contains(spec.Tables[column.Config].KeyColumns(), column.Name)
		isWanted := !f.proposed || column.Config == root.Config || f.keys[r.OID].find(column.Name).Identity
		switch {
		case isPrimary && column.Config == root.Config:
			primary = append(primary, column)
		case !isPrimary && isKey && isWanted && indexOf(others, column.Name) < 0:
			others = append(others, column)
		}
	}
	slices.SortFunc(primary, func(a, b columnFact) int { return slices.Index(root.Key, a.Number) - slices.Index(root.Key, b.Number) })
	slices.SortFunc(others, func(a, b columnFact) int { return cmp.Compare(a.Number, b.Number) })
	return primary, others
}
