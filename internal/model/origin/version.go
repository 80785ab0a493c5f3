package origin

import (
	"slices"
	"strings"
)

// Mark is a hash of some part of the catalog.
type Mark uint64

// TableVersion is what a table's cached rows depend on besides the stream.
type TableVersion struct {
	// Shape covers which rows there are and what their keys are, and Publication whether they are streamed.
	Shape, Publication Mark
	// ShapeByFile is Shape with the file of the primary key's index in place of its constraint. A wider varchar changes only the constraint,
	// and a REINDEX only the file, so the table is the same while either mark is. It is zero if that cannot be told.
	ShapeByFile Mark
	// Index changes when a lookup may find rows that it did not before.
	Index Mark
	// Parts, which are sorted, may be added to without changing a row, as partitions and enum labels are.
	Parts []Mark
	// Columns are the cached ones, in order.
	Columns []Column
}

func (v *TableVersion) hasShapeOf(old *TableVersion) bool {
	return v.Shape == old.Shape || v.ShapeByFile != 0 && v.ShapeByFile == old.ShapeByFile
}

// Column is one version of a cached column.
type Column struct {
	// Mark covers its name and how it prints.
	Mark Mark
	// Initial is the JSON member, after its comma, that the column has in each row from before it was
	// added. It is empty if that is not known, or if the column may be older than its being cached.
	Initial string
}

// Loss is which of a table's entries a change makes unusable.
type Loss uint8

// The losses, from least to most.
const (
	LosesNothing Loss = iota
	// LosesAbsences includes every list, which may lack a row too.
	LosesAbsences
	// LosesColumns is like LosesEntries, but a row needs only what Table.Added returns.
	LosesColumns
	LosesEntries
)

// Outdates says which of the entries that were stored under an earlier description must go, and why.
func (t *Table) Outdates(old *Table) (Loss, string) {
	missing := func(part Mark) bool {
		_, found := slices.BinarySearch(t.Version.Parts, part)
		return !found
	}
	columns, kept := t.Version.Columns, min(len(t.Version.Columns), len(old.Version.Columns))
	switch {
	case t.Problem != old.Problem:
		return LosesEntries, "the table has become servable, or has stopped being so"
	case !t.Version.hasShapeOf(&old.Version),
		!slices.EqualFunc(columns[:kept], old.Version.Columns, func(a, b Column) bool { return a.Mark == b.Mark }),
		slices.ContainsFunc(columns[kept:], func(c Column) bool { return c.Initial == "" }):
		return LosesEntries, "the table was altered or rewritten"
	case t.Version.Publication != old.Version.Publication:
		return LosesEntries, "the table's place in the publication changed"
	case slices.ContainsFunc(old.Version.Parts, missing):
		return LosesEntries, "a partition or an enum label was changed or removed"
	case len(columns) > kept && t.IsList():
		return LosesEntries, "a column was added"
	case len(columns) > kept:
		return LosesColumns, "a column was added, which each row gets at its next read"
	case t.Version.Index != old.Version.Index:
		return LosesAbsences, "the key's index was rebuilt, or a partition was added"
	}
	return LosesNothing, ""
}

// Added returns what to put at the end of a row's JSON object, if the table's loss since old is LosesColumns.
func (t *Table) Added(old *Table) string {
	var members strings.Builder
	for _, column := range t.Version.Columns[len(old.Version.Columns):] {
		members.WriteString(column.Initial)
	}
	return members.String()
}
