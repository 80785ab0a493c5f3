package origin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Misplaced names a row of a table that a shard has and its owner lacks. The stream shows
// such a row once, to the nodes that hold its key, so this is how other and later nodes know.
type Misplaced struct {
	Shard keyspace.Shard
	Table string
	// Key is empty once the row has gone.
	Key string
	// Lingers says that the owner had just deleted the row, so it may be a late copy, and puts only its own key in doubt.
	Lingers bool `json:",omitempty"`
	// Stranded says that the row was written during its bucket's release. It stands for other such rows, whatever the owner has.
	Stranded bool `json:",omitempty"`
	// Number counts the changes of those three.
	Number uint64
}

// Problem is why the row, or any of its table, may not be reported absent.
func (m Misplaced) Problem() string {
	if m.Stranded {
		return fmt.Sprintf("shard %d has %q, which was written during its bucket's release, so no row of %s is known to be absent; "+
			"give the new owner the writes that it lacks, and then delete the released buckets' rows from shard %[1]d", m.Shard, m.Key, m.Table)
	}
	if m.Lingers {
		return fmt.Sprintf("shard %d still has %q, which its owner has deleted", m.Shard, m.Key)
	}
	return fmt.Sprintf("shard %d has %q, and routing looks for it on a shard that does not, so no row of %s is known to be absent; "+
		"correct routing, or put the row in its place", m.Shard, m.Key, m.Table)
}

// joinMisplaced keeps the latest word for each shard and table.
func joinMisplaced(ours, others []Misplaced) (_ []Misplaced, grown bool) {
	for _, other := range others {
		i := slices.IndexFunc(ours, func(m Misplaced) bool { return m.Shard == other.Shard && m.Table == other.Table })
		if i < 0 {
			ours, grown = append(slices.Clip(ours), other), true
		} else if cmp.Or(cmp.Compare(other.Number, ours[i].Number), cmp.Compare(other.Key, ours[i].Key)) > 0 ||
			other.Number == ours[i].Number && other.Key == ours[i].Key && (ours[i].Lingers && !other.Lingers || other.Stranded && !ours[i].Stranded) {
			ours, grown = slices.Clone(ours), true
			ours[i] = other
		}
	}
	return ours, grown
}
