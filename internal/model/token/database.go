package token

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Database is a digest of the database system in which a writer's part was made, and of the last dump that had been restored there.
// The zero Database names none.
//
// An incarnation does not tell that: a server can have two databases under one name in turn, and an upgrade begins the timelines anew.
// A dump's restore keeps even the log, so only a position from before it shows the loss. No client merges parts of two Databases, and so none drops that position.
type Database uint32

// A Database is the leading six digits of an EPOCH field of twenty, and leaves fourteen for the rest.
const (
	leastDatabase, databases = 100_000, 79_999
	databaseUnit             = 100_000_000_000_000
)

// DatabaseOf names a database system in which no dump has been restored.
func DatabaseOf(system wal.SystemID) Database { return leastDatabase + Database(system%databases) }

// After names the database once a restore has given it a mark. The SQL function freshet.database_id does the same.
func (d Database) After(mark origin.RestoreMark) Database {
	return leastDatabase + (d-leastDatabase+Database(mark%databases))%databases
}

// Unnamed marks a queried part whose set-up may not read the database's identifier. After a restore, that set-up gives Unnamed.After its mark.
const Unnamed Database = leastDatabase

// NamesDatabase reports whether a part says in which database it was made.
func (p *Part) NamesDatabase() bool { return p.Database != 0 && (p.Exact || p.Database != Unnamed) }
