package fresh

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// UnknownParts gets rid of token parts that name a shard or a run of a primary which this node does not know. Each makes
// its session's reads wait for a new proof, and would stay in the token until the session read from that very shard.
//
// Such a part may be of a new shard or primary, so it cannot be dropped at once. But its write happened before this
// node first saw the part, and 2 s after that every read reflects the write anyway. So UnknownParts remembers those times.
type UnknownParts struct {
	seen sightings
	// refused is the last token that had too many parts. Each key of a multi-get brings the same one.
	refused atomic.Pointer[overgrown]
}

// maxSightings bounds their memory. To forget one only has the node doubt its part for longer.
const maxSightings = 16 << 10

// sightings remembers when the node first saw each of some token parts.
type sightings struct {
	mu    sync.Mutex
	first map[partName]clock.Instant
}

type partName struct {
	shard       keyspace.Shard
	incarnation token.Incarnation
	position    wal.Position
}

// note records that a read brought a part, and returns when the first did.
func (s *sightings) note(part *token.Part, arrived clock.Instant) clock.Instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := partName{part.Shard, part.Incarnation, part.Position}
	if first, seen := s.first[name]; seen {
		return first
	}
	if s.first == nil || len(s.first) > maxSightings {
		s.first = map[partName]clock.Instant{}
	}
	s.first[name] = arrived
	return arrived
}

// shed returns the parts less the unknown ones that the staleness bound implies.
func (s *UnknownParts) shed(l *Layout, parts []token.Part, arrived clock.Instant) []token.Part {
	unknown := func(part token.Part) bool {
		v := l.View(part.Shard)
		if l.leftBehind(&part, nil) {
			return false
		} else if v == nil {
			// Another store's own nodes will shed its parts.
			return !l.alien(&part) && !l.lostWithShard(&part, nil) && !l.awaitsAccount(&part, arrived)
		}
		f, _ := v.Judge(&part, arrived)
		return f == lineage.Foreign
	}
	if !slices.ContainsFunc(parts, unknown) {
		return parts
	}
	return slices.DeleteFunc(parts, func(part token.Part) bool {
		if !unknown(part) {
			return false
		}
		first := s.seen.note(&part, arrived)
		// Until every member has answered, it may be of a primary whose loss is yet to be reported.
		v := l.View(part.Shard)
		return arrived.Sub(first) > protocol.Bound && (v == nil || v.Lineage.Unanimous >= first && !v.mayYetLose(part.Position))
	})
}

// mayYetLose reports whether the shard's log has a position that a failover could still discard.
// A part there may be of an earlier run of the primary, and its session would have to be told.
func (v *View) mayYetLose(at wal.Position) bool {
	return v.History.Contains(at) && v.Settled < at.LSN && at.LSN <= max(v.Applied, v.Lineage.Resumed())
}
