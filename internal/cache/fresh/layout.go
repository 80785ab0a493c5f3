package fresh

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Layout says which slots this node holds and which shard owns each bucket. It is immutable.
//
// Every layout has a higher generation than the last, and an entry carries the generation that it was stored under.
// Each slot and each route has a Since, the oldest generation that counts. Raising it drops entries without visiting them.
type Layout struct {
	Generation memory.Generation
	Slots      *Slots
	Shards     []*Shard `json:"-"`
	// Facts has each shard's tables and its claims on buckets. Routes, indexed by bucket, has the claims that win.
	Facts  []protocol.Facts
	Routes []Route
	Tables map[string]*origin.Table
	// references is indexed by shard.
	references []Route
	// otherKeys has the other ways in which shards describe a table's key, as during a migration.
	otherKeys map[string][]*origin.Table
	// overlapping has the tables whose rows also go by other keys.
	overlapping map[string]bool

	// Contested lists the buckets that more than one shard says it owns. None of them is served.
	Contested keyspace.Buckets
	// Owners is what the cluster has seen of the buckets, and Doubted has those whose one claim it speaks against.
	Owners  origin.Owners
	Doubted map[keyspace.Bucket]Doubt
	// Doubted rests on contacts, which is indexed by shard.
	contacts []contact
	seizures seizures
	carriage carriage

	// badges are all that the shards have had, and aliens is shared by every layout.
	badges []badge
	aliens *aliens
	// removed has the node's own accounts of shards that have left, the latest first, and recorded has the cluster's.
	removed, recorded []removal
	// RecordedSince is the generation in which recorded last changed.
	RecordedSince memory.Generation
	// awaited says until when the node waits for an account of each shard that left before it was heard.
	awaited map[keyspace.Shard]clock.Instant

	BypassTables []string
	confinement  confinement
	definitions  definitions
}

// Slots is the set that this node holds.
type Slots struct {
	Set        keyspace.SlotSet
	Generation memory.Generation
	// Since has one generation for each slot of the set.
	Since [keyspace.Slots]memory.Generation
}

// HeldSince reports whether a slot has been held without a break since a generation. The table is too
// large to stay in the processor's cache, and an entry that is newer than all of it needs no look.
func (s *Slots) HeldSince(slot keyspace.Slot, generation memory.Generation) bool {
	return s.Set.Has(slot) && (generation >= s.Generation || generation >= s.Since[slot])
}

// Route is the claim on a bucket that has the highest epoch.
type Route struct {
	Claim
	Since memory.Generation
	// From is a position by which the shard owned the bucket. Its earlier rows were copies in
	// the making, not the keys' truth.
	From wal.LSN
}

// Claim is one shard's word on a bucket.
type Claim struct {
	Shard keyspace.Shard
	Epoch keyspace.Epoch
	Owned bool
}

// Knowledge is what a node knows of the cluster and its shards. It is safe for concurrent use.
type Knowledge struct {
	// Board is made by the first Change, unless it has been set.
	Board *board.Board
	// Audit, if set, has each of the board's hits judged the long way too, and is told of any difference.
	// That is for tests in which nothing changes during a hit.
	Audit func(dissent error)

	layout atomic.Pointer[Layout]
	// mu orders changes of layout. It is taken after a shard's lock, never before.
	mu sync.Mutex
}

// Layout returns the present layout. There is none before the first Change.
func (k *Knowledge) Layout() *Layout { return k.layout.Load() }

// Change publishes the next generation of the layout.
func (k *Knowledge) Change(change func(*Layout)) *Layout {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Board == nil {
		k.Board = board.New()
	}
	old := k.Layout()
	if old == nil {
		old = &Layout{Slots: new(Slots), aliens: new(aliens)}
	}
	next := *old
	next.Generation++
	change(&next)
	k.Board.Begin()
	defer k.Board.End()
	k.layout.Store(&next)
	next.post(k.Board, old)
	return &next
}

// Resize takes the list of shards, which only grows or shrinks at its end.
func (l *Layout) Resize(shards []*Shard) {
	l.noteRemoved(len(shards))
	facts := make([]protocol.Facts, len(shards))
	shrunk := copy(facts, l.Facts) < len(l.Facts)
	l.Shards, l.Facts = shards, facts
	if shrunk {
		l.reroute()
		l.compareKeys()
		l.findOverlaps()
	}
}

// View returns a shard's latest view, or nil if there is no such shard.
func (l *Layout) View(id keyspace.Shard) *View {
	if int(id) < len(l.Shards) {
		return l.Shards[id].Load()
	}
	return nil
}

