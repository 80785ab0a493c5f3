package follow

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// A mismatch within distrustWindow of the last one makes a table distrusted.
	distrustWindow = time.Hour
	// While the stream may miss a table's keys, every piece of feed names the table. That counts as
	// one loss until it has paused for lossPause.
	lossPause = 5 * time.Second
)

// Loss tells the operator which entries went, and why.
type Loss struct {
	Shard keyspace.Shard
	// Table is empty if all tables lost entries.
	Table string
	// OnlyAbsences says that only entries for "no such row" went.
	OnlyAbsences bool
	Why          string
}

// losses is what a Shard remembers of the entries that it has dropped.
type losses struct {
	// Losses counts the calls of lose.
	Losses uint64
	lose   func(Loss)
	lostAt map[Loss]clock.Instant
	// drops are those for wrong entries, and droppedAt when the node heard of each table's last.
	drops     protocol.Drops
	droppedAt map[string]clock.Instant
}

// adoptCatalog drops the entries that a new catalog outdates, which for most changes are none.
func (s *Shard) adoptCatalog(now clock.Instant, facts *protocol.Facts) {
	// A fill from a member that has not yet replayed the change must not be tracked past it.
	// Nor does what was proved under other facts speak for entries stored under these.
	cutoff := fresh.Cutoff{Since: s.nextGeneration(), Floor: max(facts.Since, s.next.Applied), Proven: s.next.Horizon}
	s.next.Catalog, s.writersEnded = facts.Catalog, wal.Position{}
	if s.Facts.Catalog == nil {
		s.next.Horizon, cutoff.Proven = 0, 0
		s.dropShard(cutoff, "a failover may have undone a change to the catalog")
		return
	}
	for i := range facts.Catalog.Tables {
		table := &facts.Catalog.Tables[i]
		if facts.Catalog.FingerprintOf(table.Name) != s.Facts.Catalog.FingerprintOf(table.Name) {
			// Such a fill may also have met a version of the table that no probe saw, whatever these two say of it.
			s.fence.forgetTable(table.Name, facts.Since)
		}
		loss, why := origin.LosesEntries, "the table is newly cached"
		if old := s.Facts.Catalog.Table(table.Name); old != nil {
			loss, why = table.Outdates(old)
			if loss == origin.LosesColumns {
				s.notePatch(table, old, cutoff)
				if table.Version.Index != old.Version.Index {
					s.dropTable(now, table.Name, origin.LosesAbsences, cutoff, "a column was added, and the key's index was rebuilt or a partition was added")
				}
			}
		}
		s.dropTable(now, table.Name, loss, cutoff, why)
	}
	for _, old := range s.Facts.Catalog.Tables {
		if facts.Catalog.Table(old.Name) == nil {
			s.dropTable(now, old.Name, origin.LosesEntries, cutoff, "the table is no longer cached")
		}
	}
}

// nextGeneration begins a generation that no entry has yet.
func (s *Shard) nextGeneration() memory.Generation {
	return s.knowledge.Change(func(*fresh.Layout) {}).Generation
}

// dropShard and dropTable remove nothing from memory. They raise a cutoff, which counts from the next view that is published.
func (s *Shard) dropShard(cutoff fresh.Cutoff, why string) {
	s.next.Cutoff = s.next.Raise(cutoff)
	s.tell(Loss{Why: why})
}

func (s *Shard) dropTable(now clock.Instant, name string, loss origin.Loss, cutoff fresh.Cutoff, why string) {
	if loss == origin.LosesNothing {
		return
	}
	s.loading.noteTable(name)
	v := &s.next
	v.Tables = slices.Clone(v.Tables)
	t := v.Table([]byte(name + ":"))
	if t == nil {
		v.Tables = append(v.Tables, fresh.Table{})
		t = &v.Tables[len(v.Tables)-1]
	}
	t.Drop = s.drops.Of(name)
	if loss == origin.LosesAbsences {
		t.Absences = t.Absences.Raise(cutoff)
	} else {
		t.Entries = t.Entries.Raise(cutoff)
	}
	if p := s.patches[name]; p != nil && loss == origin.LosesEntries {
		p.base = p.base.Raise(cutoff)
	}

	if loss == origin.LosesColumns {
		return // Patch brings every entry back.
	}

	news := Loss{Table: name, OnlyAbsences: loss == origin.LosesAbsences, Why: strings.Clone(why)}
	maps.DeleteFunc(s.lostAt, func(_ Loss, at clock.Instant) bool { return now.Sub(at) > lossPause })
	if _, goesOn := s.lostAt[news]; !goesOn || cutoff.Since != 0 {
		s.tell(news)
	}
	s.lostAt[news] = now
}

