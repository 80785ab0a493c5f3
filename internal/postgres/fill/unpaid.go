package fill

import (
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// readSQL is a count of the rows that the session has read of a look-up's table, which rises within a transaction.
// An index's entry that leads to no visit of a live row counts for a fraction.
//
// It is zero for a plain table, which has one plan.
func (l *lookup) readSQL() string {
	tables := l.leaves
	if !l.plan.Partitioned {
		tables = []uint32{l.plan.OID}
	}
	if !l.countsRows() {
		return "0::bigint"
	}
	return `(SELECT coalesce(sum(pg_stat_get_xact_tuples_fetched(indexrelid) * 7 + pg_stat_get_xact_tuples_returned(indexrelid)
    + CASE WHEN indisprimary THEN (pg_stat_get_xact_tuples_fetched(indrelid) + pg_stat_get_xact_tuples_returned(indrelid)) * 8 ELSE 0 END)::bigint / 8, 0)
  FROM pg_index WHERE ` + among("indrelid", tables) + ")"
}

func (l *lookup) countsRows() bool { return l.plan.PrimaryKey != nil }

// With more partitions than this, a count for each key would outlast a batch's permits. Its keys then share what it has read.
const mostCountedForEachKey = 128

func (l *lookup) countsEachKey() bool {
	return l.countsRows() && len(l.leaves) <= mostCountedForEachKey
}

// runsAlone reports whether each key gets a transaction of its own. Keys share a debt only once, or a costly one would make others wait for good.
func (l *lookup) runsAlone() bool { return l.plansSlowly() || l.overdrawn && !l.countsEachKey() }

// read returns how many rows one of a batch's lookups has to answer for.
func (b bounds) read(lookup, lookups int) int {
	switch {
	case b.upper != 0 && len(b.counts) == 2:
		return (b.counts[1] - b.counts[0] + lookup) / lookups
	case lookup+1 < len(b.counts):
		return b.counts[lookup+1] - b.counts[lookup]
	}
	return 0
}

// unpaid returns the origin.Fill.Unpaid of a lookup that read so many rows. The best plan too reads some more than it returns:
// to find a list's end, to break ties, and to be planned.
func (l *lookup) unpaid(read int) int {
	const planning = 8
	bound := max(1, l.plan.Limit, l.plan.MaxRows)
	if read <= 2*bound+planning {
		return 0
	}
	return max(0, keyspace.Permits(read)-keyspace.Permits(bound))
}

// owe has the job's fill tell of unpaid permits, however it ends.
func (j *job) owe(permits int) {
	if done := j.done; permits > 0 {
		j.done = func(fill origin.Fill) {
			fill.Unpaid = permits
			done(fill)
		}
	}
}
