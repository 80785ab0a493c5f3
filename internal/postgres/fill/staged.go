package fill

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
)

// No timer ends a backend that waits to write to a Unix socket, so a frozen node's rows would keep their table locked.
// There a batch is staged: its lookups are cursors that outlive their transaction, and a second one sends their rows.

// mayBeAbsentSQL has the last statement make the checks that an absence needs.
const mayBeAbsentSQL = "SET LOCAL freshet.absent = on"

// stage adds a batch's lookups to the next round trip. It returns how many statements come before the first one's rows.
func (c *conn) stage(l *lookup, parameters [][][]byte) (statements int) {
	add := func(sqls ...string) {
		for _, sql := range sqls {
			c.add(sql, nil, nil, allBinary)
		}
		statements += len(sqls)
	}
	add("CLOSE ALL", "SET LOCAL cursor_tuple_fraction = 1") // a batch that failed may have left its cursors
	for i, values := range parameters {
		// A cursor takes its snapshot before it locks partitions, and one that is rewritten in between would look empty.
		if l.plan.Partitioned {
			c.bind(l.sql, values, l.formats, nil)
		}
		c.add(fmt.Sprintf("DECLARE freshet_%d NO SCROLL CURSOR WITH HOLD FOR %s", i, l.sql), values, l.formats, nil)
	}
	// These two checks need the lookups' locks. The last statement makes the others, since a value is printed only as it is sent.
	add("SELECT "+l.plan.sameKeySQL()+", "+deadIndexSQL(l.indexesSQL()), "COMMIT", begin, transactionSettings, mayBeAbsentSQL)
	for i := range parameters {
		c.add(fmt.Sprint("FETCH ALL FROM freshet_", i), [][]byte{}, nil, nil)
	}
	return statements + len(parameters)
}

// takeStaging follows the replies to those statements.
func (r *results) takeStaging(message pgproto3.BackendMessage) {
	switch message := message.(type) {
	case *pgproto3.DataRow:
		if len(message.Values) == 2 {
			r.otherKey, r.deadIndex = !isTrue(message.Values[0]), isTrue(message.Values[1])
		}
	case *pgproto3.CommandComplete:
		r.staging--
	}
}
