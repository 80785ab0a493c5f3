package fresh

import (
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// That a key's owner has no such row means that there is none only if no other shard can have it. The interlock sees to
// that: each shard confines a table's rows to its own buckets. Where some shard does not, the table's absences are refused.
//
// A shard that is down must not stop the others, so silence is no reason to refuse. But nor may it end a refusal:
//
//  1. Shard 1 loses the triggers of a table, and takes a row that belongs on shard 0.
//  2. Shard 1 goes down, and the nodes restart.
//  3. A node that went only by what it had heard itself would call the row absent.
//
// So the cluster remembers each shard's last word, and that counts while the shard is unheard or silent. It does not
// speak for a table that has been added or rerouted since, and a shard with no last word vouches for none.

// confinement is what a layout knows of that.
type confinement struct {
	// tables are the configured ones.
	tables []config.Table
	// said has each shard's origin.Catalog.Unconfined, and toldAt when it was last heard as the node put that on record.
	said   []origin.Unconfined
	toldAt []clock.Instant
	// breaches has one for each shard that does not confine a table, and doubts the first of each table.
	breaches, doubts []breach
}

type breach struct {
	// shard is everyShard if the configuration exempts the table.
	shard      keyspace.Shard
	table, why string
}

const everyShard keyspace.Shard = config.MaxShards

// DoubtsAbsence says why a key's row may exist although its bucket's owner has none, if it may.
func (l *Layout) DoubtsAbsence(key []byte) string {
	for i := range l.confinement.doubts {
		if b := &l.confinement.doubts[i]; inTable(key, b.table) {
			return b.why
		}
	}
	return ""
}

// Unconfined says which tables' absences are refused because of a shard, and how to end that.
func (l *Layout) Unconfined(id keyspace.Shard) (problems []string) {
	for _, b := range l.confinement.breaches {
		if b.shard == id {
			problems = append(problems, b.why)
		}
	}
	return problems
}

// Expect takes the configured tables. It must come after Resize.
func (l *Layout) Expect(tables []config.Table) {
	l.confinement.tables = tables
	l.expectDefinitions(tables)
	l.findBreaches()
}

// AwaitsTable reports whether a key's table is configured, but missing from the shards' catalogs, as just after a reload.
func (l *Layout) AwaitsTable(key string) bool {
	name, ok := keyspace.TableName(key)
	if !ok || l.Tables == nil || l.Tables[name] != nil {
		return false
	}
	return slices.ContainsFunc(l.confinement.tables, func(t config.Table) bool { return t.Name == name })
}

// findBreaches must follow any change of the tables, the facts, the contacts or the record.
func (l *Layout) findBreaches() {
	c := &l.confinement
	c.said, c.breaches, c.doubts = make([]origin.Unconfined, len(l.Facts)), nil, nil
	if len(l.Facts) < 2 {
		return
	}
	unconfined, unasked := make([][]string, len(l.Facts)), make([]bool, len(l.Facts))
	for id, facts := range l.Facts {
		if facts.Catalog != nil {
			c.said[id] = facts.Catalog.Unconfined()
			unconfined[id] = c.said[id].Names()
		}
		known := strings.Fields(c.said[id].Known)
		if !l.speaksForItself(id) {
			unconfined[id] = append(unconfined[id], l.remembered(id).Names()...)
			known = append(known, strings.Fields(l.remembered(id).Known)...)
		}
		unasked[id] = len(known) == 0 && !l.isNew(keyspace.Shard(id))
		for _, table := range c.tables {
			if len(known) > 0 && !l.wasAsked(known, table.Name) {
				unconfined[id] = append(unconfined[id], table.Name)
			}
		}
	}
	for _, table := range c.tables {
		if found := breachesOf(table, unconfined, unasked); len(found) > 0 {
			c.breaches, c.doubts = append(c.breaches, found...), append(c.doubts, found[0])
		}
	}
}

// isNew reports whether a shard is known to have no bucket, and to be no bucket's last releaser, as when it has just been added.
func (l *Layout) isNew(id keyspace.Shard) bool {
	buckets := 1
	for _, facts := range l.Facts {
		for i := 0; facts.Catalog != nil && i < len(facts.Catalog.Tables); i++ {
			if routing := facts.Catalog.Tables[i].Routing; routing.By != keyspace.Whole {
				buckets = max(buckets, routing.Buckets)
			}
		}
	}
	return len(l.Owners.Buckets) >= buckets && !slices.ContainsFunc(l.Owners.Buckets, func(o origin.Owner) bool {
		return o.Latest.Epoch == 0 || o.Latest.Shard == id || o.Released.Epoch != 0 && o.Released.Shard == id
	})
}

// wasAsked reports whether a shard's known tables include one, routed as it is by the first shard that is heard and confines it.
func (l *Layout) wasAsked(known []string, table string) bool {
	wanted := table + ":"
	for id := range l.Facts {
		if t := l.Facts[id].Table(wanted); t != nil && t.Confined && t.Problem == "" && l.speaksForItself(id) {
			wanted = t.Routed()
			break
		}
	}
	return slices.ContainsFunc(known, func(routed string) bool {
		return strings.HasPrefix(routed, wanted) || strings.HasPrefix(wanted, routed)
	})
}

// breachesOf is given the unconfined tables of each shard, and whether nothing is known of it.
func breachesOf(table config.Table, unconfined [][]string, unasked []bool) (found []breach) {
	if table.Reference != nil {
		return nil
	}
	if !table.Interlock.On() {
		return []breach{{everyShard, table.Name, fmt.Sprintf("table %s has interlock: off, so a row that its owner lacks may be on another shard; "+
			"to be told of absent rows, turn that on and run freshet setup on every shard", table.Name)}}
	}
	for id, names := range unconfined {
		if slices.Contains(names, table.Name) {
			found = append(found, breach{keyspace.Shard(id), table.Name, fmt.Sprintf("shard %d may take rows of %s that belong on other shards, so none is known to be absent; "+
				"run the output of freshet setup --shard %[1]d on its primary, or after a migration, a dump or pg_upgrade just SELECT freshet.publish()", id, table.Name)})
		} else if unasked[id] {
			found = append(found, breach{keyspace.Shard(id), table.Name, fmt.Sprintf("shard %d has not been heard to have only its own rows of %s, so none is known to be absent; "+
				"bring that shard back", id, table.Name)})
		}
	}
	return found
}

// speaksForItself reports whether the node's news of a shard outranks the cluster's record.
func (l *Layout) speaksForItself(id int) bool {
	return l.Facts[id].Catalog != nil && id < len(l.contacts) && !l.contacts[id].silent
}

func (l *Layout) remembered(id int) origin.Unconfined {
	if id < len(l.Owners.Unconfined) {
		return l.Owners.Unconfined[id]
	}
	return origin.Unconfined{}
}

// corrects reports whether the node should put a shard's word on record. It does so once for each time
// that it hears the shard, or a node that is cut off would take turns with the others for as long as that lasts.
func (l *Layout) corrects(id int) bool {
	c := &l.confinement
	if len(c.said) < 2 || id >= len(c.said) || !l.speaksForItself(id) {
		return false
	}
	if was := l.remembered(id); c.said[id].Tables == was.Tables && c.said[id].Known == was.Known {
		return false
	}
	return id >= len(c.toldAt) || l.Shards[id].Heard() > c.toldAt[id]
}

func (l *Layout) hasCorrections() bool {
	for id := range l.Facts {
		if l.corrects(id) {
			return true
		}
	}
	return false
}

// correctRecord must come after findBreaches.
func (l *Layout) correctRecord() {
	news, toldAt := make([]origin.Unconfined, len(l.Facts)), make([]clock.Instant, len(l.Facts))
	copy(toldAt, l.confinement.toldAt)
	for id := range l.Facts {
		if l.corrects(id) {
			news[id] = l.confinement.said[id]
			news[id].Number = l.remembered(id).Number + 1
			toldAt[id] = l.Shards[id].Heard()
		}
	}
	l.confinement.toldAt = toldAt
	l.Owners, _ = l.Owners.Join(origin.Owners{Unconfined: news})
}
