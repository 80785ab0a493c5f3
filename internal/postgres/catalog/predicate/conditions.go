package predicate

import (
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/postgres/fill"
)

// unnamed is a value that no predicate has.
const unnamed = "\x00"

// Conditions restates the predicate as a look-up's, and reports whether it could.
// Domains has all the values of those columns that have few: booleans and enums.
func (p Predicate) Conditions(domains map[string][]string) ([]fill.Condition, bool) {
	terms := map[string][]node{}
	for _, term := range conjuncts(p.root) {
		tested := slices.DeleteFunc(slices.Collect(maps.Values(p.columns)), func(column string) bool { return !p.mentions(term, column) })
		if len(tested) != 1 {
			return nil, false
		}
		terms[tested[0]] = append(terms[tested[0]], term)
	}
	var conditions []fill.Condition
	for _, column := range slices.Sorted(maps.Keys(terms)) {
		c, ok := p.condition(column, terms[column], domains[column])
		if !ok {
			return nil, false
		}
		conditions = append(conditions, c)
	}
	return conditions, true
}

func conjuncts(n node) (terms []node) {
	if n.kind != "" && !n.is("and") {
		return []node{n}
	}
	for _, part := range n.arguments() {
		terms = append(terms, conjuncts(part)...)
	}
	return terms
}

// condition finds what passes all of a column's terms.
func (p Predicate) condition(column string, terms []node, domain []string) (fill.Condition, bool) {
	passes := func(s state, value string) bool {
		return all(terms, func(term node) bool { return p.holds(term, fact{column, s, value}) })
	}
	c := fill.Condition{Name: column, Null: passes(isNull, ""), NotNull: passes(isNotNull, "")}
	switch {
	case c.NotNull:
		return c, !c.Null
	case len(domain) == 0 && passes(hasValue, unnamed):
		return c, false
	case len(domain) == 0:
		domain = p.constants(node{items: terms})
	}
	for _, value := range domain {
		if passes(hasValue, value) && !slices.Contains(c.Values, value) {
			c.Values = append(c.Values, value)
		}
	}
	return c, c.Null || len(c.Values) > 0
}

func (p Predicate) constants(n node) (values []string) {
	value, known := p.text(n)
	if known {
		return []string{value}
	}
	for _, part := range slices.AppendSeq(slices.Clone(n.items), maps.Values(n.fields)) {
		values = append(values, p.constants(part)...)
	}
	slices.Sort(values)
	return values
}
