package probe

import (
	"strconv"

	"github.com/freshet/freshet/internal/model/origin"
)

// Each share has an advisory lock, whose two keys pg_locks shows as classid and objid. The first spells FRSH.
// A keeper tries for the other's share with every regular probe, so these are prepared, and have no parameter to plan for.
const prepareLocksSQL = `
PREPARE freshet_lock_0 AS SELECT pg_try_advisory_lock(1179800392, 2); PREPARE freshet_unlock_0 AS SELECT pg_advisory_unlock(1179800392, 2);
PREPARE freshet_lock_1 AS SELECT pg_try_advisory_lock(1179800392, 3); PREPARE freshet_unlock_1 AS SELECT pg_advisory_unlock(1179800392, 3);`

// lockSQL has a statement for each share whose lock is to change, which gives one row with whether it
// worked. No lock is taken while it is held, because advisory locks stack.
func lockSQL(held, wanted origin.Locks) (sql string) {
	for share := range origin.Shares {
		switch {
		case wanted[share] && !held[share]:
			sql += "EXECUTE freshet_lock_" + strconv.Itoa(share) + ";"
		case held[share] && !wanted[share]:
			sql += "EXECUTE freshet_unlock_" + strconv.Itoa(share) + ";"
		}
	}
	return sql
}

// takeLocks reads the rows of lockSQL.
func (s *connection) takeLocks(r *reply, wanted origin.Locks) {
	for share := range wanted {
		if wanted[share] != s.locked[share] {
			s.locked[share] = r.row(1)[0] == "t" && wanted[share]
		}
	}
}
