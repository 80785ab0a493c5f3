package pgmodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Receipt is what an application has after a commit was acknowledged.
type Receipt struct {
	Record *Record
	// Position is the flush LSN a moment later, Epoch the shard's and Booted the primary's.
	// They make a token.
	Position wal.Position
	Recorded bool
	Epoch    keyspace.Epoch
	Booted   origin.ServerTime
}

// commit is a transaction between its flush and the moment it shows.
type commit struct {
	record *Record
	before contents
	done   func(Receipt)
	// finishing says that it has stopped waiting for a replica.
	finishing bool
	// stall is how much longer than others it takes to show.
	stall time.Duration
}

const minRecordBytes = 32

// append flushes a record on a primary.
func (m *Member) append(r *Record) {
	m.insert(r)
	m.flush()
}

// insert adds a record to a primary's log. Fields that are unset carry over from the last one.
func (m *Member) insert(r *Record) {
	last := m.tip()
	r.Shard, r.Lost, r.flushed = m.shard, m != m.shard.Primary, m.loop.Now()
	r.SeemedSafe = r.Lost && m.shard.Primary.barred
	if m == m.shard.Unheard {
		r.Regained = unnoticed
	}
	m.shard.diverged = m.shard.diverged || r.Lost && !m.beside
	// With few sizes, the two sides of a fork often end records at the very same LSN.
	r.End = last.End + minRecordBytes*wal.LSN(1+m.loop.IntN(2))
	m.identify(r)
	r.open = slices.DeleteFunc(slices.Clone(last.open), func(t *Transaction) bool { return t == r.ends || t.member != m || t.run != m.run })
	r.tickets = cmp.Or(r.tickets, last.tickets)
	if r.history == nil {
		r.history = last.history
	}
	if r.after.catalog == nil {
		r.after = last.after
	}
	r.notes, r.guardedFrom, r.Run = last.notes, last.guardedFrom, token.IncarnationOf(m.started)
	if last.after.interlock.seal == 0 && r.after.interlock.seal != 0 {
		r.notes, r.guardedFrom = m.notes(), last.End
	} else if m.noting {
		r.notes = m.notes()
	}
	m.noting = false
	if p := last.after.interlock.prepared; p != nil && p.run != m.run && r.after.interlock.prepared == nil {
		m.shard.obscureRun = true
	}
	m.log, m.partial = append(m.log, r), 0
	m.shown = len(m.log)
}

func (m *Member) writable() bool { return m.primary && m.active() }

// WriteElsewhere logs a record that concerns no cached table.
func (m *Member) WriteElsewhere() {
	if m.writable() {
		m.append(&Record{})
	}
}

// FlushPartOfRecord leaves the flush LSN inside a record, as a large open transaction can.
func (m *Member) FlushPartOfRecord() {
	if m.writable() {
		m.partial, m.shard.diverged = minRecordBytes/2, true
		m.flush()
	}
}

// ForceRecord logs the running transactions.
func (m *Member) ForceRecord() {
	if m.writable() {
		m.append(&Record{kind: runningXacts})
	}
}

// blocked reports whether a waiting commit holds the table or the key. A nil key is the table.
func (m *Member) blocked(key *Key) bool {
	return slices.ContainsFunc(m.waiting, func(c *commit) bool {
		return key == nil || c.record.kind == tableCommit || c.wrote(key)
	})
}

func (c *commit) wrote(key *Key) bool {
	return slices.ContainsFunc(c.record.Versions, func(v *Version) bool { return v.Key == key })
}

// Write commits new values for those of the keys that it can: they must be distinct, in open buckets and not
// locked. It reports whether there were any, or the write is held. done is never called if it fails later, or the outcome stays unknown.
func (m *Member) Write(keys []*Key, done func(Receipt)) bool { return m.write(keys, nil, done) }