// tell reports a loss, unless the node has only just begun and had nothing to lose.
func (s *Shard) tell(loss Loss) {
	loss.Shard = s.id
	if s.next.Applied != 0 {
		s.Losses++
		s.lose(loss)
	}
}

// Swept forgets filters whose entries have been removed.
func (s *Shard) Swept(filters []*fresh.Filtered) {
	s.next.Filters = slices.DeleteFunc(slices.Clone(s.next.Filters), func(f *fresh.Filtered) bool { return slices.Contains(filters, f) })
	s.publish()
}

// lowerFloors lets the feed carry on from an earlier position.
func (s *Shard) lowerFloors(to wal.LSN) {
	v := &s.next
	maps.DeleteFunc(s.patches, func(_ string, p *patch) bool { return p.from > to || p.base.Floor > to })
	v.Floor, v.Tables, v.Filters = min(v.Floor, to), slices.Clone(v.Tables), slices.Clone(v.Filters)
	for i, f := range v.Filters {
		v.Filters[i] = &fresh.Filtered{End: min(f.End, to), Keys: f.Keys}
	}
	for i := range v.Tables {
		t := &v.Tables[i]
		t.Entries.Floor, t.Absences.Floor = min(t.Entries.Floor, to), min(t.Absences.Floor, to)
	}
}

// Drops returns the latest drop of each table that has had one for holding wrong entries.
func (s *Shard) Drops() protocol.Drops { return s.drops }

// Drop drops some tables' entries here, and through the keepers on every node. The cause is Asked or Mismatch.
// A refill costs seconds of the origin limit, so mismatches must not drop a table again and again: the
// second also ends the storing of its streamed rows, and later ones do nothing.
func (ks *Keepers) Drop(now clock.Instant, cause protocol.Cause, tables ...string) {
	var drops protocol.Drops
	for _, table := range tables {
		last := ks.shard.drops.Of(table)
		drop := protocol.Drop{Table: table, Count: last.Count + 1, Cause: cause}
		switch {
		case cause == protocol.Asked:
		case last.Cause == protocol.Distrusted:
			continue
		case last.Cause == protocol.Mismatch && now.Sub(ks.shard.droppedAt[table]) < distrustWindow:
			drop.Cause = protocol.Distrusted
		}
		drops = append(drops, drop)
	}
	ks.adoptDrops(now, drops)
	ks.poll(now)
}

// TakeDrops takes drops that the cluster has recorded, and passes on those that are news.
func (ks *Keepers) TakeDrops(now clock.Instant, drops protocol.Drops) {
	if _, news := ks.shard.drops.Merge(drops); len(news) > 0 {
		ks.adoptDrops(now, news)
		ks.poll(now)
	}
}

// DropsSpread reports whether some keeper has repeated all the node's drops, and so has told the others.
func (ks *Keepers) DropsSpread() bool {
	return slices.ContainsFunc(ks.links, func(k *Link) bool {
		_, news := k.drops.Merge(ks.shard.drops)
		return len(news) == 0
	})
}

func (ks *Keepers) adoptDrops(now clock.Instant, drops protocol.Drops) {
	s := ks.shard
	s.drops, drops = s.drops.Merge(drops)
	if len(drops) == 0 {
		return
	}
	// Wrong rows may still be on their way from a keeper's log.
	cutoff := fresh.Cutoff{Since: s.nextGeneration(), Floor: s.next.Applied}
	for _, k := range ks.links {
		if k.source != nil {
			cutoff.Floor = max(cutoff.Floor, k.head)
		}
	}
	for _, drop := range drops {
		s.droppedAt[drop.Table] = now
		s.dropTable(now, drop.Table, origin.LosesEntries, cutoff, drop.Cause.String())
	}
	s.publish()
}
