package probe

import (
	"fmt"

	"github.com/freshet/freshet/internal/origin"
)

// The locks' two keys are what pg_locks shows as classid and objid. The first spells FRSH.
//
// Earlier releases spend the whole limit under an exclusive lock on wholeKeys. Each share comes
// with a shared lock on it, so that they and this release keep each other out.
const wholeKeys = "1179800392, 1"

var shareKeys = [origin.Shares]string{"1179800392, 2", "1179800392, 3"}

// Each gives one row, which starts with whether it worked.
const (
	takeSQL = `SELECT CASE WHEN NOT pg_try_advisory_lock(%[1]s) THEN false
  WHEN pg_try_advisory_lock_shared(` + wholeKeys + `) THEN true ELSE NOT pg_advisory_unlock(%[1]s) END;`
	releaseSQL = `SELECT pg_advisory_unlock(%s), pg_advisory_unlock_shared(` + wholeKeys + `);`
)

// lockSQL has a statement for each share whose lock is to change. None is taken while it is
// held, because advisory locks stack.
func lockSQL(held, wanted origin.Locks) (sql string) {
	for share, keys := range shareKeys {
		switch {
		case wanted[share] && !held[share]:
			sql += fmt.Sprintf(takeSQL, keys)
		case held[share] && !wanted[share]:
			sql += fmt.Sprintf(releaseSQL, keys)
		}
	}
	return sql
}
