package probe

import (
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const prepareConfirmationsSQL = `PREPARE freshet_confirmations AS
SELECT ARRAY(SELECT ARRAY[pid::text, coalesce(flushed, '0/0')::text, passed_over::text] FROM freshet.confirmations());`

// confirmationsSQL asks a primary what it knows of the standbys that its commits may wait for. It is
// prepared at its first use, since a shard that is not set up lacks the function.
func (s *connection) confirmationsSQL() (sql string) {
	if !s.confirmationsPrepared {
		sql, s.confirmationsPrepared = prepareConfirmationsSQL, true
	}
	return sql + "EXECUTE freshet_confirmations"
}

// takeConfirmations adds the row of confirmationsSQL to the list.
func (s *standbys) takeConfirmations(r *reply) {
	const columns = 3
	values := strings.FieldsFunc(r.row(1)[0], func(c rune) bool { return strings.ContainsRune("{,}", c) })
	if len(values)%columns != 0 {
		r.err = errShape
		return
	}
	s.list, s.subscribers = slices.Clone(s.list), slices.Clone(s.subscribers) // samples share the last
	for row := range slices.Chunk(values, columns) {
		pid := origin.PID(r.number(row[0]))
		for _, list := range [][]origin.Standby{s.list, s.subscribers} {
			if i := slices.IndexFunc(list, func(listed origin.Standby) bool { return listed.PID == pid }); i >= 0 {
				list[i].Flushed, list[i].PassedOver = r.lsn(row[1]), row[2] == "true"
			}
		}
	}
}

// haveConfirmed reports whether every standby has caught up, and confirmed the log up to a position.
func (s *standbys) haveConfirmed(lsn wal.LSN) bool {
	return !slices.ContainsFunc(slices.Concat(s.list, s.subscribers), func(c origin.Standby) bool { return c.PassedOver || c.Flushed < lsn })
}
