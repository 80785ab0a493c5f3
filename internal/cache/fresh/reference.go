package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// routeReferences gives a route to the keyspace.ReferenceBucket of each shard from which a reference table is read.
// No shard claims such a bucket, so its epoch is zero, as it is in a fill.
func (l *Layout) routeReferences() {
	routes := make([]Route, len(l.Facts))
	for id, facts := range l.Facts {
		shard := keyspace.Shard(id)
		readHere := func(t origin.Table) bool { return t.Routing.By == keyspace.Whole && t.Routing.From == shard }
		switch {
		case facts.Catalog == nil || !slices.ContainsFunc(facts.Catalog.Tables, readHere):
		case id < len(l.references) && l.references[id].Owned:
			routes[id] = l.references[id]
		default:
			routes[id] = Route{Claim: Claim{Shard: shard, Owned: true}, Since: l.Generation, From: facts.Since}
		}
	}
	l.references = routes
}

// referenceRoute is Route for a bucket that no shard owns.
func (l *Layout) referenceRoute(bucket keyspace.Bucket) *Route {
	if from := int(keyspace.ReferenceShard(bucket)); from < len(l.references) && l.references[from].Owned {
		return &l.references[from]
	}
	return nil
}

// ReferenceFrom returns the shard that a key is read from, if it is of a reference table.
func (l *Layout) ReferenceFrom(key string) (from keyspace.Shard, ok bool) {
	name, _ := keyspace.TableName(key)
	if table := l.Tables[name]; table != nil && table.Routing.By == keyspace.Whole {
		return table.Routing.From, true
	}
	return 0, false
}
