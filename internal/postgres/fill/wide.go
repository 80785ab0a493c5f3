package fill

import "slices"

// A table is wide if it has more partitions than this. A fill of it must then do nothing for each partition, but for a look-up's count of rows:
//
//   - Each lookup is planned for its key. Left to itself, the server once makes a plan for any key, which
//     opens and locks every partition.
//   - The checks that an absence needs read a row for each partition. So a connection settles after the first.
const mostNarrowPartitions = 16

func (l *lookup) wide() bool { return len(l.leaves) > mostNarrowPartitions }

// plansSlowly reports whether each lookup is planned for all of a wide table's partitions, which can outlast any permit.
// Such a lookup has a transaction of its own, and its permit need only last until that begins.
func (l *lookup) plansSlowly() bool { return l.wide() && l.plan.Unpruned }

var planForEachKey = map[string]string{"plan_cache_mode": "force_custom_plan"}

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
