package fill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// settleAfter is how many batches in a row pass the catalog's checks before a connection settles. Together those checks cost about
// as much as settling, so a table that is invalidated all the time costs little more than one that never settles.
const settleAfter = 16

// memory is what one session has found out about a plan, and need not ask in each batch. Behind a pooler there is none.
type memory struct {
	// caughtUp says that the member has had the plan's partitions, and so cannot be behind it. By then its identity is known.
	caughtUp bool
	identity identity
	// passed counts the batches in a row that made the catalog's checks, and found nothing.
	passed int
	// settled is from settledSQL, until the table is invalidated. It is prepared under name.
	settled, name string
	// search is from settledSearchSQL likewise, and is prepared under searchName. It is empty for a plain table.
	search, searchName string
	// planIsOld says that search is due to be parsed again: see fillsPerPlan.
	planIsOld bool
}

// searchSQL is the statement to run for each lease.
func (l *lookup) searchSQL() string {
	if l.memory == nil {
		return l.sql
	}
	return cmp.Or(l.memory.search, l.sql)
}

// learn takes what an exchange has shown, and reports whether it is time to settle.
func (l *lookup) learn(b bounds) bool {
	m := l.memory
	m.caughtUp, m.identity = m.caughtUp || !b.otherLinks, b.identity
	if b.excused {
		return m.planIsOld
	}
	if m.passed++; !b.sameKey || b.deadIndex || b.otherLinks {
		m.passed = 0
	}
	if l.wide() {
		return m.passed > 0 && b.checkedAbsence // One such check is dear, but so is the statement's memory.
	}
	return m.passed >= settleAfter
}

// settledSQL is a last statement that has the catalog's checks only once the table may have changed. It must be prepared in a
// transaction that began at the given time. A check that is merely skipped still costs the opening of its tables and indexes.
//
// The server parses a prepared statement again once a relation that it names has been invalidated, and 'now' is fixed at
// parsing. So until then the planner leaves the checks out. The server takes in invalidations with each lock that is new to the
// transaction, as that of pg_am is. So a statement that runs after the lookups has the checks if anything could have misled those:
//
//  1. A change of the key sends its invalidation before it releases the table, for which the lookup waited.
//  2. So does ATTACH PARTITION, before it releases the default partition.
//  3. A replica sends that of a dead index before it replays any write that the index lacks.
func (l *lookup) settledSQL(began string) string {
	relations := slices.Concat([]uint32{l.plan.OID}, unpackOIDs(l.plan.Parents), l.leaves)
	return l.lastSQL(parsedAgainSQL(began)) + " WHERE true OR EXISTS (SELECT FROM pg_am) OR " + namingSQL(relations)
}

// settledSearchSQL is likewise a lookup that tests its indexes only once one of them, or the table, has been invalidated.
// DROP INDEX sends that before it releases the table, and with CONCURRENTLY when it sends the one that renews the plan.
func (l *lookup) settledSearchSQL(began string) string {
	indexes := l.plan.indexes()
	if len(indexes) == 0 {
		return ""
	}
	return l.onlyIf(fmt.Sprintf("NOT %s OR %s AND (true OR %s)", parsedAgainSQL(began), l.plan.hasIndexesSQL(), namingSQL(indexes)))
}

func parsedAgainSQL(began string) string { return "'now'::timestamptz <> " + sqltext.Literal(began) }

// namingSQL is false, and has its statement parsed again when one of some relations is invalidated.
func namingSQL(relations []uint32) string { return relationsSQL(relations) + " IS NULL" }

func relationsSQL(relations []uint32) string {
	var names []string
	for _, oid := range relations {
		names = append(names, fmt.Sprintf("'%d'::regclass", oid))
	}
	return "ARRAY[" + strings.Join(names, ",") + "]::regclass[]"
}

// settle prepares a lookup's settledSQL, and then makes the checks once more, for what has changed before that.
// If anything fails, batches go on making them.
func (c *conn) settle(l *lookup) error {
	m := l.memory
	outdated := []*memory{m}
	for _, other := range c.lookups {
		// A wide table's takes megabytes on the member, so it replaces that of the table's last plan.
		if other != l && other.wide() && other.plan.OID == l.plan.OID && other.memory.settled != "" {
			outdated = append(outdated, other.memory)
		}
	}
	for _, old := range outdated {
		delete(c.prepared, old.settled)
		c.forgetSearch(old)
		old.settled, old.passed, old.planIsOld = "", 0, false
	}
	m.name, m.searchName = cmp.Or(m.name, c.newName()), cmp.Or(m.searchName, c.newName())
	began, err := c.ask(func(frontend *pgproto3.Frontend) {
		for _, old := range outdated {
			frontend.SendClose(&pgproto3.Close{ObjectType: 'S', Name: old.name})
			frontend.SendClose(&pgproto3.Close{ObjectType: 'S', Name: old.searchName})
		}
		frontend.SendQuery(&pgproto3.Query{String: signature + begin + "; SELECT now()"})
	})
	if err != nil {
		return err
	}
	c.task.Leave() // the SQL grows with the partitions
	sql, search := l.settledSQL(began), l.settledSearchSQL(began)
	checks := fmt.Sprintf("SELECT %s AND %s AND NOT %s", l.plan.sameKeySQL(), l.plan.hasIndexesSQL(), l.plan.otherLinksSQL())
	passed, err := c.ask(func(frontend *pgproto3.Frontend) {
		frontend.SendParse(&pgproto3.Parse{Name: m.name, Query: signature + sql})
		if search != "" {
			frontend.SendParse(&pgproto3.Parse{Name: m.searchName, Query: signature + search})
		}
		for _, statement := range []string{checks, "COMMIT"} {
			frontend.SendParse(&pgproto3.Parse{Query: signature + statement})
			frontend.SendBind(&pgproto3.Bind{})
			frontend.SendExecute(&pgproto3.Execute{})
		}
		frontend.SendSync(&pgproto3.Sync{})
	})
	if err == nil && passed == "t" {
		m.settled, c.prepared[sql] = sql, m.name
		if search != "" {
			m.search, c.prepared[search] = search, m.searchName
		}
	}
	return err
}

// forgetSearch has batches go back to the lookup that tests its indexes.
func (c *conn) forgetSearch(m *memory) {
	delete(c.prepared, m.search)
	m.search = ""
}

// ask makes a round trip whose reply has one value.
func (c *conn) ask(write func(*pgproto3.Frontend)) (value string, err error) {
	err = c.roundTrip(write, func(message pgproto3.BackendMessage) {
		if row, ok := message.(*pgproto3.DataRow); ok && len(row.Values) == 1 {
			value = string(row.Values[0])
		}
	})
	return value, err
}
