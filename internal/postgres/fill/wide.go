package fill

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A table is wide if it has more partitions than this. A fill of it must then do nothing for each partition:
//
//   - Each lookup is planned for its key. Left to itself, the server once makes a plan for any key, which
//     opens and locks every partition.
//   - The checks that an absence needs read a row for each partition. A connection repeats them only when its sign has changed.
const mostNarrowPartitions = 16

func (l *lookup) wide() bool { return len(l.leaves) > mostNarrowPartitions }

// planForEachKey ends the statement before the lookups. It holds for the rest of their transaction.
const planForEachKey = " WHERE set_config('plan_cache_mode', 'force_custom_plan', true) IS NOT NULL"

// labelledKey is an enum in a wide table's key. The planner can pick the partition only if its parameter has the enum's own type,
// and a label that the type lacks would then fail the whole batch. So one that the plan lacks goes as NULL, which finds no row,
// and as text in one more parameter, which voids the permit if the type has gained it.
type labelledKey struct {
	// at is its place in the key.
	at     int
	labels []string
}

// labels returns those of a key column that is an enum, in order, if it is cached.
func (p Plan) labels(key KeyColumn) []string {
	if i := slices.IndexFunc(p.Columns, func(c Column) bool { return c.Number == key.Number }); i >= 0 {
		return p.Columns[i].Labels
	}
	return nil
}

// excuseSQL takes back the note of an absence if the sign is the one under which the checks last passed.
const excuseSQL = "SELECT WHERE CASE WHEN current_setting('freshet.sign') = $1::text THEN set_config('freshet.absent', '', true) IS NULL END"

// signSQL gives a value that changes whenever the table's partitions or their indexes may have.
//
// The server parses a prepared statement again once a relation that it names has been invalidated, and 'now' is fixed at
// parsing. It takes in invalidations with each lock that is new to the transaction, as that of pg_am is. So a sign that is read
// after the lookups shows what could have hidden a row from them:
//
//  1. ATTACH PARTITION sends its invalidation before it releases the default partition, for which the lookup waited.
//  2. A replica sends that of a dead index before it replays any write that the index lacks.
func (l *lookup) signSQL() string {
	var names []string
	for _, oid := range slices.Concat(unpackOIDs(l.plan.Parents), l.leaves) {
		names = append(names, fmt.Sprintf("'%d'::regclass", oid))
	}
	return "SELECT set_config('freshet.sign', 'now'::timestamptz::text, true) FROM pg_am WHERE amname = 'heap' AND (true OR ARRAY[" +
		strings.Join(names, ",") + "] IS NULL)"
}

// memory is what one session has found out about a wide table. Behind a pooler there is none.
type memory struct {
	// caughtUp says that the member has had the plan's partitions, and so cannot be behind it.
	caughtUp bool
	// sawAbsence says that the sign is worth preparing. Then sign is its SQL, and checked its value when the checks last passed.
	sawAbsence bool
	sign       string
	checked    []byte
}

// learn takes what an exchange has shown.
func (m *memory) learn(b bounds) {
	m.caughtUp = m.caughtUp || !b.otherLinks
	m.sawAbsence = m.sawAbsence || b.checkedAbsence
	if b.checkedAbsence && !b.deadIndex && !b.otherLinks {
		m.checked = b.sign
	}
}

// watch prepares a lookup's sign, once that is worth it. A sign takes megabytes on the member, so it replaces that of the table's last plan.
func (c *conn) watch(l *lookup) error {
	if l.memory == nil || !l.memory.sawAbsence || l.memory.sign != "" {
		return nil
	}
	c.task.Leave()
	for _, other := range c.lookups {
		if other.plan.OID == l.plan.OID && other.memory != nil && other.memory.sign != "" {
			name := c.prepared[other.memory.sign]
			delete(c.prepared, other.memory.sign)
			*other.memory = memory{}
			c.allow(silence)
			if err := c.pg.Deallocate(context.Background(), name); err != nil {
				return err
			}
		}
	}
	sign := l.signSQL()
	if err := c.prepareMissing(excuseSQL, sign); err != nil {
		return err
	}
	l.memory.sign = sign
	return nil
}
