// Package column says what the strings in a row stand for, which its JSON does not: "done" is both a text and a bytea.
package column

import (
	"maps"
)

// Kinds is a set. It has several members while shards differ in a column's type.
type Kinds uint8

// The kinds. An array has that of its elements.
const (
	// Plain is any type whose strings are its text.
	Plain Kinds = 1 << iota
	// Bytes is a bytea, in base64.
	Bytes
	// JSON holds whatever its writer chose.
	JSON
	// Free is whatever its reader takes it for: a value within JSON, or a row that a test has made up.
	Free
)

// Type describes a value. A row is like a composite, and so is the set of all tables. The zero Type says nothing.
// It is immutable.
type Type struct {
	Kinds   Kinds           `json:"kinds,omitempty"`
	Members map[string]Type `json:"members,omitempty"`
}

// Or describes a value that may be of either type.
func (t Type) Or(other Type) Type {
	either := Type{Kinds: t.Kinds | other.Kinds, Members: maps.Clone(t.Members)}
	for name, member := range other.Members {
		if either.Members == nil {
			either.Members = map[string]Type{}
		}
		either.Members[name] = either.Members[name].Or(member)
	}
	return either
}

// Equal reports whether two types say the same.
func (t Type) Equal(other Type) bool {
	return t.Kinds == other.Kinds && maps.EqualFunc(t.Members, other.Members, Type.Equal)
}
