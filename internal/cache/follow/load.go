package follow

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A node with saved rows starts like any other, at the head of a keeper's log. Nothing of a file enters its history, its
// lineage or its feed, so a bad file can cost only its own rows. Those are loaded on the side:
//
//  1. The node asks the keeper that feeds it whether its log has the file's landmark, and which keys have changed since.
//  2. Once the answers reach the applied position, the node has caught up. It notes every key that the feed names from then on.
//  3. A row that neither has named is still true, and is stored like another node's copy.
//
// If the feed's course changes, the node goes back to step 1. See journal/saved-rows.md.

const (
	// reaskAge is when a question is repeated, in case its answer was lost.
	reaskAge = time.Second
	// unprovedPatience is how long a node asks again for log that could not be read. Nodes that start together may use up the senders.
	unprovedPatience = 4 * time.Second
	// loadPatience is how long a file may bring no row, before the node stops noting changes for it.
	loadPatience = time.Minute
)

// loading is the state of one shard's saved rows, from their header to their end.
type loading struct {
	saved *Saved
	// openedAt is when the header was read, and tookAt when the last rows were.
	openedAt, tookAt clock.Instant
	// unprovedAt is when a keeper first could not tell, or zero.
	unprovedAt clock.Instant
	// abandoned says why no more rows will be loaded.
	abandoned string

	question protocol.ChangedAsk
	askedAt  clock.Instant
	// The answers so far are from this stream, and were taken on this course.
	stream streamName
	course course
	// caughtUp is the applied position when they had reached it, or zero.
	caughtUp wal.LSN

	// These have changed since the place. The fence would be too coarse for that.
	keys    map[origin.KeyHash]struct{}
	filters []origin.Filter
	tables  map[string]struct{}
}

type streamName struct {
	keeper placement.NodeID
	began  clock.Instant
	// facts decide which tables' keys the stream names.
	facts protocol.FactsVersion
}

// Tally counts what became of saved rows.
type Tally struct {
	// Loaded rows are in memory, or a newer entry is. Changed ones were named by key or by table.
	// Unfit ones are of another definition, owner or slot, or from before a drop.
	Loaded, Changed, Unfit uint64
}

// BeginLoad starts to catch up on a shard's saved rows.
func (ks *Keepers) BeginLoad(now clock.Instant, saved *Saved) {
	ks.shard.loading = &loading{saved: saved, openedAt: now, tookAt: now, keys: map[origin.KeyHash]struct{}{}, tables: map[string]struct{}{},
		question: protocol.ChangedAsk{Place: saved.Place, After: saved.Place.Landmark.Through}}
	ks.poll(now)
}

// EndLoad forgets the saved rows, and lets the shard be saved again. It reports whether no table's rows were left out as a whole.
func (s *Shard) EndLoad() (everyTable bool) {
	l := s.loading
	if s.loading = nil; l == nil {
		return false
	}
	_, drops := l.saved.Drops.Merge(s.drops)
	return l.caughtUp != 0 && len(l.tables)+len(drops) == 0 && l.saved.Place.Facts == s.Facts.Version()
}

// reviewLoad returns the load, if it goes on. It starts over if the feed has left the course on which the answers came.
func (s *Shard) reviewLoad(now clock.Instant) *loading {
	l := s.loading
	if l == nil || l.abandoned != "" {
		return nil
	}
	if careless := flaw.On(flaw.SavedBreak) && l.caughtUp != 0; l.course != s.course() && !careless {
		l.startOver(s.course())
	}
	if s.next.Applied == 0 {
		l.tookAt = now // There is no feed yet, as while PostgreSQL recovers from the same power cut.
	}
	// A primary that has answered since the file was read has flushed all of its own log that a node can have applied.
	if s.incarnation.Seen > l.openedAt && s.incarnation.Held < l.saved.Place.Landmark.Through {
		l.abandon(anotherLog)
	} else if now.Sub(l.tookAt) > loadPatience {
		l.abandon("the node could not catch up on it, or read from it, for a minute")
	}
	return l
}

const anotherLog = "the shard's log does not continue the one that it was saved from, as after a restore"

func (l *loading) abandon(why string) { *l = loading{saved: l.saved, abandoned: why} }

func (l *loading) startOver(on course) {
	l.course, l.stream, l.caughtUp = on, streamName{}, 0
	l.askAfter(l.saved.Place.Landmark.Through)
}

func (l *loading) askAfter(lsn wal.LSN) {
	l.question.Number++
	l.question.After, l.askedAt = lsn, 0
}

// changedAsk returns the question for a poll, or nil. While the node has no source, both keepers get ready to answer.
func (ks *Keepers) changedAsk(now clock.Instant, k *Link) *protocol.ChangedAsk {
	l := ks.shard.reviewLoad(now)
	if l == nil || l.abandoned != "" || l.caughtUp != 0 || (ks.source != nil && ks.source != k) {
		return nil
	}
	if l.askedAt != 0 && now.Sub(l.askedAt) > reaskAge {
		l.askAfter(l.question.After)
	}
	if l.askedAt == 0 {
		l.askedAt = now
	}
	return new(l.question)
}

