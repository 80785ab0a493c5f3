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
	// SoleRow is a UniqueRow among the rows that meet a where.
	SoleRow
)

// IsLookup reports whether a write can change an entry without knowing its key.
func (t Table) IsLookup() bool { return t.Entry != PrimaryRow }

// IsList reports whether an entry is an array of rows.
func (t Table) IsList() bool { return t.Entry == List }

// IsEdited reports whether rows that are not in an entry can have its key. A change then says which row it is of.
func (t Table) IsEdited() bool { return t.Entry == List || t.Entry == SoleRow }

// rowsPerPermit of a list cost a member about as much as one row by its key.
const rowsPerPermit = 4

// Permits is how much of the origin limit it takes to read an entry that has at most so many rows.
func Permits(rows int) int { return max(1, (rows+rowsPerPermit-1)/rowsPerPermit) }

// Permits is what one of the table's fills takes.
func (t Table) Permits() int { return Permits(t.MostRows) }
