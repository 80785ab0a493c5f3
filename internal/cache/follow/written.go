package follow

import (
	"maps"
	"strings"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A release reads its buckets' rows as it begins, and shows only when it commits. A row that is committed in between
// is in no checked copy. So a node keeps each bucket's last writes, and looks back at them when it hears of a release.

// The store's buckets share maxWrites evenly, but each keeps at least minWrites.
const maxWrites, minWrites = 64 << 10, 4

// lastWrites are those of one bucket that the shard owns, oldest first.
type lastWrites struct {
	writes []write
	// forgotten is the commit of the newest write that is no longer held.
	forgotten wal.LSN
}

type write struct {
	key    string
	commit wal.LSN
	leaves bool
}

func (s *Shard) noteWrite(l *fresh.Layout, change *origin.Change, at wal.LSN) {
	if claim, _ := s.Facts.Ownership.Claim(change.Bucket); !claim.Owned || len(l.Shards) < 2 {
		return
	}
	last := s.written[change.Bucket]
	last.writes = append(last.writes, write{strings.Clone(change.Key), at, change.Leaves()})
	if surplus := len(last.writes) - max(minWrites, maxWrites/max(1, len(l.Routes))); surplus > 0 {
		last.forgotten, last.writes = last.writes[surplus-1].commit, last.writes[surplus:]
	}
	s.written[change.Bucket] = last
}

// lookBack puts in doubt the rows that were written since their bucket's release began. It must come before the
// new claims are published, so that no read of the new owner gets ahead of it.
func (s *Shard) lookBack(now clock.Instant, ownership *origin.Ownership) {
	doubts := map[string]string{}
	for bucket, last := range s.written {
		claim, _ := ownership.Claim(bucket)
		if claim.Owned {
			continue
		}
		delete(s.written, bucket)
		// A position past the feed's is of a log that was lost.
		missed := func(commit wal.LSN) bool {
			return claim.Released != 0 && claim.Released < commit && commit <= s.next.Applied
		}
		for _, w := range last.writes {
			switch table, _ := keyspace.TableName(w.key); {
			case !missed(w.commit):
			case w.leaves:
				s.holdStray(StrayRow{Key: w.key, Heard: now, Crowded: missed(last.forgotten), bucket: bucket, commit: wal.Never})
				doubts[w.key] = origin.Misplaced{Shard: s.id, Table: table, Key: w.key, Lingers: true}.Problem()
			default:
				delete(s.strays(w.key), w.key)
				delete(doubts, w.key)
			}
		}
	}
	if len(doubts) > 0 {
		s.changeLayout(func(l *fresh.Layout) {
			maps.Copy(doubts, l.Lingering)
			l.Lingering = doubts
		})
	}
}
