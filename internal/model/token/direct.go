package token

import (
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// noShard is a number that no store has.
const noShard keyspace.Shard = math.MaxUint16

// AfterDirectRead returns what to add to a session's token once the session has read straight from a database, at a
// position that nobody knows. It is an open part of no shard. A node answers a read that brings such a part only
// under a new proof, never reports it lost, and drops it 2 s after first seeing it.
//
// Nodes tell such parts apart by their LSN, and merging keeps the highest. So each needs a new and higher one, which is all that the time is for.
func AfterDirectRead(held string, now time.Time) string {
	// Sixty bits stay clear of the badge.
	lsn := wal.LSN(now.UnixNano() >> 3)
	parts, _ := Parse(nil, []byte(held)) // A node refuses a token that cannot be read.
	for _, part := range parts {
		if part.OfDirectRead() {
			lsn = max(lsn, part.Position.LSN+1)
		}
	}
	return string(Append(nil, []Part{{Kind: DirectRead, Shard: noShard, Incarnation: IncarnationOf(0), Position: wal.Position{LSN: lsn}}}))
}

// OfDirectRead reports whether AfterDirectRead made a part.
func (p *Part) OfDirectRead() bool { return p.Kind == DirectRead }

// Seen reports whether a node made a part, for a row that had changed within the staleness bound, or whose change the primary did not show yet.
func (p *Part) Seen() bool { return !p.Exact && !p.Open() && !p.Queried() }

// Queried reports whether package rollout made a part, for all that an application's own query may have shown. Unlike a node's, it names its database.
func (p *Part) Queried() bool { return !p.Exact && !p.Open() && p.Database != 0 }

// Seen returns those parts of a token.
func Seen(held string) []Part {
	parts, _ := Parse(nil, []byte(held)) // A node refuses a token that cannot be read.
	return slices.DeleteFunc(parts, func(p Part) bool { return !p.Seen() })
}