// takeChanged takes a report's answer, which may be nil. It must follow the report's feed.
func (ks *Keepers) takeChanged(now clock.Instant, k *Link, answer *protocol.Changed) {
	s := ks.shard
	if answer == nil {
		return
	}
	l := s.reviewLoad(now)
	if l == nil || l.abandoned != "" || l.caughtUp != 0 || answer.Number != l.question.Number {
		return
	}
	place, from := l.saved.Place.Landmark.Through, streamName{k.ID, k.stream.began, s.Facts.Version()}
	switch {
	case !ks.trusts(k) || !k.stream.joined:
		l.askAfter(l.question.After) // Only the stream that the node's position is checked against speaks for the node's log.
		return
	case answer.Finding == protocol.OtherLog:
		l.abandon(anotherLog)
		return
	case answer.Finding == protocol.Repeatable:
		l.abandon("the last commit before it was a subscription's, so the primary's restart since then could be a restore")
		return
	case answer.Finding != protocol.SameLog:
		if l.unprovedAt = cmp.Or(l.unprovedAt, now); now.Sub(l.unprovedAt) >= unprovedPatience {
			l.abandon("the log since then cannot be read; allow scouts, and keep enough WAL")
		}
		return
	case l.question.After != place && l.stream != from:
		l.startOver(l.course) // Beyond the applied position, two streams may differ.
	default:
		l.stream, l.unprovedAt = from, 0
		l.noteAnswer(answer)
		if place <= s.next.Applied && s.next.Applied <= answer.Through {
			l.caughtUp = s.next.Applied
			return
		}
		moved := answer.Through > l.question.After
		if l.askAfter(answer.Through); !moved {
			return
		}
	}
	ks.pollKeeper(now, k, 0)
}

func (l *loading) noteAnswer(answer *protocol.Changed) {
	if flaw.On(flaw.SavedChanged) {
		return
	}
	for _, key := range answer.Keys {
		l.keys[key] = struct{}{}
	}
	l.filters = append(l.filters, answer.Filters...)
	for _, change := range answer.Tables {
		l.tables[change.Table] = struct{}{}
	}
}

// notes reports whether the feed's changes must be noted. The load may be nil.
func (l *loading) notes() bool { return l != nil && l.caughtUp != 0 && !flaw.On(flaw.SavedFeed) }

func (l *loading) noteKey(key string) {
	if l.notes() {
		l.keys[origin.HashKey(keyspace.View(key))] = struct{}{}
	}
}

func (l *loading) noteFilter(filter origin.Filter) {
	if l.notes() {
		l.filters = append(l.filters, slices.Clone(filter))
	}
}

func (l *loading) noteTable(name string) {
	if l.notes() {
		l.tables[strings.Clone(name)] = struct{}{}
	}
}

func (l *loading) named(table string, key []byte) bool {
	hash := origin.HashKey(key)
	_, byKey := l.keys[hash]
	_, byTable := l.tables[table]
	return byKey || byTable || slices.ContainsFunc(l.filters, func(f origin.Filter) bool { return f.Has(hash) })
}

// TakeSaved stores those of some saved rows that are still true. It takes none unless the node has caught up, and says why if it never will.
func (ks *Keepers) TakeSaved(now clock.Instant, rows []SavedRow, tally *Tally) (taken bool, abandoned string) {
	s, layout := ks.shard, ks.shard.knowledge.Layout()
	if s.loading == nil {
		return false, "the shard has left the configuration"
	}
	l := s.reviewLoad(now)
	if l == nil || l.caughtUp == 0 || !ks.readyForSaved(layout) {
		return false, s.loading.abandoned
	}
	l.tookAt = now
	for i := range rows {
		row := &rows[i]
		table, _ := keyspace.TableName(row.Key)
		switch {
		case l.named(table, keyspace.View(row.Key)):
			tally.Changed++
		case s.insertSaved(layout, table, row):
			tally.Loaded++
		default:
			tally.Unfit++
		}
	}
	return true, ""
}

// readyForSaved reports whether rows that are stored now would count. Safety does not rest on it, but each row is offered only once.
func (ks *Keepers) readyForSaved(layout *fresh.Layout) bool {
	s := ks.shard
	reachedFloors := s.next.Applied >= max(s.next.Floor, s.Facts.Since, s.fence.from, s.fence.lapsed)
	outlivesLapse := ks.lapse.underWay() || s.vouched >= s.loading.caughtUp
	return reachedFloors && outlivesLapse && !layout.Withholds(&s.next)
}

// insertSaved offers a row that nothing has named as a copy of the applied position, and reports whether it was fit to store.
func (s *Shard) insertSaved(layout *fresh.Layout, table string, row *SavedRow) bool {
	saved, v, key := s.loading.saved, &s.next, keyspace.View(row.Key)
	known := slices.IndexFunc(saved.Tables, func(t SavedTable) bool { return t.Name == table })
	if known < 0 {
		return false
	}
	entry := protocol.Entry{
		Key: row.Key, Absent: row.Absent, TooLarge: row.TooLarge, Shard: s.id, Bucket: row.Bucket, Epoch: row.Epoch,
		System: saved.Place.System, Fingerprint: saved.Tables[known].Fingerprint, Drops: saved.Drops.Of(table).Count,
		Timeline: v.History.Timeline, Booted: v.Booted, Lower: v.Applied, Upper: v.Applied,
	}
	if flaw.On(flaw.SavedTable) {
		entry.Fingerprint = s.Facts.Catalog.FingerprintOf(table)
	} else if flaw.On(flaw.SavedDrops) {
		entry.Drops = s.drops.Of(table).Count
	}
	meta, fit := s.RecognizeCopy(layout, &entry, 0)
	if !fit {
		return false
	}
	// The row has stayed the same since the node caught up. To say so lets it outlive a failover or a lapse.
	v.Lower(key, &meta, max(s.loading.caughtUp, s.Facts.Since, layout.Route(row.Bucket).From, v.History.Began()))
	if row.Wanted {
		s.memory.Expect(key)
	}
	s.memory.Update(row.Key, func(old memory.Meta, found bool) (memory.Meta, []byte, memory.Action) {
		if found && s.live(layout, keyspace.SlotOf(key), key, &old) && v.Tracks(key, &old) {
			return old, nil, memory.Keep
		}
		return meta, row.Row, memory.Write
	})
	return true
}
