package pgmodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
)

// Transaction is an open writer. It holds a lock on the table, which some DDL does not wait for.
type Transaction struct {
	member *Member
	run    int
	xid    origin.XID
	// catalog is the one under which it wrote, and so under which the member decodes its changes.
	catalog *origin.Catalog
	// checked is the database as its trigger saw it.
	checked contents
}

// Begin writes in a transaction that stays open, or returns nil if it cannot.
func (m *Member) Begin() *Transaction {
	if !m.passes() || m.blocked(nil) {
		return nil
	}
	m.append(&Record{})
	t := &Transaction{member: m, run: m.run, xid: m.tip().XID, catalog: m.tip().after.catalog, checked: m.tip().after}
	m.tip().open = append(slices.Clip(m.tip().open), t)
	return t
}

// Commit is Write for the open transaction, and reports whether that is over. It ends with its server.
func (t *Transaction) Commit(keys []*Key, done func(Receipt)) bool {
	return t.CommitAndStall(keys, 0, done)
}

// CommitAndStall is Commit, by a backend that stops for a while between the flush and showing it.
// If it stalls, it has written nothing since the table was published, and so streams have no record of it.
func (t *Transaction) CommitAndStall(keys []*Key, stall time.Duration, done func(Receipt)) bool {
	m := t.member
	if gone := m.run != t.run; gone || !m.writable() || m.blocked(nil) {
		return gone
	}
	r := m.change(keys, nil, t.checked)
	r.ends, r.XID = t, t.xid
	was, now := t.catalog.Tables[0].Version, m.tip().after.catalog.Tables[0].Version
	r.unpublished, r.mislabelled = was.Publication != now.Publication, was.Shape != now.Shape
	r.unstreamed = r.unpublished && stall > 0
	m.commitAndStall(r, stall, done)
	return true
}

// WriteUnderUndoneDDL is Write, in a transaction that swaps two columns' names and swaps them back.
func (m *Member) WriteUnderUndoneDDL(keys []*Key, done func(Receipt)) {
	if !m.passes() || m.blocked(nil) || len(m.tip().open) > 0 {
		return
	}
	r := m.change(keys, nil, m.tip().after)
	r.kind, r.mislabelled, r.MayAlter = tableCommit, true, true
	r.after.catalog = m.shard.store.newCatalog(r.after.catalog.Tables[0].Version)
	m.commit(r, done)
}

// unannounced reports whether a commit with DDL shows, but still holds its lock and has not changed the sign that probes go by.
func (c *commit) unannounced() bool { return c.finishing && c.record.MayAlter }

// streamed returns the commit as the member sends it, with the catalog of its moment.
func (r *Record) streamed() origin.Commit {
	commit := r.Commit
	commit.Catalog, commit.Stamp = cmp.Or(r.beside, r.after.catalog), r.stamp()
	if r.mislabelled {
		commit.Changes = slices.Clone(r.Changes)
		for i := range commit.Changes {
			commit.Changes[i] = r.Shard.store.mislabel(commit.Changes[i])
		}
	}
	if r.unpublished {
		commit.Changes, commit.Filter = nil, nil
	}
	return commit
}

// Decode returns a streamed commit as a stream reads it that has been given some catalog. Under
// another shape than the commit's, it may take the wrong columns for the key.
func Decode(commit origin.Commit, under *origin.Catalog) origin.Commit {
	if under == nil || under.Tables[0].Version.Shape != commit.Catalog.Tables[0].Version.Shape {
		commit.Changes, commit.Filter = nil, nil
	}
	commit.Catalog = under
	return commit
}

// straddled reports whether a writer may be open from before the table was published as a probe sees it.
func (m *Member) straddled(seen *origin.Catalog) bool {
	open := m.log[m.shown-1].open
	for _, c := range m.waiting {
		if c.record.ends != nil {
			open = append(slices.Clip(open), c.record.ends)
		}
	}
	return slices.ContainsFunc(open, func(t *Transaction) bool {
		return t.catalog.Tables[0].Version.Publication != seen.Tables[0].Version.Publication
	})
}

// Straddled reports whether a writer is open from before the table was last published.
func (m *Member) Straddled() bool { return m.straddled(m.tip().after.catalog) }
