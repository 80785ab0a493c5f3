package probe

import (
	"github.com/freshet/freshet/internal/model/origin"
)

// shareKeys has the two keys of each share's advisory lock, which pg_locks shows as classid and objid. The first spells FRSH.
var shareKeys = [origin.Shares]string{"1179800392, 2", "1179800392, 3"}

// lockSQL has a statement for each share whose lock is to change, which gives one row with whether it
// worked. No lock is taken while it is held, because advisory locks stack.
func lockSQL(held, wanted origin.Locks) (sql string) {
	for share, keys := range shareKeys {
		switch {
		case wanted[share] && !held[share]:
			sql += "SELECT pg_try_advisory_lock(" + keys + ");"
		case held[share] && !wanted[share]:
			sql += "SELECT pg_advisory_unlock(" + keys + ");"
		}
	}
	return sql
}
