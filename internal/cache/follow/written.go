package follow

import (
	"maps"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A release reads its buckets' rows as it begins, and shows only when it commits. A row that is committed in between
// is in no checked copy. So a node keeps each bucket's last writes, and looks back at them when it hears of a release.

// The store's buckets share maxWrites evenly, but each keeps at least minWrites.
const maxWrites, minWrites = 64 << 10, 4

// maxStranded bounds a table's stranded rows, since a node may have to look for each, one a second.
const maxStranded = 256

// lastWrites are those of one bucket that the shard owns, oldest first.
type lastWrites []write

type write struct {
	key    string
	commit wal.LSN
	leaves bool
}

func (s *Shard) noteWrite(l *fresh.Layout, change *origin.Change, at wal.LSN) {
	if claim, _ := s.Facts.Ownership.Claim(change.Bucket); !claim.Owned || len(l.Shards) < 2 {
		return
	}
	last := append(s.written[change.Bucket], write{strings.Clone(change.Key), at, change.Leaves()})
	room := max(minWrites, maxWrites/max(1, len(l.Routes)))
	s.written[change.Bucket] = last[max(0, len(last)-room):]
}

// lookBack holds the newest rows of each table that were written since their bucket's release began, and puts the table's absences
// in doubt. It must come before the new claims are published, so that no read of the new owner gets ahead of it.
func (s *Shard) lookBack(now clock.Instant, ownership *origin.Ownership) {
	doubts := map[string]string{}
	for _, bucket := range slices.Sorted(maps.Keys(s.written)) {
		claim, _ := ownership.Claim(bucket)
		if claim.Owned {
			continue
		}
		seen, named := map[string]bool{}, map[string]bool{}
		for _, w := range slices.Backward(s.written[bucket]) {
			// A position past the feed's is of a log that was lost.
			if claim.Released == 0 || w.commit <= claim.Released || w.commit > s.next.Applied || seen[w.key] {
				continue
			}
			seen[w.key] = true
			// Each bucket gets a row of its own, because buckets can be cleared one by one.
			table, _ := keyspace.TableName(w.key)
			if held := len(s.unclaimed.stranded[table]); w.leaves && (held < maxUnclaimed || !named[table] && held < maxStranded) {
				named[table] = true
				s.strand(now, table, w.key)
				doubts[table] = origin.Misplaced{Shard: s.id, Table: table, Key: w.key, Stranded: true}.Problem()
			}
		}
		delete(s.written, bucket)
	}
	if len(doubts) > 0 {
		s.changeLayout(func(l *fresh.Layout) {
			all := map[string]string{}
			maps.Copy(all, l.Misplaced)
			maps.Copy(all, doubts)
			l.Misplaced = all
		})
	}
}

// noteReleases must come before the facts are adopted.
func (s *Shard) noteReleases(facts *protocol.Facts) {
	// A position past these facts is of a log that was lost.
	maps.DeleteFunc(s.unclaimed.releasedBy, func(_ keyspace.Bucket, by wal.LSN) bool { return by > facts.Since })
	for _, claim := range facts.Ownership.Claims {
		if was, _ := s.Facts.Ownership.Claim(claim.Bucket); was.Owned && !claim.Owned && claim.Released != 0 {
			s.unclaimed.releasedBy[claim.Bucket] = facts.Since
		}
	}
}

func (s *Shard) strand(now clock.Instant, table, key string) {
	if !s.unclaimed.stranded.has(table, key) {
		s.unclaimed.stranded[table] = append(s.unclaimed.stranded[table], strayRow{key: key, heard: now})
	}
}

// Stranded is like Unclaimed, for the rows that were written during their bucket's release. Only their leaving the shard
// excuses them: that the owner has one says nothing of the writes that were not kept.
func (s *Shard) Stranded() map[string][]string { return s.keysOf(s.unclaimed.stranded) }
