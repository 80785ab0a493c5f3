package protocol

import (
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Past is what nodes have seen of a shard, and its servers no longer show. Nodes tell each other, and etcd
// keeps it for when all of them restart. It is immutable.
type Past struct {
	Census  Census
	Lineage Lineage
	Badges  Badges `json:",omitempty"`
}

// Badges are the last that a shard has had, oldest first. A restore to before its set-up leaves no trace of one,
// and its tokens would then pass for another store's. Badges is immutable.
type Badges []keyspace.Badge

// With returns the badges and some more.
func (b Badges) With(more ...keyspace.Badge) Badges {
	for _, badge := range more {
		if badge != 0 && !slices.Contains(b, badge) {
			b = append(slices.Clip(b[max(0, len(b)+1-MaxRuns):]), badge)
		}
	}
	return b
}
