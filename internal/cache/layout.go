package cache

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

// layout says which slots this node holds and which shard owns each bucket. It is immutable.
//
// Every layout has a higher stamp than the last, and an entry carries the stamp it was stored
// under. Raising a slot's or a route's "since" thus drops its entries without visiting them.
type layout struct {
	stamp  store.Stamp
	slots  *slots
	shards []*shard
	// facts is each shard's own word, and routes, indexed by bucket, what follows from them all.
	facts  []protocol.Facts
	routes []route
	tables map[string]*origin.Table

	bypassTables []string
}

// slots is the set that this node holds.
type slots struct {
	set   keyspace.SlotSet
	stamp store.Stamp
	// since has one stamp for each slot of the set.
	since [keyspace.Slots]store.Stamp
}

// heldSince reports whether a slot has been held without a break since a stamp. The table is too
// large to stay in the processor's cache, and an entry that is newer than all of it needs no look.
func (s *slots) heldSince(slot keyspace.Slot, stamp store.Stamp) bool {
	return s.set.Has(slot) && (stamp >= s.stamp || stamp >= s.since[slot])
}

// route is the claim on a bucket that has the highest epoch.
type route struct {
	claim
	since store.Stamp
	// from is a position by which the shard owned the bucket. Its earlier rows were copies in
	// the making, not the keys' truth.
	from wal.LSN
}

type claim struct {
	shard keyspace.Shard
	epoch keyspace.Epoch
	owned bool
}

func (c *Cache) changeLayout(change func(*layout)) *layout {
	c.layoutMu.Lock()
	defer c.layoutMu.Unlock()
	next := *c.layout.Load()
	next.stamp++
	change(&next)
	c.layout.Store(&next)
	return &next
}

func (l *layout) hold(set keyspace.SlotSet) {
	if set == l.slots.set {
		return
	}
	next := &slots{set: set, stamp: l.stamp, since: l.slots.since}
	for slot := range keyspace.Slot(keyspace.Slots) {
		if set.Has(slot) && !l.slots.set.Has(slot) && (next.since[slot] == 0 || !flaw.On(flaw.Registration)) {
			next.since[slot] = l.stamp
		}
	}
	l.slots = next
}

func (l *layout) resize(c *Cache, count int) {
	if count < len(l.shards) {
		l.shards, l.facts = l.shards[:count:count], l.facts[:count:count]
		l.reroute()
	}
	for id := len(l.shards); id < count; id++ {
		l.shards, l.facts = append(l.shards, newShard(c, keyspace.Shard(id))), append(l.facts, protocol.Facts{})
	}
}

// learn takes a shard's new facts. If its rows may have changed, all its entries go.
func (l *layout) learn(s *shard, facts protocol.Facts, rowsChanged bool) {
	if l.shard(s.id) != s {
		return
	}
	l.facts = slices.Clone(l.facts)
	l.facts[s.id] = facts
	l.reroute()
	if !rowsChanged {
		return
	}
	for b := range l.routes {
		if l.routes[b].shard == s.id {
			l.routes[b].since = l.stamp
		}
	}
	if facts.Catalog == nil {
		return
	}
	// One shard's trouble with a table must not hide the table's keys on the others.
	tables := map[string]*origin.Table{}
	for i := range facts.Catalog.Tables {
		table := &facts.Catalog.Tables[i]
		if known := l.tables[table.Name]; known != nil && len(table.Key) == 0 {
			table = known
		}
		tables[table.Name] = table
	}
	l.tables = tables
}

func (l *layout) reroute() {
	routes := make([]route, len(l.routes))
	for id, facts := range l.facts {
		if facts.Ownership == nil {
			continue
		}
		for _, c := range facts.Ownership.Claims {
			if missing := int(c.Bucket) + 1 - len(routes); missing > 0 {
				routes = append(routes, make([]route, missing)...)
			}
			switch r := &routes[c.Bucket]; {
			case c.Epoch > r.epoch:
				r.claim = claim{keyspace.Shard(id), c.Epoch, c.Owned}
			case c.Epoch == r.epoch:
				r.owned = false // two shards' words conflict, so neither counts
			}
		}
	}
	for b := range routes {
		if r := &routes[b]; b < len(l.routes) && l.routes[b].claim == r.claim {
			*r = l.routes[b]
		} else if r.owned {
			r.since, r.from = l.stamp, l.facts[r.shard].Since
		}
	}
	l.routes = routes
}

// rewind takes the facts of a shard whose log now continues from an earlier position.
func (l *layout) rewind(s *shard, to wal.LSN) {
	l.learn(s, s.facts, to == 0)
	l.routes = slices.Clone(l.routes)
	for b := range l.routes {
		if r := &l.routes[b]; r.shard == s.id && r.from > to {
			r.since, r.from = l.stamp, to
		}
	}
}

func (l *layout) shard(id keyspace.Shard) *shard {
	if int(id) < len(l.shards) {
		return l.shards[id]
	}
	return nil
}

// route returns the route of a bucket that some shard owns.
func (l *layout) route(bucket keyspace.Bucket) *route {
	if int(bucket) < len(l.routes) && l.routes[bucket].owned {
		return &l.routes[bucket]
	}
	return nil
}

// owner returns the shard of an entry, or nil if the entry has been dropped.
func (l *layout) owner(slot keyspace.Slot, meta *store.Meta) *shard {
	r := l.route(meta.Bucket)
	if r == nil || meta.Stamp < r.since || !l.slots.heldSince(slot, meta.Stamp) {
		return nil
	}
	return l.shards[r.shard]
}

// epoch is the last ownership epoch heard from a shard.
func (l *layout) epoch(id keyspace.Shard) keyspace.Epoch {
	if int(id) < len(l.facts) {
		return l.facts[id].Version().Epoch
	}
	return 0
}

func (l *layout) bypasses(key []byte) bool {
	for _, name := range l.bypassTables {
		if len(key) > len(name) && key[len(name)] == ':' && string(key[:len(name)]) == name {
			return true
		}
	}
	return false
}

// bucket checks a key's table and spelling.
func (l *layout) bucket(key string) (keyspace.Bucket, error) {
	name, ok := keyspace.TableName(key)
	if !ok {
		return 0, errors.New("a key is table:primary-key")
	}
	table := l.tables[name]
	if table == nil {
		return 0, fmt.Errorf("table %q is not cached; the cached tables are %q", name, slices.Sorted(maps.Keys(l.tables)))
	}
	if len(table.Key) == 0 {
		return 0, errors.New(table.Problem)
	}
	return table.Bucket(key)
}
