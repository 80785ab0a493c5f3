package board

import (
	"math"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/wal"
)

// Cutoff drops some of a shard's entries at once, without visiting them. The zero value drops none.
type Cutoff struct {
	// Since is the oldest generation that still counts.
	Since memory.Generation
	// The feed may have missed changes before Floor, so an entry that was read earlier is not tracked.
	Floor wal.LSN
	// Proven is the shard's horizon when the table was altered. That proof was about the table as it was, so only a later one counts.
	Proven clock.Instant
}

// All is the cutoff that no entry passes.
var All = Cutoff{math.MaxUint32, wal.Never, clock.Never}

// Raise returns the cutoff that drops what either of two does.
func (c Cutoff) Raise(to Cutoff) Cutoff {
	return Cutoff{max(c.Since, to.Since), max(c.Floor, to.Floor), max(c.Proven, to.Proven)}
}

type cutoff struct {
	since  word[memory.Generation]
	floor  word[wal.LSN]
	proven word[clock.Instant]
}

func (c *cutoff) set(to Cutoff) {
	c.since.set(to.Since)
	c.floor.set(to.Floor)
	c.proven.set(to.Proven)
}

func (c *cutoff) raise(to Cutoff) {
	c.set(to.Raise(Cutoff{c.since.get(), c.floor.get(), c.proven.get()}))
}

// spares reports whether an entry counts, is tracked, and has its shard's horizon.
func (c *cutoff) spares(meta *memory.Meta, horizon clock.Instant) bool {
	return meta.Generation >= c.since.get() && meta.Lower >= c.floor.get() && horizon > c.proven.get()
}

// DeniesRows reports whether an entry says that some rows do not exist. A list says so of all that it lacks.
// A row by a unique key does not, since no other row could take its place.
func DeniesRows(meta *memory.Meta) bool {
	return meta.Absent || meta.List && !flaw.On(flaw.ListAbsence)
}

// Table has the cutoffs of one table. Entries applies to all, and Absences to those that deny rows.
type Table struct {
	Name              string
	Entries, Absences Cutoff
}

const (
	tablePlaces = 128
	maxTables   = tablePlaces * 3 / 4
)

// tables finds cutoffs by the hash of a table's name, with linear probing. Tables with the same hash
// share the higher cutoffs, and so do all that have no place. That only sends more reads the long way.
type tables struct {
	any    flag
	rest   table
	places [tablePlaces]table
}

type table struct {
	// name is zero in a free place.
	name              word[tableHash]
	entries, absences cutoff
}

type tableHash uint64

// hashTable is FNV-1a of a key's table, or of a bare name.
func hashTable(key []byte) tableHash {
	h := tableHash(14695981039346656037)
	for _, c := range key {
		if c == ':' {
			break
		}
		h = (h ^ tableHash(c)) * 1099511628211
	}
	return max(h, 1)
}

func (t *tables) set(all []Table) {
	t.rest.clear()
	for i := range t.places {
		t.places[i].clear()
	}
	t.any.set(len(all) > 0)
	for i, next := range all {
		place := &t.rest
		if i < maxTables {
			name := hashTable([]byte(next.Name))
			place = t.seek(name)
			place.name.set(name)
		}
		place.entries.raise(next.Entries)
		place.absences.raise(next.Absences)
	}
}

func (t *table) clear() {
	t.name.set(0)
	t.entries.set(Cutoff{})
	t.absences.set(Cutoff{})
}

// seek returns a table's place, or else the free one where it would go.
func (t *tables) seek(name tableHash) *table {
	for step := range tableHash(tablePlaces) {
		place := &t.places[(name+step)%tablePlaces]
		if has := place.name.get(); has == name || has == 0 {
			return place
		}
	}
	return &t.rest
}

func (t *tables) spare(key []byte, meta *memory.Meta, horizon clock.Instant) bool {
	return !t.any.get() || t.spareKey(key, meta, horizon)
}

func (t *tables) spareKey(key []byte, meta *memory.Meta, horizon clock.Instant) bool {
	place := t.seek(hashTable(key))
	if place.name.get() == 0 {
		place = &t.rest
	}
	return place.entries.spares(meta, horizon) && (!DeniesRows(meta) || place.absences.spares(meta, horizon))
}
