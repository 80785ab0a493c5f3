package keyspace

// Entry says what a table's key leads to.
type Entry uint8

// The kinds of entry. A table with any but the first is a look-up.
const (
	// PrimaryRow is the row with that primary key, or none.
	PrimaryRow Entry = iota
	// UniqueRow is the row with those values in other unique columns, or none.
	UniqueRow
	// List is a JSON array of the rows with those values.
	List
)

// IsLookup reports whether a write can change an entry without knowing its key.
func (t Table) IsLookup() bool { return t.Entry != PrimaryRow }

// IsList reports whether an entry is an array of rows.
func (t Table) IsList() bool { return t.Entry == List }

// Spell returns a value as a key spells it, given that or PostgreSQL's output.
func (k KeyType) Spell(value string) (string, error) { return k.canonical(value) }