func (m *Member) write(keys []*Key, others []origin.Change, done func(Receipt)) bool {
	if !m.passes() {
		return m.writable() && m.hold(func() { m.write(keys, others, done) })
	}
	r := m.change(keys, others, m.tip().after)
	if len(r.Versions) > 0 {
		m.commit(r, done)
	}
	return len(r.Versions) > 0
}

// change makes the record of a write, for the caller to commit. Its trigger saw the database as checked.
func (m *Member) change(keys []*Key, others []origin.Change, checked contents) *Record {
	r, before := &Record{Commit: origin.Commit{Changes: others}, kind: rowCommit}, m.tip().after
	store := m.shard.store
	for _, key := range store.rowsFor(keys) {
		if m.blocked(key) || !checked.opens(key.Bucket) {
			continue
		}
		old := before.row(key)
		v := store.newVersion(key, old, r, !old.Absent && m.loop.Chance(0.1))
		m.setTrip(v)
		r.Changes = store.appendChanges(r.Changes, v)
	}
	if store.lookups != nil && len(r.Versions) > 0 && m.loop.Chance(0.01) {
		store.loseOldRiders(r)
	}
	if m.shard.Huge && m.loop.Chance(0.2) {
		// The transaction also changed more rows than a stream lists.
		var hashes []origin.KeyHash
		for _, c := range r.Changes {
			hashes = append(hashes, origin.HashKey([]byte(c.Key)))
		}
		r.Changes, r.Filter = nil, origin.NewFilter(hashes)
	}
	r.after = before.with(r.Versions)
	store.noteResults(r)
	return r
}

// appendChanges appends what a stream says of a version.
func (s *Store) appendChanges(changes []origin.Change, v *Version) []origin.Change {
	if v.body != 0 {
		return s.appendLargeChanges(changes, v)
	}
	c, old := change(v), v.Previous.tuple()
	partial := c.Op == origin.Put && s.loop.Chance(0.15)
	if partial {
		c.Op, c.Row = origin.Invalidate, nil // a row that the stream could not encode
	}
	if s.loop.Chance(0.05) {
		// The transaction wrote the key twice, and the first value was never visible.
		draft := tuple{key: v.Key, json: []byte("draft")}
		if s.lookups != nil {
			draft.trip = s.anyTrip()
		}
		changes = append(changes, origin.Change{Key: c.Key, Slot: c.Slot, Bucket: c.Bucket, Row: draft.json})
		changes, old = append(changes, s.lookupChanges(old, draft, false)...), draft
	}
	return append(append(changes, c), s.lookupChanges(old, v.tuple(), partial)...)
}

// bulkRow is shared by all rows of bulk transactions, which thus weigh much and cost little.
var bulkRow = make([]byte, 64<<10)

// WriteInBulk is Write, in a transaction that also puts many large rows that nobody reads.
func (m *Member) WriteInBulk(keys []*Key, rows int, done func(Receipt)) bool {
	store := m.shard.store
	changes := make([]origin.Change, rows)
	for i := range changes {
		changes[i] = change(&Version{Key: store.newKey(len(store.Keys) + i)})
		changes[i].Row = bulkRow
	}
	return m.write(keys, changes, done)
}

// Truncate deletes every row, and says so in the stream. It is otherwise like Write.
func (m *Member) Truncate(done func(Receipt)) bool { return m.rewriteTable(true, done) }

// Alter changes every row and the catalog, with no event in the stream. It does not wait for open
// transactions, as renaming a label or publishing a table does not. It is otherwise like Write.
func (m *Member) Alter(done func(Receipt)) bool { return m.rewriteTable(false, done) }

func (m *Member) rewriteTable(truncate bool, done func(Receipt)) bool {
	r := m.rewrite(truncate)
	if r != nil {
		m.commit(r, done)
	}
	return r != nil
}

