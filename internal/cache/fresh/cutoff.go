package fresh

import (
	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Cutoff drops some of a shard's entries at once, without visiting them.
type Cutoff = board.Cutoff

// Table is what a View knows of a table that has lost entries.
type Table struct {
	// Drop names the table, and counts the times that it was dropped for holding wrong entries.
	protocol.Drop
	// Entries applies to all, and Absences to those that deny rows.
	Entries, Absences Cutoff
}

// Table returns what is known of a key's table, or nil if that has lost no entries.
func (v *View) Table(key []byte) *Table {
	for i := range v.Tables {
		if inTable(key, v.Tables[i].Table) {
			return &v.Tables[i]
		}
	}
	return nil
}

func inTable(key []byte, name string) bool {
	return len(key) > len(name) && key[len(name)] == ':' && string(key[:len(name)]) == name
}

// cutoff combines all that apply to an entry.
func (v *View) cutoff(key []byte, meta *memory.Meta) Cutoff {
	if len(v.Tables)+len(v.Filters) == 0 {
		return v.Cutoff // without a call
	}
	return v.keysCutoff(key, meta)
}

func (v *View) keysCutoff(key []byte, meta *memory.Meta) Cutoff {
	c := v.Cutoff
	if t := v.Table(key); t != nil && !flaw.On(flaw.TableCutoff) {
		c = c.Raise(t.Entries)
		if board.DeniesRows(meta) {
			c = c.Raise(t.Absences)
		}
	}
	if len(v.Filters) > 0 && !flaw.On(flaw.Filter) {
		c.Floor = max(c.Floor, FilterFloor(v.Filters, origin.HashKey(key), meta.Lower))
	}
	return c
}

// Filtered is a commit whose keys are known only by a filter. It is a floor for those keys alone.
type Filtered struct {
	End  wal.LSN
	Keys origin.Filter
}

// FilterFloor returns the end of some commit after a position that may have changed a key, or zero.
func FilterFloor(commits []*Filtered, key origin.KeyHash, since wal.LSN) wal.LSN {
	for _, c := range commits {
		if c.End > since && c.Keys.Has(key) {
			return c.End
		}
	}
	return 0
}
