package pgmodel

import (
	"time"

	"github.com/freshet/freshet/internal/model/origin"
)

// AlterAndStall is Alter, by a backend that stops for a while between the flush of its commit and showing it.
func (m *Member) AlterAndStall(stall time.Duration, done func(Receipt)) bool {
	r := m.rewrite(false)
	if r != nil {
		m.commitAndStall(r, stall, done)
	}
	return r != nil
}

// WriteBesideDDL commits rows that nobody reads, and that no node has room for.
// They stand for another cached table's, so they wait for no DDL, and show before it.
func (m *Member) WriteBesideDDL() {
	const rows = 8 // so that each node is likely to hold one
	if !m.passes() {
		return
	}
	store := m.shard.store
	r := &Record{kind: rowCommit, beside: m.visible(nil).catalog}
	for i := range rows {
		c := change(&Version{Key: store.newKey(len(store.Keys) + i)})
		c.Op, c.Row = origin.Put, bulkRow
		r.Changes = append(r.Changes, c)
	}
	m.append(r)
}
