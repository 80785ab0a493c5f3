package scout

import (
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/changes"
)

const (
	// maxOpen bounds the transactions and subtransactions that a scout follows at once.
	maxOpen = 100_000
	// The commits in the backlog's last recentLog bytes are kept apart. An entry that was filled during a gap
	// then stays, unless its key has changed since.
	recentLog = 8 << 20
)

var (
	errTooManyOpen = fmt.Errorf("more than %d subtransactions are open at once", maxOpen)
	errRecreated   = errors.New("the database was dropped, and made again with the same oid")
	errCatalog     = errors.New("a catalog changed in log that no replica has")
)

// decoder collects the keys that each transaction changes, until it ends.
type decoder struct {
	tables *tables
	memory *changes.Memory
	// Commits up to After are of no interest.
	origin.ScoutStart
	// sameCatalog is the request's.
	sameCatalog bool
	// statistics describes statisticsOIDs, under sameCatalog. ANALYZE announces a change of the catalog, and writes nothing else.
	statistics []storage
	// open has an element for each transaction and subtransaction that may have touched a cached table.
	open map[origin.XID]*writes
	// backlog gathers the commits up to Described but for the recent ones, and the last of them ended at backlogEnd. There may be
	// any number of them, and none is of use before all are known.
	backlog    changes.Set
	backlogEnd wal.LSN
	commits    []origin.Commit

	tuples []tuple
	xids   []origin.XID
}

// writes is what one transaction or subtransaction has done.
//
// A scout knows each table as it is now. Earlier, a table may have had another file, or a replica identity
// under which the log lacks a row's old key. Changing either locks the table exclusively, and writes
// to pg_class or pg_index. So a transaction that did both names the table, and one that did only one is harmless.
type writes struct {
	changes.Set
	locked  []string
	altered bool
	// wrote says that it has changed a row other than those of the statistics. It is noted only under sameCatalog.
	wrote bool
}

func newDecoder(tables *tables, start origin.ScoutStart, memory *changes.Memory) *decoder {
	return &decoder{tables: tables, memory: memory, ScoutStart: start, open: map[origin.XID]*writes{}, backlog: memory.NewSet()}
}

// close gives the decoder's memory back.
func (d *decoder) close() {
	d.backlog.Drop()
	for _, w := range d.open {
		w.Drop()
	}
}

// take returns the commits since it was last called. The log must have been read as far as Described.
func (d *decoder) take() []origin.Commit {
	commits := d.commits
	if summary := d.backlog.Commit(); !summary.Empty() {
		summary.End = d.backlogEnd
		commits = slices.Insert(commits, 0, summary)
	}
	d.commits = nil
	return commits
}

func (d *decoder) writes(xid origin.XID) *writes {
	w := d.open[xid]
	if w == nil {
		w = &writes{Set: d.memory.NewSet()}
		d.open[xid] = w
	}
	return w
}

func (d *decoder) decode(r record) error {
	var handle func(*decoder, record, payload) error
	switch op := r.info & operationMask; {
	case r.changesRows():
		handle = (*decoder).write
	case r.manager == transactionManager && (op == commit || op == commitPrepared || op == abort || op == abortPrepared):
		handle = (*decoder).end
	case r.manager == standbyManager && op == standbyLock:
		handle = (*decoder).lock
	case r.manager == messageManager && r.end > d.After:
		handle = (*decoder).message
	case r.manager == databaseManager && (op == databaseCopy || op == databaseCreate) && r.end > d.After:
		handle = (*decoder).create
	default:
		return nil
	}
	p, err := r.open()
	if err != nil {
		return err
	} else if len(d.open) > maxOpen {
		return errTooManyOpen
	}
	return handle(d, r, p)
}

func (d *decoder) write(r record, p payload) error {
	if d.sameCatalog && writesBeside(d.statistics, r, p.file) {
		d.writes(r.xid).wrote = true
	}
	if slices.Contains(d.tables.catalogs, p.file) {
		d.writes(r.xid).altered = true
	}
	layouts := d.tables.layouts[p.file]
	if len(layouts) == 0 {
		return nil
	}
	w := d.writes(r.xid)
	tuples, unreadable := r.tuples(p, d.tuples[:0])
	for i := range layouts {
		err := unreadable
		for j := 0; err == nil && j < len(tuples); j++ {
			var change origin.Change
			change, err = layouts[i].change(tuples[j])
			if change.Key != "" {
				w.Add(change)
			}
		}
		if err != nil {
			w.AddTable(origin.TableChange{Table: layouts[i].table.Name, Why: errNoKey.Error()})
		}
	}
	clear(tuples) // or they would keep a long record alive after its room has gone
	d.tuples = tuples
	return nil
}

func (d *decoder) lock(_ record, p payload) error {
	for locks := p.main.array(12); len(locks.Rest) > 0; {
		xid, locked := locks.xid(), relation{locks.uint32(), locks.uint32()}
		for _, table := range d.tables.relations[locked] {
			w := d.writes(xid)
			if !slices.Contains(w.locked, table) {
				w.locked = append(w.locked, table)
			}
			// If a catalog is itself rewritten, writes to its earlier file were not seen.
			w.altered = w.altered || slices.Contains(catalogOIDs, locked.OID)
		}
	}
	return p.main.err()
}

// create fails at the making of the scout's own database, which replaces every row and names none. A copy of
// a database to itself is only a move to another tablespace.
func (d *decoder) create(r record, p payload) error {
	made, _ := p.main.uint32(), p.main.uint32()
	moved := r.info&operationMask == databaseCopy && p.main.uint32() == made
	if !moved && slices.ContainsFunc(d.tables.catalogs, func(f file) bool { return f.Database == made }) {
		return errRecreated
	}
	return p.main.err()
}

// end takes a commit or an abort. A commit lists the subtransactions that were not rolled back.
func (d *decoder) end(r record, p payload) (err error) {
	var altered bool
	if d.xids, altered, err = r.ended(p.main, d.xids[:0]); err != nil {
		return err
	}
	op := r.info & operationMask
	wanted := (op == commit || op == commitPrepared) && r.end > d.After
	wrote := func(xid origin.XID) bool { return d.open[xid] != nil && d.open[xid].wrote }
	if wanted && altered && d.sameCatalog && slices.ContainsFunc(d.xids, wrote) {
		return errCatalog
	}
	var all *writes
	for _, xid := range d.xids {
		w := d.open[xid]
		switch delete(d.open, xid); {
		case w == nil:
		case !wanted:
			w.Drop()
		case all == nil:
			all = w
		default:
			all.Take(&w.Set)
			all.locked, all.altered = append(all.locked, w.locked...), all.altered || w.altered
		}
	}
	if all == nil {
		return nil
	}
	for i := 0; all.altered && i < len(all.locked); i++ {
		all.AddTable(origin.TableChange{Table: all.locked[i], Why: "the table was altered or truncated while the stream was away"})
	}
	d.found(&all.Set, r.end, d.xids[len(d.xids)-1])
	return nil
}

// found takes over what has changed at a position.
func (d *decoder) found(changed *changes.Set, end wal.LSN, xid origin.XID) {
	if end <= d.Described && (end+recentLog <= d.Described || !changed.Lists()) {
		// What came before a table's change may have been misread, and must not reach a node without it.
		for _, commit := range d.commits {
			for _, change := range commit.Changes {
				d.backlog.Add(change)
			}
		}
		d.backlog.Take(changed)
		d.commits, d.backlogEnd = nil, end
	} else if commit := changed.Commit(); !commit.Empty() {
		commit.End, commit.XID = end, xid
		d.commits = append(d.commits, commit)
	}
}
