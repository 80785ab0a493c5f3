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
	// said has each shard's origin.Catalog.Unconfined, for the catalog in saidBy.
	said   []origin.Unconfined
	saidBy []*origin.Catalog
	// toldAt is when each shard was last heard as the node put its word on record.
	toldAt []clock.Instant
	// standings has what is known of each shard, or nothing if there is only one.
	standings []standing
	// doubts has the tables whose absences are refused.
	doubts []absenceDoubt
}

// standing says which tables' rows a shard may have, though they belong on other shards.
type standing struct {
	unconfined []string
	// unheard says that nothing is known of the shard, so that it may have any table's.
	unheard bool
}

type absenceDoubt struct{ table, why string }

// breach says why shard id may have other shards' rows of a table, or is empty.
func (s standing) breach(id int, table config.Table) string {
	switch {
	case table.Reference != nil, !table.Interlock.On():
		return ""
	case slices.Contains(s.unconfined, table.Name):
		return fmt.Sprintf("shard %d may take rows of %s that belong on other shards, so none is known to be absent; "+
			"run the output of freshet setup --shard %[1]d on its primary, or after a migration, a dump or pg_upgrade just SELECT freshet.publish()", id, table.Name)
	case s.unheard:
		return fmt.Sprintf("shard %d has not been heard to have only its own rows of %s, so none is known to be absent; bring that shard back", id, table.Name)
	}
	return ""
}

// DoubtsAbsence says why a key's row may exist although its bucket's owner has none, if it may.
func (l *Layout) DoubtsAbsence(key []byte) string {
	for i := range l.confinement.doubts {
		if doubt := &l.confinement.doubts[i]; inTable(key, doubt.table) {
			return doubt.why
		}
	}
	return ""
}

// Unconfined says which tables' absences are refused because of a shard, and how to end that.
func (l *Layout) Unconfined(id keyspace.Shard) (problems []string) {
	c := &l.confinement
	if int(id) >= len(c.standings) {
		return nil
	}
	for _, table := range c.tables {
		if why := c.standings[id].breach(int(id), table); why != "" {
			problems = append(problems, why)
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
// A starting node calls it for each shard that it hears, so it does little for each of the others.
func (l *Layout) findBreaches() {
	c := &l.confinement
	c.standings, c.doubts = nil, nil
	if len(l.Facts) < 2 {
		c.said, c.saidBy = nil, nil
		return
	}
	l.noteWhatShardsSay()
	routed, isNew := l.routedTables(), l.newShards()
	// Most shards know the same tables.
	unaskedBy := map[string][]string{}
	c.standings = make([]standing, len(l.Facts))
	for id := range l.Facts {
		unconfined, known := c.said[id].Names(), c.said[id].Known
		if !l.speaksForItself(id) {
			unconfined = append(unconfined, l.remembered(id).Names()...)
			known = strings.TrimSpace(known + " " + l.remembered(id).Known)
		}
		if known == "" {
			c.standings[id] = standing{unconfined: unconfined, unheard: !isNew[id]}
			continue
		}
		unasked, found := unaskedBy[known]
		if !found {
			unasked = c.unaskedTables(strings.Fields(known), routed)
			unaskedBy[known] = unasked
		}
		c.standings[id].unconfined = append(unconfined, unasked...)
	}
	for _, table := range c.tables {
		if why := c.firstBreach(table); why != "" {
			c.doubts = append(c.doubts, absenceDoubt{table.Name, why})
		}
	}
}

func (l *Layout) noteWhatShardsSay() {
	c := &l.confinement
	// Earlier layouts share the old slices.
	said, saidBy := make([]origin.Unconfined, len(l.Facts)), make([]*origin.Catalog, len(l.Facts))
	for id, facts := range l.Facts {
		saidBy[id] = facts.Catalog
		if id < len(c.saidBy) && c.saidBy[id] == facts.Catalog {
			said[id] = c.said[id]
		} else if facts.Catalog != nil {
			said[id] = facts.Catalog.Unconfined()
		}
	}
	c.said, c.saidBy = said, saidBy
}

// newShards tells of each shard whether it is known to have no bucket, and to be no bucket's last releaser, as when it has just been added.
func (l *Layout) newShards() []bool {
	buckets := 1
	for _, facts := range l.Facts {
		for i := 0; facts.Catalog != nil && i < len(facts.Catalog.Tables); i++ {
			if routing := &facts.Catalog.Tables[i].Routing; routing.By != keyspace.Whole {
				buckets = max(buckets, routing.Buckets)
			}
		}
	}
	unowned := func(o origin.Owner) bool { return o.Latest.Epoch == 0 }
	allOwnersKnown := len(l.Owners.Buckets) >= buckets && !slices.ContainsFunc(l.Owners.Buckets, unowned)
	isNew := slices.Repeat([]bool{allOwnersKnown}, len(l.Facts))
	hasHadABucket := func(id keyspace.Shard) {
		if int(id) < len(isNew) {
			isNew[id] = false
		}
	}
	for _, o := range l.Owners.Buckets {
		hasHadABucket(o.Latest.Shard)
		if o.Released.Epoch != 0 {
			hasHadABucket(o.Released.Shard)
		}
	}
	return isNew
}

// routedTables returns origin.Table.Routed for each configured table, by the first shard that is heard and confines it.
// A table that has no such shard gets only the beginning, which any routing matches.
func (l *Layout) routedTables() []string {
	routed := make([]string, len(l.confinement.tables))
	for i, table := range l.confinement.tables {
		routed[i] = table.Name + ":"
		for id := range l.Facts {
			if t := l.Facts[id].Table(routed[i]); t != nil && t.Confined && t.Problem == "" && l.speaksForItself(id) {
				routed[i] = t.Routed()
				break
			}
		}
	}
	return routed
}

// unaskedTables returns the configured tables that a shard's known ones lack, or route otherwise than routedTables does.
func (c *confinement) unaskedTables(known, routed []string) (names []string) {
	for i, wanted := range routed {
		matches := func(table string) bool { return strings.HasPrefix(table, wanted) || strings.HasPrefix(wanted, table) }
		if !slices.ContainsFunc(known, matches) {
			names = append(names, c.tables[i].Name)
		}
	}
	return names
}

// firstBreach says why a table's absences are refused, or is empty.
func (c *confinement) firstBreach(table config.Table) string {
	if table.Reference == nil && !table.Interlock.On() {
		return fmt.Sprintf("table %s has interlock: off, so a row that its owner lacks may be on another shard; "+
			"to be told of absent rows, turn that on and run freshet setup on every shard", table.Name)
	}
	for id, s := range c.standings {
		if why := s.breach(id, table); why != "" {
			return why
		}
	}
	return ""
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