// rewrite makes the record of a change to every row, for the caller to commit, or returns nil if it cannot.
func (m *Member) rewrite(truncate bool) *Record {
	if !m.passes() || m.blocked(nil) || truncate && len(m.tip().open) > 0 {
		return nil
	}
	r, before := &Record{kind: tableCommit}, m.tip().after
	for _, old := range before.rows {
		if before.claim(old.Key.Bucket).Owned && !old.Absent {
			m.setTrip(m.shard.store.newVersion(old.Key, old, r, truncate || m.loop.Chance(0.2)))
		}
	}
	r.after = before.with(r.Versions)
	m.shard.store.noteResults(r)
	if truncate {
		r.Tables = m.shard.store.everyTable("truncated")
	}
	if !truncate || m.loop.Chance(0.5) {
		// Without a new fingerprint it stands for a transaction too large to buffer.
		version := before.catalog.Tables[0].Version
		version.Shape = m.shard.store.newMark()
		if len(m.tip().open) > 0 && m.loop.Chance(0.5) {
			version.Publication = version.Shape
		}
		r.after.catalog = m.shard.store.newCatalog(version)
	}
	return r
}

func (m *Member) commit(r *Record, done func(Receipt)) { m.commitAndStall(r, 0, done) }

func (m *Member) commitAndStall(r *Record, stall time.Duration, done func(Receipt)) {
	m.waiting = append(m.waiting, &commit{record: r, before: m.tip().after, done: done, stall: stall})
	m.append(r)
	if !m.shard.Kind.Synchronous() {
		m.acknowledge(r.End, false)
	}
}

// acknowledge ends the wait of the commits up to an LSN. Each then shows in its own time.
func (m *Member) acknowledge(through wal.LSN, byTier bool) {
	for _, c := range m.waiting {
		if c.finishing || c.record.End > through {
			continue
		}
		if byTier && !c.record.Replicated {
			m.shard.store.observer.Harmed(m.shard, "a stream acknowledged a commit that no replica has")
		}
		c.finishing = true
		m.later(m.loop.Around(500*time.Microsecond)+m.loop.Between(0, m.shard.ShowDelay)+c.stall, func() { m.finish(c) })
	}
}

func (m *Member) finish(c *commit) {
	m.waiting = slices.DeleteFunc(m.waiting, func(other *commit) bool { return other == c })
	m.decode()
	r := c.record
	r.Shown = m.loop.Now()
	if m.beside {
		m.shard.store.observer.WroteBeside(m)
	}
	if r.Lost && m.shard.Kind.Synchronous() {
		return // the operator fenced this primary while the acknowledgement was on its way
	}
	m.acknowledgeAsynchronous(r)
	r.Acknowledged = true
	// A primary whose promotion has been undone supersedes nothing.
	if s := m.shard; r.history.Timeline <= s.Primary.tip().history.Timeline && !slices.ContainsFunc(s.firstAcks, func(a firstAck) bool { return a.history == r.history }) {
		s.firstAcks = append(s.firstAcks, firstAck{r.history, m.loop.Now()})
	}
	for _, u := range m.shard.undoings {
		u.firstAck = cmp.Or(u.firstAck, m.loop.Now())
	}
	m.shard.store.observer.Acknowledged(r)
	at := wal.Position{Timeline: r.history.Timeline, LSN: m.receiveLSN()}
	c.done(Receipt{r, at, m.recordReach(r), m.visible(nil).ownership.Epoch, m.started})
}

// CancelWaits shows the commits that wait for a replica. They do not count as acknowledged.
func (m *Member) CancelWaits() {
	if m.writable() {
		m.waiting = slices.DeleteFunc(m.waiting, func(c *commit) bool {
			if !c.finishing {
				c.record.Shown = m.loop.Now()
			}
			return !c.finishing
		})
		m.decode()
	}
}

// visible returns contents that are what a query sees of the catalog, the ownership and one key.
func (m *Member) visible(key *Key) contents {
	for _, c := range m.waiting {
		if c.record.kind == tableCommit || c.wrote(key) {
			return c.before
		}
	}
	return m.log[m.shown-1].after
}
