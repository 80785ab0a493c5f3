package token

import "github.com/freshet/freshet/internal/model/wal"

// Database is a digest of the database system in which a writer's part was made. The zero Database names none.
//
// An incarnation does not tell that: a server can have two databases under one name in turn, and an upgrade begins the timelines anew.
type Database uint32

// A Database is the leading six digits of an EPOCH field of twenty, and leaves fourteen for the rest.
const (
	leastDatabase, databases = 100_000, 79_999
	databaseUnit             = 100_000_000_000_000
)

// DatabaseOf names a database system. The SQL function freshet.token does the same.
func DatabaseOf(system wal.SystemID) Database { return leastDatabase + Database(system%databases) }

// Unnamed marks a queried part whose set-up may not read the database's identifier.
const Unnamed Database = leastDatabase

// NamesDatabase reports whether a part says in which database it was made.
func (p *Part) NamesDatabase() bool { return p.Database != 0 && (p.Exact || p.Database != Unnamed) }
