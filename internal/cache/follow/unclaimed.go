package follow

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// maxUnclaimed is enough that a copy is not known only by rows which its source has since deleted.
const maxUnclaimed = 16

// unclaimed holds, by table, the newest rows that the shard has written in buckets which it does not own, oldest first.
// They are copies, as for a move, or else rows that the application routes otherwise than the cache does.
type unclaimed struct {
	tables strayTables
	// stranded are kept apart, so that no copy can push them out.
	stranded strayTables
	// releasedBy bounds the commit of each release that the node saw happen. Its news can overtake the writes that came while it ran.
	releasedBy map[keyspace.Bucket]wal.LSN
}

type strayTables map[string][]strayRow

type strayRow struct {
	key    string
	bucket keyspace.Bucket
	commit wal.LSN
	// heard is when the feed brought it.
	heard clock.Instant
	// crowded says that an older row was forgotten, to make room, while this one was held.
	crowded bool
}

func (s *Shard) noteUnclaimed(now clock.Instant, change *origin.Change, at wal.LSN) {
	table, _ := keyspace.TableName(change.Key)
	if !change.Leaves() {
		s.unclaimed.stranded.forget(table, func(r strayRow) bool { return r.key == change.Key })
	}
	rows, known := s.unclaimed.tables[table]
	same := func(r strayRow) bool { return r.key == change.Key }
	i := slices.IndexFunc(rows, same)
	crowded := i >= 0 && rows[i].crowded
	rows = slices.DeleteFunc(rows, same)
	// A write from before the release is only left behind. The facts bound its position, if the claim does not give it.
	claim, had := s.Facts.Ownership.Claim(change.Bucket)
	if !claim.Owned && change.Leaves() && (!had || at > min(s.Facts.Since, cmp.Or(claim.Released, wal.Never))) {
		rows = append(rows, strayRow{key: strings.Clone(change.Key), bucket: change.Bucket, commit: at, heard: now, crowded: crowded})
		if len(rows) > maxUnclaimed {
			oldest := 0
			if slices.ContainsFunc(s.knowledge.Layout().Owners.Misplaced, func(m origin.Misplaced) bool { return m.Shard == s.id && m.Key == rows[0].key }) {
				oldest++ // To forget the row that the cluster remembers would say that it has gone.
			}
			rows = slices.Delete(rows, oldest, oldest+1)
			for i := range rows {
				rows[i].crowded = true
			}
		}
	} else if !known {
		return
	}
	s.unclaimed.tables[strings.Clone(table)] = rows
}

// Suspect takes a row that another node saw written. It reports false while the row's table cannot be routed.
func (s *Shard) Suspect(now clock.Instant, m origin.Misplaced) bool {
	l, key := s.knowledge.Layout(), m.Key
	bucket, err := l.Bucket(key)
	if err == nil && m.Stranded {
		s.strand(now, m.Table, key)
	} else if err == nil {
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
	table, _ := keyspace.TableName(key)
	return s.unclaimed.tables.has(table, key) || s.unclaimed.stranded.has(table, key)
}

func (u strayTables) has(table, key string) bool {
	return slices.ContainsFunc(u[table], func(r strayRow) bool { return r.key == key })
}

func (u strayTables) forget(table string, gone func(strayRow) bool) {
	if rows, known := u[table]; known {
		u[strings.Clone(table)] = slices.DeleteFunc(rows, gone)
	}
}

// Excuse forgets a row that has turned out to be a copy, those of its commit, and the earlier ones of its bucket.
// It says nothing of other rows that may have been written during their bucket's release.
func (s *Shard) Excuse(key string) {
	table, _ := keyspace.TableName(key)
	rows := s.unclaimed.tables[table]
	if i := slices.IndexFunc(rows, func(r strayRow) bool { return r.key == key }); i >= 0 {
		copied := rows[i]
		s.unclaimed.tables[table] = slices.DeleteFunc(rows, func(r strayRow) bool {
			if r.commit <= s.unclaimed.releasedBy[r.bucket] {
				return r.key == key
			}
			return r.commit == copied.commit || r.commit < copied.commit && copied.commit != wal.Never && r.bucket == copied.bucket
		})
	}
}

// Vacated forgets a row that a later fill did not find on this shard. The feed does not bring every deletion.
func (s *Shard) Vacated(result *protocol.Result) {
	table, _ := keyspace.TableName(result.Entry.Key)
	if result.Entry.System == s.next.History.System {
		gone := func(r strayRow) bool { return r.key == result.Entry.Key && r.heard < result.OwnHorizon }
		s.unclaimed.tables.forget(table, gone)
		s.unclaimed.stranded.forget(table, gone)
	}
}

// Crowded reports whether the table may have more such rows than Unclaimed names.
func (s *Shard) Crowded(table string) bool {
	return slices.ContainsFunc(s.unclaimed.tables[table], func(r strayRow) bool { return r.crowded })
}

// Unclaimed returns the keys of such rows, oldest first, for each table that has any and can be routed.
func (s *Shard) Unclaimed() map[string][]string { return s.keysOf(s.unclaimed.tables) }

func (s *Shard) keysOf(held strayTables) map[string][]string {
	keys, l := map[string][]string{}, s.knowledge.Layout()
	for table, rows := range held {
		kept := rows[:0]
		for _, r := range rows {
			// A new routing, or a take, may have put the row in its place.
			bucket, err := l.Bucket(r.key)
			if claim, _ := s.Facts.Ownership.Claim(bucket); err == nil && !claim.Owned {
				r.bucket = bucket
				kept, keys[table] = append(kept, r), append(keys[table], r.key)
			} else if unroutable(l, r.key, err) {
				kept = append(kept, r)
			}
		}
		if held[table] = kept; len(kept) == 0 {
			delete(held, table)
		}
	}
	return keys
}
