package fill

import "github.com/jackc/pgx/v5/pgproto3"

// A look-up's statement is parsed again after this many fills. Several indexes may fit it, and the server keeps its choice until the next ANALYZE:
//
//  1. Tomorrow's partition is analyzed while it is empty. All indexes cost the same, and the plan for a rider's last trips takes that of the time alone.
//  2. At midnight it begins to fill. Each miss now reads the whole partition.
//
// A new plan goes by the table's present size. To count fills, and not time, makes that soonest where it matters most.
const fillsPerPlan = 1000

// keepsPlan reports whether the server could go on using a bad plan for a lookup.
func (c *conn) keepsPlan(l *lookup) bool { return l.plan.PrimaryKey != nil && !c.pooled && !l.wide() }

// replanIfDue adds to the next round trip what replaces a lookup's statement.
func (c *conn) replanIfDue(l *lookup) {
	if c.keepsPlan(l) && c.fills[l.sql] >= fillsPerPlan {
		name, frontend := c.prepared[l.sql], c.pg.Frontend()
		frontend.SendClose(&pgproto3.Close{ObjectType: 'S', Name: name})
		frontend.SendParse(&pgproto3.Parse{Name: name, Query: signature + l.sql})
		c.forgetSearch(l.memory)
		l.memory.planIsOld = true
	}
}

// countFills follows a round trip. One that failed may have closed the statement, which must then stay due.
func (c *conn) countFills(l *lookup, fills int, failure error) {
	if !c.keepsPlan(l) {
		return
	}
	if failure == nil && c.fills[l.sql] >= fillsPerPlan {
		c.fills[l.sql] = 0
	}
	c.fills[l.sql] += fills
}
