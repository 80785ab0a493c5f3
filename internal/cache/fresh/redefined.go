package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// A table is served from a shard only while the shard's catalog describes it under the node's own settings. Otherwise:
//
//  1. A reload takes a column out of a table, and ends once every node has the new settings.
//  2. The keepers have yet to read the catalog under those, so entries and fills still have the column.
//
// The catalog that ends the wait also drops the entries which it outdates.

// definitions is what a layout knows of that.
type definitions struct {
	configured map[string]keyspace.Definition
	// awaited has, by table, the shards that describe it otherwise, or at all if it is no longer configured.
	awaited map[string][]keyspace.Shard
}

// AwaitsDefinition reports whether a shard has yet to describe a key's table under the node's settings.
func (l *Layout) AwaitsDefinition(id keyspace.Shard, key []byte) bool {
	if len(l.definitions.awaited) == 0 {
		return false
	}
	table, _ := keyspace.TableName(string(key))
	return slices.Contains(l.definitions.awaited[table], id)
}

func (l *Layout) expectDefinitions(tables []config.Table) {
	l.definitions.configured = map[string]keyspace.Definition{}
	for _, table := range tables {
		l.definitions.configured[table.Name] = table.Definition()
	}
	l.compareDefinitions()
}

// compareDefinitions must follow any change of the tables or the facts.
func (l *Layout) compareDefinitions() {
	d := &l.definitions
	d.awaited = map[string][]keyspace.Shard{}
	for id, facts := range l.Facts {
		for i := 0; facts.Catalog != nil && i < len(facts.Catalog.Tables); i++ {
			if t := &facts.Catalog.Tables[i]; t.Definition != 0 && t.Definition != d.configured[t.Name] {
				d.awaited[t.Name] = append(d.awaited[t.Name], keyspace.Shard(id))
			}
		}
	}
}
