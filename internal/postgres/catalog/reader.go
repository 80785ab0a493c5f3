package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// linksDetail lists the partitions, whether or not they were read.
const linksDetail = `
UNION ALL
SELECT 'links', 0, to_json(f) FROM (
  SELECT config, array_agg(inhrelid) AS partitions, array_agg(i.xmin) AS links
  FROM relations r, LATERAL (SELECT inhrelid, xmin FROM pg_inherits WHERE inhparent = r.oid AND NOT inhdetachpending OFFSET 0) i
  GROUP BY config) f`

// linksFact has the relationFact.Link of each of a configured table's partitions.
type linksFact struct {
	Config     int
	Partitions []oid
	Links      []string
}

// Reader is Load for a connection that loads again and again. Proofs wait for it, so of a catalog with many
// partitions it reads only those that may have changed.
//
// The rest are as good as a sign makes them: they have every change whose invalidations were sent before Read was called.
// Of a transaction that is just committing, a reading may so have only a part, as if it had been two.
type Reader struct {
	spec   config.Spec
	groups groups
	// Last is the latest reading, or nil.
	Last *Reading
}

// Reading is what a Reader found.
type Reading struct {
	Catalog *origin.Catalog
	Epoch   keyspace.Epoch
	// Interlocked is what HasInterlock said.
	Interlocked bool
	// Seals is set only if the reader was Wide.
	Seals origin.Seals
	// Currency was the session's lc_monetary.
	Currency string

	facts *facts
	// bases has each table's facts.basis.
	bases []origin.Mark
}

// NewReader returns a reader for a connection that has run Prepare, and has no other. After an error it is of no more use.
func (q Query) NewReader() *Reader { return &Reader{spec: q.spec} }

// Wide reports whether the catalog has so many partitions that Read costs less than a fingerprint.
func (r *Reader) Wide() bool { return r.Last != nil && len(r.Last.facts.relations) >= manyRelations }

// Read describes the tables.
func (r *Reader) Read(ctx context.Context, conn *pgconn.PgConn) (*Reading, error) {
	unchanged, err := r.unchanged(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("watch the partitions: %w", err)
	}
	for { // Each further turn has fewer that count as unchanged.
		f, err := request{spec: r.spec, known: slices.Collect(maps.Keys(unchanged)), seals: r.Wide()}.read(ctx, conn)
		if err != nil {
			return nil, fmt.Errorf("read the catalog: %w", err)
		}
		next := &Reading{Epoch: f.epoch, Interlocked: f.interlocked, Currency: f.database.Currency, facts: f}
		for i := range r.spec.Tables {
			next.bases = append(next.bases, f.basis(i))
		}
		if len(unchanged) == 0 || next.inherit(r.Last, unchanged) {
			next.Catalog = f.describe(r.spec)
			next.Seals, r.Last = f.seals, next
			return next, nil
		}
	}
}

// unchanged returns partitions that have none of their own, and have not been invalidated since before the last reading.
func (r *Reader) unchanged(ctx context.Context, conn *pgconn.PgConn) (indexes, error) {
	leaves := indexes{}
	if r.Last == nil {
		var err error
		if leaves, err = listLeaves(ctx, conn, r.spec); err != nil {
			return nil, err
		}
	} else if r.Wide() {
		for _, relation := range r.Last.facts.relations {
			if relation.Link != "" && relation.Partition && relation.Kind == ordinaryTable {
				leaves.add(relation.OID, relation.watched()...)
			}
		}
	}
	if err := r.groups.cover(ctx, conn, leaves); err != nil {
		return nil, err
	}
	return r.groups.quiet(ctx, conn)
}

// basis covers all that the details of a table's partitions depend on, besides their own facts. Without it:
//
//  1. A column with a default is added. The commit shows, and has yet to invalidate the partitions.
//  2. A reading has the column, and partitions that know no value for it. Cached rows are given a NULL.
func (f *facts) basis(index int) origin.Mark {
	tree := f.tree(index)
	if len(tree) == 0 {
		return 0
	}
	hash := f.hash ^ uint64(f.others(index, tree[:1]))
	for _, r := range tree {
		hash ^= f.ofRelation[r.place]
	}
	return mark(hash, tree[0].OID, tree[0].KeyOID, f.interlocked)
}

// inherit takes from an earlier reading the partitions that were left out as unchanged, and reports whether
// all of them fit. Those that do not are taken out of unchanged.
func (r *Reading) inherit(earlier *Reading, unchanged indexes) bool {
	f, old := r.facts, earlier.facts
	known := make(map[place]*relationFact, len(old.relations))
	for i := range old.relations {
		known[old.relations[i].place] = &old.relations[i]
	}
	f.relations = slices.Grow(f.relations, len(unchanged))
	leftOut := len(unchanged)
	for _, table := range f.links {
		for i, id := range table.Partitions {
			if _, skipped := unchanged[id]; !skipped {
				continue
			}
			at := place{table.Config, id}
			was := known[at]
			if was == nil || was.Link != table.Links[i] || r.bases[at.Config] != earlier.bases[at.Config] {
				delete(unchanged, id)
				continue
			}
			f.relations, f.keys[id], f.guards[id] = append(f.relations, *was), old.keys[id], old.guards[id]
			f.hash ^= old.ofRelation[at]
			f.addToRelation(at, old.ofRelation[at])
		}
	}
	return len(unchanged) == leftOut
}
