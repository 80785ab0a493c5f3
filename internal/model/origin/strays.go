package origin

import "github.com/freshet/freshet/internal/model/keyspace"

// Strays says where a table may have rows on a shard that does not own them. Those are copies, as for a move,
// or rows that the application routes otherwise than the cache does. What a move left behind is not among them.
type Strays struct {
	Table string
	// Anywhere says that any bucket is worth a look. Unscanned says that Buckets has only those that have been noticed so far.
	Anywhere, Unscanned bool
	// Buckets is sorted.
	Buckets keyspace.Buckets
}

// Scan asks a member for the next stretch of a table's keys.
type Scan struct {
	Member    int
	Table     *Table
	Ownership *Ownership
	// After is the last stretch's Last, or nil at the start of the table.
	After []string
	// Keys is how many may be read, and none from Void on.
	Keys int
	Void ServerTime
}

// Stretch is what a Scan found in the buckets that the shard does not own.
type Stretch struct {
	// Buckets has those with a row. The value is false if all of them look left behind by a move.
	Buckets map[keyspace.Bucket]bool
	// Last has the columns of the last key, or is nil at the end of the table.
	Last []string
}
