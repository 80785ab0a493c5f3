package probe

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
)

// A notice is a shared advisory lock by which a keeper tells others a value. Any role can take that lock first, and for itself.
// The keeper then takes a spare one with a single key, which nobody can guess. Its upper half is random, but leaves
// the same remainder as the notice's key, and its lower half is the value.
type notice struct {
	key, value int32
	spare      int64
}

const spareDivisor = 4093

// fromNotices leaves out the locks of all but WAL senders, since any role can take one.
const fromNotices = `FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock' AND pid IN (SELECT pid FROM pg_stat_get_wal_senders())`

var errUnposted = errors.New("other sessions hold the advisory locks that a keeper needs; end those in pg_locks")

func newNotice(key, value int32) notice {
	upper := rand.Int64N(math.MaxInt32/spareDivisor)*spareDivisor + int64(key%spareDivisor)
	return notice{key, value, upper<<32 | int64(uint32(value))}
}

// postSQL and withdrawSQL are true if they work.
func (n notice) postSQL() string     { return n.eitherSQL("pg_try_advisory_lock_shared") }
func (n notice) withdrawSQL() string { return n.eitherSQL("pg_advisory_unlock_shared") }

func (n notice) eitherSQL(function string) string {
	return fmt.Sprintf("CASE WHEN %[1]s(%d, %d) THEN true ELSE %[1]s(%[4]d) END", function, n.key, n.value, n.spare)
}

// hasKey is true of a row of fromNotices whose objid is the value of a notice with some key.
func hasKey(key int32) string {
	return fmt.Sprintf("CASE objsubid WHEN 2 THEN classid = %d ELSE classid::bigint %% %d = %d END", key, spareDivisor, key%spareDivisor)
}

// replaceSQL posts notices, and then withdraws others. It gives one row, for takePosted.
func replaceSQL(old, next []notice) string {
	posted, withdrawn := "true", ""
	for _, n := range next {
		posted += " AND " + n.postSQL()
	}
	for _, n := range old {
		withdrawn += ", " + n.withdrawSQL()
	}
	return "SELECT " + posted + ", ARRAY[true" + withdrawn + "];"
}

// takePosted ends a session whose notices nobody would see.
func (p *Prober) takePosted(r *reply) error {
	if r.row(2)[0] != "t" {
		p.Close()
		return errUnposted
	}
	return nil
}
