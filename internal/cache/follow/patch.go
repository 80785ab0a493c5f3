package follow

import (
	"slices"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// patch says how to bring back the rows that a table lost by gaining columns. They are dropped like
// any others, so a hit knows nothing of this. But they stay in memory, where the feed goes on
// removing those that change, and the first read of each adds the columns in place of a fill.
type patch struct {
	// base is what would drop the table's rows if it had gained no column.
	base  fresh.Cutoff
	steps []patchStep
	// from is a position by which the table had all the columns.
	from wal.LSN
}

// patchStep is what the rows from before a generation lack.
type patchStep struct {
	before  memory.Generation
	members string
}

// notePatch must come before the drop of a table that has gained columns.
func (s *Shard) notePatch(table, old *origin.Table, cutoff fresh.Cutoff) {
	p := s.patches[table.Name]
	if p == nil {
		p = new(patch)
		if t := s.next.Table([]byte(table.Name + ":")); t != nil {
			p.base = t.Entries
		}
		s.patches[table.Name] = p
	}
	p.steps, p.from = append(p.steps, patchStep{cutoff.Since, table.Added(old)}), cutoff.Floor
}

// Patch adds to a key's row the columns that it lacks, if that is all that keeps it from being served. An absent row lacks none.
func (s *Shard) Patch(key string, slot keyspace.Slot) {
	name, _ := keyspace.TableName(key)
	p, v, l := s.patches[name], &s.next, s.knowledge.Layout()
	// Until the feed has got to the change, a row may be older than any that ever had the columns.
	if p == nil || v.Applied < p.from || !s.follows(l, slot) {
		return
	}
	ref, found := s.memory.Peek([]byte(key))
	if !found {
		return
	}
	was, row := ref.Meta(), slices.Clone(ref.Row())
	var id []byte
	if was.Sole {
		id = slices.Clone(list.SoleRow(ref.Stored()).ID)
	}
	ref.Release()
	cutoff := v.Raise(p.base)
	if was.Absent {
		cutoff = cutoff.Raise(v.Table([]byte(key)).Absences)
	}
	if was.TooLarge || (was.Absent && was.Sole) || was.Generation >= p.steps[len(p.steps)-1].before || was.Generation < cutoff.Since || was.Lower < cutoff.Floor ||
		l.Owner(slot, &was) != &s.Published || !v.History.Contains(wal.Position{Timeline: was.Timeline, LSN: was.Upper}) ||
		fresh.FilterFloor(v.Filters, origin.HashKey([]byte(key)), was.Lower) != 0 || v.Ceilings.Drops(&was) {
		return
	}
	if !was.Absent {
		row = p.extend(row, was.Generation)
	}
	fits := len(row) <= origin.MaxRowBytes
	if was.Sole {
		row, fits = list.BuildSole(list.Row{ID: id, JSON: row})
	}
	if !fits {
		return
	}
	meta := was
	meta.Lower, meta.Upper, meta.Timeline, meta.Generation, meta.OwnHorizon = v.Applied, v.Applied, v.History.Timeline, l.Generation, 0
	s.memory.Update(key, func(old memory.Meta, found bool) (memory.Meta, []byte, memory.Action) {
		if !found || old != was {
			return old, nil, memory.Keep
		}
		return meta, row, memory.Write
	})
}

// extend adds the columns that a row of some generation lacks.
func (p *patch) extend(row []byte, generation memory.Generation) []byte {
	row = row[:len(row)-len("}")]
	for _, step := range p.steps {
		if generation < step.before {
			row = append(row, step.members...)
		}
	}
	return append(row, '}')
}
