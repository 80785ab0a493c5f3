package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres"
)

const (
	// groupSize is how many partitions are read again when one of them is invalidated.
	groupSize = 32
	// A catalog with fewer than manyRelations is always read whole.
	manyRelations = 200

	// This works as ExecuteSign does.
	groupSQL = "PREPARE %s AS SELECT 'now'::timestamptz WHERE true OR ARRAY[%s] IS NULL;"

	leavesSQL = `SELECT oid, coalesce(indexrelid, 0)
FROM tree LEFT JOIN LATERAL (SELECT indexrelid FROM pg_index WHERE indrelid = tree.oid AND (indisprimary OR named IS NOT NULL) OFFSET 0) i ON true
WHERE link IS NOT NULL AND (SELECT relispartition AND relkind = 'r' FROM pg_class WHERE oid = tree.oid)
  AND (SELECT count(*) FROM tree) >= %d`
)

// indexes has the watched indexes of each partition, in order.
type indexes map[oid][]oid

func (all indexes) add(partition oid, more ...oid) {
	ids := slices.Concat(all[partition], more)
	slices.Sort(ids)
	all[partition] = slices.Compact(ids)
}

// groups gives each few partitions a sign of their own. They are asked only when the sign of the whole catalog has changed.
type groups struct {
	list []*group
	// made counts the groups so far, and looks the calls of quiet.
	made, looks int
}

type group struct {
	statement string
	leaves    indexes
	// sign is what the statement last returned.
	sign string
}

// cover makes the groups watch just these partitions, and leaves alone as many groups as it can.
func (gs *groups) cover(ctx context.Context, conn *pgconn.PgConn, leaves indexes) error {
	var sql strings.Builder
	dissolve := func(unfit func(*group) bool) {
		gs.list = slices.DeleteFunc(gs.list, func(g *group) bool {
			if !unfit(g) {
				return false
			}
			sql.WriteString("DEALLOCATE " + g.statement + ";")
			return true
		})
	}
	dissolve(func(g *group) bool { return !g.within(leaves) })
	if gs.size() < len(leaves) {
		dissolve(func(g *group) bool { return len(g.leaves) < groupSize })
		for ids := range slices.Chunk(gs.lacking(leaves), groupSize) {
			gs.made++
			g, named := &group{statement: fmt.Sprint("freshet_group_", gs.made), leaves: indexes{}}, slices.Clone(ids)
			for _, id := range ids {
				g.leaves[id], named = leaves[id], append(named, leaves[id]...)
			}
			fmt.Fprintf(&sql, groupSQL, g.statement, regclasses(named))
			gs.list = append(gs.list, g)
		}
	}
	if sql.Len() == 0 {
		return nil
	}
	_, err := postgres.Query(ctx, conn, sql.String())
	return err
}

func (g *group) within(leaves indexes) bool {
	for id, watched := range g.leaves {
		wanted, ok := leaves[id]
		if !ok || slices.ContainsFunc(wanted, func(index oid) bool { return !slices.Contains(watched, index) }) {
			return false
		}
	}
	return true
}

func (gs *groups) size() (partitions int) {
	for _, g := range gs.list {
		partitions += len(g.leaves)
	}
	return partitions
}

// lacking returns, in order, those of the partitions that no group has.
func (gs *groups) lacking(leaves indexes) []oid {
	rest := maps.Clone(leaves)
	for _, g := range gs.list {
		for id := range g.leaves {
			delete(rest, id)
		}
	}
	return slices.Sorted(maps.Keys(rest))
}

// quiet returns partitions that have not been invalidated since its last call. Each group in turn is
// left out all the same, so that what a sign misses is not missed for good.
func (gs *groups) quiet(ctx context.Context, conn *pgconn.PgConn) (indexes, error) {
	quiet := make(indexes, gs.size())
	if len(gs.list) == 0 {
		return quiet, nil
	}
	var sql strings.Builder
	for _, g := range gs.list {
		sql.WriteString("EXECUTE " + g.statement + ";")
	}
	rows, err := postgres.Query(ctx, conn, sql.String())
	if err != nil {
		return nil, err
	} else if len(rows) != len(gs.list) {
		return nil, fmt.Errorf("got %d signs, want %d", len(rows), len(gs.list))
	}
	gs.looks++
	for i, g := range gs.list {
		if g.sign == rows[i][0] && i != gs.looks%len(gs.list) {
			maps.Copy(quiet, g.leaves)
		}
		g.sign = rows[i][0]
	}
	return quiet, nil
}

// listLeaves returns the partitions to watch before the first reading, so that the second need not repeat it.
func listLeaves(ctx context.Context, conn *pgconn.PgConn, spec config.Spec) (indexes, error) {
	rows, err := postgres.Query(ctx, conn, factsQuery(spec, "", "")+fmt.Sprintf(leavesSQL, manyRelations))
	leaves := indexes{}
	for _, values := range rows {
		var id, index oid
		err = errors.Join(err, id.UnmarshalText([]byte(values[0])), index.UnmarshalText([]byte(values[1])))
		leaves.add(id, index)
	}
	return leaves, err
}