// Hold takes the set of slots that the node holds.
func (l *Layout) Hold(set keyspace.SlotSet) {
	if set == l.Slots.Set {
		return
	}
	next := &Slots{Set: set, Generation: l.Generation, Since: l.Slots.Since}
	for slot := range keyspace.Slot(keyspace.Slots) {
		if set.Has(slot) && !l.Slots.Set.Has(slot) && (next.Since[slot] == 0 || !flaw.On(flaw.Registration)) {
			next.Since[slot] = l.Generation
		}
	}
	l.Slots = next
}

// Learn takes a shard's new facts.
func (l *Layout) Learn(id keyspace.Shard, facts protocol.Facts) {
	known := l.Facts[id].Version().Fingerprint
	l.Facts = slices.Clone(l.Facts)
	l.Facts[id] = facts
	l.noteBadge(id, facts)
	l.compareDefinitions()
	l.reroute()
	if facts.Catalog == nil || facts.Catalog.Fingerprint == known {
		return
	}
	// One shard's trouble with a table must not hide the table's keys on the others.
	tables := map[string]*origin.Table{}
	for i := range facts.Catalog.Tables {
		table := &facts.Catalog.Tables[i]
		if known := l.Tables[table.Name]; known != nil && len(table.Key) == 0 {
			table = known
		}
		tables[table.Name] = table
	}
	l.Tables = tables
	l.compareKeys()
	l.findOverlaps()
}

// Rewind takes the facts of a shard whose log now continues from an earlier position.
func (l *Layout) Rewind(id keyspace.Shard, facts protocol.Facts, to wal.LSN) {
	l.Learn(id, facts)
	l.Routes, l.references = slices.Clone(l.Routes), slices.Clone(l.references)
	for _, routes := range [][]Route{l.Routes, l.references} {
		for i := range routes {
			if r := &routes[i]; r.Shard == id && r.From > to {
				r.Since, r.From = l.Generation, to
			}
		}
	}
}

// Route returns the route of a bucket that some shard owns.
func (l *Layout) Route(bucket keyspace.Bucket) *Route {
	if int(bucket) < len(l.Routes) && l.Routes[bucket].Owned {
		return &l.Routes[bucket]
	}
	return l.referenceRoute(bucket)
}

// Owner returns the shard of an entry, or nil if the entry has been dropped.
func (l *Layout) Owner(slot keyspace.Slot, meta *memory.Meta) *Shard {
	r := l.Route(meta.Bucket)
	if r == nil || meta.Generation < r.Since || !l.Slots.HeldSince(slot, meta.Generation) {
		return nil
	}
	return l.Shards[r.Shard]
}

// Epoch is the last ownership epoch heard from a shard.
func (l *Layout) Epoch(id keyspace.Shard) keyspace.Epoch {
	if int(id) < len(l.Facts) {
		return l.Facts[id].Version().Epoch
	}
	return 0
}

// Bypasses reports whether the key's table is bypassed.
func (l *Layout) Bypasses(key []byte) bool {
	for _, name := range l.BypassTables {
		if inTable(key, name) {
			return true
		}
	}
	return false
}

// Bucket checks a key's table and spelling.
func (l *Layout) Bucket(key string) (keyspace.Bucket, error) {
	name, ok := keyspace.TableName(key)
	if !ok {
		return 0, errors.New("a key is table:primary-key")
	}
	table := l.Tables[name]
	if table == nil {
		return 0, fmt.Errorf("table %q is not cached; the cached tables are %q", name, slices.Sorted(maps.Keys(l.Tables)))
	}
	if len(table.Key) == 0 {
		return 0, TableProblem(table.Problem)
	}
	bucket, err := table.Bucket(key)
	for _, other := range l.otherKeys[name] {
		switch theirs, unfit := other.Bucket(key); {
		case unfit != nil:
		case err != nil:
			bucket, err = theirs, nil
		case theirs != bucket:
			return 0, TableProblem(fmt.Sprintf("the shards' types for the key of table %s differ, and route this key differently; make them the same", name))
		}
	}
	return bucket, err
}

// compareKeys works out otherKeys afresh.
func (l *Layout) compareKeys() {
	l.otherKeys = map[string][]*origin.Table{}
	for _, facts := range l.Facts {
		for i := 0; facts.Catalog != nil && i < len(facts.Catalog.Tables); i++ {
			table := &facts.Catalog.Tables[i]
			same := func(t *origin.Table) bool {
				return t.RouteColumn == table.RouteColumn && slices.Equal(t.Key, table.Key)
			}
			if known := l.Tables[table.Name]; known != nil && len(table.Key) > 0 && !same(known) && !slices.ContainsFunc(l.otherKeys[table.Name], same) {
				l.otherKeys[table.Name] = append(l.otherKeys[table.Name], table)
			}
		}
	}
}

// TableProblem is why a table's keys cannot even be read. It lasts only until the shards' catalogs change.
type TableProblem string

func (p TableProblem) Error() string { return string(p) }
