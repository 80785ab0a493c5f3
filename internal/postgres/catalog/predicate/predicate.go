// Package predicate decides whether a partial index has every row that a look-up asks for.
//
// It reads the tree that the catalog stores, since to have the server print or plan it would wait for the table's lock.
// It says yes only where PostgreSQL's planner can prove the same, so it knows few tests: =, <>, IN, NOT IN, IS NULL and
// IS NOT NULL of a column, a boolean column by itself, AND and OR.
package predicate

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// Vocabulary says what the oids in a tree stand for.
type Vocabulary struct {
	// Equal and Unequal are the built-in operators = and <>.
	Equal, Unequal []uint32
	// Labels are those of enums.
	Labels map[uint32]string
}

// Predicate is an index's WHERE.
type Predicate struct {
	Vocabulary
	root    node
	columns map[uint32]string
}

// Parse reads pg_index.indpred, which is empty for an index of all rows. Columns has the names of the table's, by number.
func Parse(tree string, columns map[uint32]string, words Vocabulary) Predicate {
	return Predicate{Vocabulary: words, root: parse(tree), columns: columns}
}

// Tests reports whether the predicate looks at a column.
func (p Predicate) Tests(column string) bool { return p.mentions(p.root, column) }

func (p Predicate) mentions(n node, column string) bool {
	found := p.isColumn(n, column) || slices.ContainsFunc(n.items, func(item node) bool { return p.mentions(item, column) })
	for _, field := range n.fields {
		found = found || p.mentions(field, column)
	}
	return found
}

// FollowsFrom reports whether the predicate is true of each row that meets all the conditions.
func (p Predicate) FollowsFrom(conditions []fill.Condition) bool {
	return p.root.kind == "" || p.follows(p.root, conditions)
}

func (p Predicate) follows(n node, conditions []fill.Condition) bool {
	follows := func(part node) bool { return p.follows(part, conditions) }
	switch {
	case n.is("and"):
		return all(n.arguments(), follows)
	case n.is("or") && slices.ContainsFunc(n.arguments(), follows):
		return true
	}
	return slices.ContainsFunc(conditions, func(c fill.Condition) bool {
		return all(casesOf(c), func(known fact) bool { return p.holds(n, known) })
	})
}

// fact is one way to meet a condition.
type fact struct {
	column string
	state  state
	value  string
}

type state uint8

const (
	hasValue state = iota
	isNull
	isNotNull
)

func casesOf(c fill.Condition) (cases []fact) {
	for _, value := range c.Values {
		cases = append(cases, fact{c.Name, hasValue, value})
	}
	if c.Null {
		cases = append(cases, fact{column: c.Name, state: isNull})
	}
	if c.NotNull {
		cases = append(cases, fact{column: c.Name, state: isNotNull})
	}
	return cases
}

// longestList is the most values that the planner looks at in a proof.
const longestList = 100

func (p Predicate) holds(n node, known fact) bool {
	holds, arguments := func(part node) bool { return p.holds(part, known) }, n.arguments()
	switch {
	case n.is("and"):
		return all(arguments, holds)
	case n.is("or"):
		return slices.ContainsFunc(arguments, holds)
	case n.kind == "NULLTEST":
		wantsNull := n.number("nulltesttype") == 0
		return p.isColumn(n.fields["arg"], known.column) && wantsNull == (known.state == isNull)
	case known.state != hasValue:
		return false
	case p.isColumn(n, known.column):
		return known.value == "t"
	case len(arguments) == 0 || !p.isColumn(arguments[0], known.column):
		return false
	case n.is("not"):
		return known.value == "f"
	}
	last := arguments[len(arguments)-1].bare()
	compares := func(constant node) bool { return p.compares(known.value, n.number("opno"), constant) }
	list := last.fields["elements"].items
	switch {
	case n.kind == "OPEXPR":
		return compares(last)
	case n.kind != "SCALARARRAYOPEXPR" || len(list) == 0 || len(list) > longestList:
		return false
	case n.fields["useOr"].word == "true":
		return slices.ContainsFunc(list, compares)
	}
	return all(list, compares)
}

func (p Predicate) isColumn(n node, column string) bool {
	n = n.bare()
	return n.kind == "VAR" && p.columns[n.number("varattno")] == column
}

func (p Predicate) compares(value string, operator uint32, constant node) bool {
	other, known := p.text(constant)
	if value == other {
		return known && slices.Contains(p.Equal, operator)
	}
	return known && slices.Contains(p.Unequal, operator)
}

// integerCasts are the oids of the functions that make one width of integer from another.
var integerCasts = []uint32{313, 314, 480, 481, 714, 754}

// text returns a constant as PostgreSQL prints it.
func (p Predicate) text(n node) (text string, known bool) {
	const wordBytes, lengthBytes = 8, 4
	n = n.bare()
	if n.kind == "FUNCEXPR" && slices.Contains(integerCasts, n.number("funcid")) {
		return p.text(n.arguments()[0])
	}
	datum := n.fields["constvalue"].datum
	if len(datum) < lengthBytes {
		return "", false
	}
	word := binary.LittleEndian.Uint64(slices.Concat(datum, make([]byte, wordBytes)))
	switch n.number("consttype") {
	case pgtype.BoolOID:
		return strconv.FormatBool(word != 0)[:1], true
	case pgtype.Int2OID, pgtype.Int4OID:
		return strconv.Itoa(int(int32(word))), true
	case pgtype.Int8OID:
		return strconv.FormatInt(int64(word), 10), true
	case pgtype.TextOID, pgtype.VarcharOID:
		return string(datum[lengthBytes:]), true
	case pgtype.UUIDOID:
		text, err := keyspace.UUID.Spell(hex.EncodeToString(datum))
		return text, err == nil
	}
	text, known = p.Labels[uint32(word)]
	return text, known && n.number("consttype") >= firstUserOID
}

const firstUserOID = 16384

func all[T any](items []T, test func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !test(item) })
}
