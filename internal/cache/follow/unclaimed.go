package follow

import (
	"cmp"
	"errors"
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

// maxUnclaimed bounds the rows that are held for a table.
const maxUnclaimed = 16 << 10

// unclaimed holds the rows that the shard has written in buckets which it does not own.
// They are copies, as for a move, or else rows that the application routes otherwise than the cache does.
type unclaimed struct {
	tables map[string]strayRows
	// written counts those writes.
	written uint64
}

// strayRows are one table's, by key.
type strayRows map[string]StrayRow

// StrayRow is a row of a bucket that its shard does not own.
type StrayRow struct {
	Key string
	// Heard is when the feed brought it.
	Heard clock.Instant
	// Crowded says that other rows were forgotten, to make room, while this one was held.
	Crowded bool

	bucket keyspace.Bucket
	// commit is Never if no other row can show that this one is a copy.
	commit wal.LSN
	number uint64
}

func (rows strayRows) oldestFirst() []StrayRow {
	return slices.SortedFunc(maps.Values(rows), func(a, b StrayRow) int { return cmp.Compare(a.number, b.number) })
}

// strays returns the rows of a key's table, or nil.
func (s *Shard) strays(key string) strayRows {
	table, _ := keyspace.TableName(key)
	return s.unclaimed.tables[table]
}

func (s *Shard) noteUnclaimed(now clock.Instant, change *origin.Change, at wal.LSN) {
	// A write from before the release is only left behind. The facts bound its position, if the claim does not give it.
	claim, had := s.Facts.Ownership.Claim(change.Bucket)
	if !claim.Owned && change.Leaves() && (!had || at > min(s.Facts.Since, cmp.Or(claim.Released, wal.Never))) {
		s.holdStray(StrayRow{Key: strings.Clone(change.Key), Heard: now, bucket: change.Bucket, commit: at})
	} else {
		delete(s.strays(change.Key), change.Key)
	}
}

func (s *Shard) holdStray(row StrayRow) {
	rows := s.strays(row.Key)
	if rows == nil {
		table, _ := keyspace.TableName(row.Key)
		rows = strayRows{}
		s.unclaimed.tables[table] = rows
	}
	s.unclaimed.written++
	row.number, row.Crowded = s.unclaimed.written, row.Crowded || rows[row.Key].Crowded
	if rows[row.Key] = row; len(rows) > maxUnclaimed {
		all := rows.oldestFirst()
		for _, r := range all {
			r.Crowded = true
			rows[r.Key] = r
		}
		s.Forget(all[:maxUnclaimed/2])
	}
}

// Forget drops rows that Unclaimed returned, unless they have been written again.
// It keeps one that the cluster remembers, since to forget that would say that it has gone.
func (s *Shard) Forget(rows []StrayRow) {
	remembered := s.knowledge.Layout().Owners.Misplaced
	for _, r := range rows {
		if held := s.strays(r.Key); held[r.Key].number == r.number &&
			!slices.ContainsFunc(remembered, func(m origin.Misplaced) bool { return m.Shard == s.id && m.Key == r.Key }) {
			delete(held, r.Key)
		}
	}
}

// Suspect takes a row that another node saw written. It reports false while the row's table cannot be routed.
func (s *Shard) Suspect(now clock.Instant, key string) bool {
	l := s.knowledge.Layout()
	bucket, err := l.Bucket(key)
	if err == nil {
		// It belongs to no commit that the feed will bring.
		s.noteUnclaimed(now, &origin.Change{Key: key, Bucket: bucket, Op: origin.Invalidate}, wal.Never)
	}
	return !unroutable(l, key, err)
}

// unroutable reports whether an error of Layout.Bucket says nothing of the row, since its table is unfit or not cached just now.
func unroutable(l *fresh.Layout, key string, err error) bool {
	table, _ := keyspace.TableName(key)
	return l.Tables[table] == nil || errors.As(err, new(fresh.TableProblem))
}

// Holds reports whether such a row is still thought to be on the shard.
func (s *Shard) Holds(key string) bool {
	_, held := s.strays(key)[key]
	return held
}

// Excuse forgets a row that has turned out to be a copy, those of its commit, and the earlier ones of its bucket.
func (s *Shard) Excuse(key string) {
	rows := s.strays(key)
	copied, held := rows[key]
	if delete(rows, key); held && copied.commit != wal.Never {
		maps.DeleteFunc(rows, func(_ string, r StrayRow) bool {
			return r.commit == copied.commit || r.commit < copied.commit && r.bucket == copied.bucket
		})
	}
}

// Vacated forgets a row that a later fill did not find on this shard. The feed does not bring every deletion.
func (s *Shard) Vacated(result *protocol.Result) {
	key := result.Entry.Key
	if rows := s.strays(key); result.Entry.System == s.next.History.System && rows[key].Heard < result.OwnHorizon {
		delete(rows, key)
	}
}

// Unclaimed returns such rows, oldest first, for each table that has any and can be routed.
func (s *Shard) Unclaimed() map[string][]StrayRow {
	found, l := map[string][]StrayRow{}, s.knowledge.Layout()
	for table, rows := range s.unclaimed.tables {
		for _, r := range rows.oldestFirst() {
			// A new routing, or a take, may have put the row in its place.
			bucket, err := l.Bucket(r.Key)
			if claim, _ := s.Facts.Ownership.Claim(bucket); err == nil && !claim.Owned {
				r.bucket = bucket
				rows[r.Key], found[table] = r, append(found[table], r)
			} else if !unroutable(l, r.Key, err) {
				delete(rows, r.Key)
			}
		}
		if len(rows) == 0 {
			delete(s.unclaimed.tables, table)
		}
	}
	return found
}
