package fresh

import (
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/protocol"
)

// Every layout and view is posted on the board as it is published, and the board proves nothing meanwhile.
// So the board is never behind them, or ahead.

const _ = uint(board.MaxShards - config.MaxShards) // every shard has a record

// post writes a layout over the one before. The caller has begun a change of the board's layout.
func (l *Layout) post(b *board.Board, old *Layout) {
	for id, s := range old.Shards {
		if id >= len(l.Shards) || l.Shards[id] != s {
			s.postTo(nil)
		}
	}
	for id := range keyspace.Shard(len(l.Shards)) {
		l.Shards[id].postTo(b.Record(id))
		b.Record(id).SetStanding(l.standing(id))
	}
	b.SetShards(len(l.Shards))
	if l.Slots != old.Slots {
		b.SetSlots(&l.Slots.Set, &l.Slots.Since, l.Slots.Generation)
	}
	for bucket := range max(len(l.Routes), len(old.Routes)) {
		l.postRoute(b, keyspace.Bucket(bucket))
	}
	for id := range max(len(l.references), len(old.references)) {
		l.postRoute(b, keyspace.ReferenceBucket(keyspace.Shard(id)))
	}
	b.SetBarred(l.barred())
	sameCatalog := func(a, b protocol.Facts) bool { return a.Catalog == b.Catalog }
	if !slices.EqualFunc(l.Facts, old.Facts, sameCatalog) {
		b.NextEdition()
	}
}

func (l *Layout) postRoute(b *board.Board, bucket keyspace.Bucket) {
	if r := l.Route(bucket); r != nil {
		b.SetRoute(bucket, r.Shard, r.Since)
	} else {
		b.ClearRoute(bucket)
	}
}

// standing follows Withholds and leftBehind.
func (l *Layout) standing(id keyspace.Shard) board.Standing {
	s := board.Standing{Epoch: l.Epoch(id), Vouched: clock.Never, Alone: len(l.Facts) == 1}
	if int(id) < len(l.contacts) && l.contacts[id].watched {
		s.Vouched = l.contacts[id].newRunAt
	}
	if int(id) < len(l.seizures.below) {
		s.SeizedBelow = l.seizures.below[id]
	}
	s.SeizedBelow = max(s.SeizedBelow, l.uncarriedOf(badge{shard: id}).highest)
	return s
}

// barred follows Bypasses, AwaitsDefinition and DoubtsAbsence.
func (l *Layout) barred() (tables []board.Table) {
	for _, name := range slices.Concat(l.BypassTables, slices.Sorted(maps.Keys(l.definitions.awaited))) {
		tables = append(tables, board.Table{Name: name, Entries: board.All})
	}
	for _, doubt := range l.confinement.doubts {
		tables = append(tables, board.Table{Name: doubt.table, Absences: board.All})
	}
	return tables
}

// postTo gives a shard its record, or takes that away. One that has left the layout may still publish, and another may have its number.
func (s *Shard) postTo(record *board.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.record == record {
		return
	}
	s.record = record
	if record != nil {
		record.Begin()
		s.Load().post(record, nil)
		record.End()
	}
}

// post writes a view over the one before. Either may be nil.
func (v *View) post(record *board.Record, old *View) {
	if v == nil {
		record.Set(new(board.State))
		return
	}
	g := &v.Lineage
	record.Set(&board.State{
		Usual:   allWeighed && !v.Bypass && len(v.Disputed) == 0,
		Applied: v.Applied, Settled: v.Settled, Horizon: v.Horizon, Usable: v.Usable(),
		Cutoff: v.cutoffPastFilters(), Ceilings: v.Ceilings, History: v.History,
		NewRunAt: v.NewRunAt, FactsAt: v.FactsAt, ByPrimary: v.ByPrimary, Badge: v.Badge, Catalog: v.fingerprint(), Followed: min(v.followed(), v.Applied), Confirmed: v.ConfirmedAt(),
		Mark: g.Mark(), Current: g.Current, Held: g.Progress().Held, Seen: g.Progress().Seen, Runs: v.SurvivingRuns(),
	})
	v.postTickets(record, old)
	if old == nil || !slices.Equal(v.Tables, old.Tables) {
		var tables []board.Table
		for _, t := range v.Tables {
			tables = append(tables, board.Table{Name: t.Table, Entries: t.Entries, Absences: t.Absences})
		}
		record.SetTables(tables)
	}
}

func (v *View) postTickets(record *board.Record, old *View) {
	progress, reached := &v.Tickets.Present, v.Applied+1
	if v.ByPrimary {
		reached = v.Applied
	}
	if progress.Run != v.Lineage.Current {
		record.SetProgress(new(ticket.Progress), nil, true)
		return
	}
	record.SetProgress(progress, progress.Below(reached), old == nil || old.Tickets.Restarts != v.Tickets.Restarts)
}

// cutoffPastFilters takes every key to be in every filter. Filters are too large for the board, and last only until the next sweep.
func (v *View) cutoffPastFilters() Cutoff {
	c := v.Cutoff
	for _, f := range v.Filters {
		c.Floor = max(c.Floor, f.End)
	}
	return c
}
