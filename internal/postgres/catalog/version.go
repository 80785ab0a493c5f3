package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/row"
)

func mark(values ...any) origin.Mark {
	return origin.Mark(xxhash.Sum64(fmt.Appendf(nil, "%#v", values)))
}

// markNumbers is a mark that is cheap enough to make for each partition.
func markNumbers(numbers ...uint64) origin.Mark {
	bytes := make([]byte, 0, 32)
	for _, n := range numbers {
		bytes = binary.LittleEndian.AppendUint64(bytes, n)
	}
	return origin.Mark(xxhash.Sum64(bytes))
}

// version picks from the facts those that a table's cached rows depend on. It leaves out whatever
// cannot change a value unless the table is also rewritten into a new file, such as a varchar's length.
func (f *facts) version(t *table, tree []relationFact) origin.TableVersion {
	v := f.marks(t, tree)
	if root := tree[0]; root.Kind == ordinaryTable { // a wider varchar rebuilds the partitions' indexes
		root.KeyOID = root.IndexFile
		v.ShapeByFile = f.marks(t, []relationFact{root}).Shape
	}
	return v
}

func (f *facts) marks(t *table, tree []relationFact) origin.TableVersion {
	v := origin.TableVersion{Shape: mark(t.keys, t.plan.Relation, t.plan.Whole)}
	for i, r := range tree {
		v.Index = markNumbers(uint64(v.Index), uint64(r.OID), uint64(r.IndexFile))
		part := markNumbers(uint64(r.OID), xxhash.Sum64String(r.Link), uint64(r.File), uint64(r.KeyOID))
		for _, at := range slices.Concat(t.relations[i].KeyAt, t.relations[i].PrimaryKeyAt) {
			part = markNumbers(uint64(part), uint64(at))
		}
		switch {
		case i == 0:
			v.Shape = mark(v.Shape, part)
		case f.published[tree[0].OID].ViaRoot:
			// The stream then hides a partition's replica identity, which may be changed and restored.
			v.Parts = append(v.Parts, mark(part, r.Changed, r.IdentityChanged))
		case r.Listing == "":
			v.Parts = append(v.Parts, part)
		default:
			v.Parts = append(v.Parts, markNumbers(uint64(part), xxhash.Sum64String(r.Listing)))
		}
	}
	for i, column := range t.columns {
		own := origin.TableVersion{Shape: mark(column.Number, column.Name, column.Type)}
		f.addType(&own, column.Type)
		v.Parts = append(v.Parts, own.Parts...)
		v.Columns = append(v.Columns, origin.Column{Mark: own.Shape, Initial: f.initial(t, i, tree)})
	}
	for _, column := range slices.Concat(t.key, t.primaryKey) {
		v.Shape = mark(v.Shape, column.Number, column.Name, column.Type)
		f.addType(&v, column.Type)
		// A rename waits for no writer, whose change then comes under the wrong key: as good as unpublished.
		if labels := f.used[column.Type].Labels; len(labels) > 0 {
			v.Publication = mark(v.Publication, labels)
		}
	}
	f.addSelection(&v, t)
	slices.Sort(v.Parts)
	v.Parts = slices.Compact(v.Parts)
	return v
}

// addSelection adds what decides which rows are in a look-up's entries.
func (f *facts) addSelection(v *origin.TableVersion, t *table) {
	for _, column := range t.plan.Order {
		v.Shape = mark(v.Shape, column)
	}
	if t.plan.Bare {
		v.Shape = mark(v.Shape, "bare")
	}
	for i, column := range t.tested {
		condition, labels := t.plan.Where[i], f.labels(column.Type)
		v.Shape = mark(v.Shape, condition, column.Type)
		// As for a key's label: a writer's row would be tested under the wrong name.
		for j := range condition.Labels {
			v.Publication = mark(v.Publication, labels[condition.Values[j]])
		}
	}
	for _, index := range t.indexes {
		v.Index = markNumbers(uint64(v.Index), uint64(index.OID), uint64(index.File))
	}
}

// initial returns a column's origin.Column.Initial. It goes by the value that PostgreSQL gives rows which
// lack the column, never by the default, which may have changed since. Each partition has its own.
func (f *facts) initial(t *table, index int, tree []relationFact) string {
	column, id := t.plan.Columns[index], t.columns[index].Type
	var values []string
	for _, r := range tree {
		if r.Kind == ordinaryTable {
			value, has := f.keys[r.OID].Missing[column.Name]
			if !has {
				value = "{NULL}"
			}
			values = append(values, value)
		}
	}
	if !t.plan.Whole || len(slices.Compact(values)) != 1 {
		return ""
	}
	member, _ := row.SoleMember(column.Column, f.types[id].Delimiter, []byte(values[0])) // empty if the value is unknown
	return member
}

// addType adds a type, and all that it is made of.
func (f *facts) addType(v *origin.TableVersion, id oid) {
	used, ok := f.used[id]
	if !ok {
		return // built-in types never change
	}
	v.Shape = mark(v.Shape, id, used.Fields)
	for _, label := range used.Labels {
		v.Parts = append(v.Parts, mark(label))
	}
	t := f.types[id]
	f.addType(v, t.Base)
	f.addType(v, t.Element)
	if t.Bound != 0 {
		// A fill cannot check the labels inside a range's text, so there a new one counts too.
		var bound origin.TableVersion
		f.addType(&bound, t.Bound)
		v.Shape = mark(v.Shape, bound)
	}
	for _, field := range t.Fields {
		f.addType(v, field.Type)
	}
}

// publicationMark covers the catalog rows that decide whether a table's changes are streamed.
func (f *facts) publicationMark(tree []relationFact) (m origin.Mark) {
	for _, r := range tree {
		if published, ok := f.published[r.OID]; ok {
			m = mark(m, published)
		}
		if by := f.listedBy[r.OID]; by != "" {
			m = mark(m, by)
		}
		if f.listedLate(r) {
			m = markNumbers(uint64(m), xxhash.Sum64String(r.Listing))
		}
	}
	return m
}

// vouchingFormat is the first format of the set-up whose listings can be Vouched.
const vouchingFormat = 6

// listedLate reports whether a partition may have had writers before its listing. It had none if the transaction that attached it listed it.
func (f *facts) listedLate(r relationFact) bool {
	const widestTransaction = 1 << 24 // how far a subtransaction's id may be past its parent's
	listed, err := strconv.ParseUint(r.Listing, 10, 32)
	if err != nil {
		return false // It has no listing.
	}
	attached, _ := strconv.ParseUint(r.Link, 10, 32)
	// A dump brings the word for a listing along, but makes that after the attachment.
	underSavepoint := uint32(attached-listed) <= widestTransaction && (r.Vouched || f.shard.Format < vouchingFormat)
	return r.Unlisted || (listed != attached && !underSavepoint)
}
