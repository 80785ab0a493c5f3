package stream

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/changes"
	"github.com/freshet/freshet/internal/postgres/room"
)

// decoder assembles pgoutput's messages into commits.
//
// A small transaction arrives whole, between Begin and Commit. A large one arrives in segments
// while it is still running, interleaved with others, and may yet abort in whole or in part.
type decoder struct {
	// schema is what new transactions are decoded under.
	schema    *schema
	relations map[uint32]*relation

	// current is the transaction whose changes are arriving: whole, or one of streamed.
	current  *transaction
	whole    transaction
	streamed map[origin.XID]*transaction
	memory   *changes.Memory

	commits []origin.Commit
	// room is that of the rows since commits were last handed over. A commit has left memory by then.
	room room.Room

	// These are scratch space for one change.
	oldRow, newRow tuple
	texts          [][]byte
}

// transaction collects the changes of one transaction until it commits.
type transaction struct {
	changes.Set
	xid origin.XID
	// schema stays the same throughout, so that the commit can name one catalog.
	schema *schema
}

func (t *transaction) giveUp(table *table, why string) {
	t.AddTable(origin.TableChange{Table: table.Name, Why: why})
}

func newDecoder(memory *changes.Memory) *decoder {
	return &decoder{memory: memory, schema: new(schema), relations: map[uint32]*relation{}, streamed: map[origin.XID]*transaction{}}
}

// close gives back the memory of the open transactions.
func (d *decoder) close() {
	d.room.Release()
	if d.midCommit() {
		d.whole.Drop()
	}
	for _, t := range d.streamed {
		t.Drop()
	}
}

// use sets the catalog for the transactions that begin from now on.
func (d *decoder) use(catalog *origin.Catalog) (err error) {
	if d.schema.catalog != catalog {
		d.schema, err = newSchema(catalog)
	}
	return err
}

// midCommit reports whether a transaction that has committed is still being sent.
func (d *decoder) midCommit() bool { return d.current == &d.whole }

// decode takes one message. If that completes a commit, it returns the commit's end.
func (d *decoder) decode(m *cursor) (end wal.LSN, err error) {
	kind := m.Byte()
	switch inside := d.current != nil; {
	case kind == kindOrigin, kind == kindType:
		return 0, nil
	case inside && (kind == kindInsert || kind == kindUpdate || kind == kindDelete):
		return 0, d.change(kind, m)
	case inside && kind == kindTruncate:
		err = d.truncate(m)
	case kind == kindRelation:
		d.writer(m)
		description := m.description()
		d.relations[description.oid] = &relation{description: description}
	case !inside && kind == kindBegin:
		m.Take(2 * 8) // the commit's start and time
		d.whole = d.begin(origin.XID(m.uint32()))
		d.current = &d.whole
	case d.midCommit() && kind == kindCommit:
		end = d.commit(d.current, m)
		d.current = nil
	case !inside && kind == kindStreamStart:
		d.current = d.resume(origin.XID(m.uint32()), m.Byte() == 1)
	case inside && !d.midCommit() && kind == kindStreamStop:
		d.current = nil
	case !inside && kind == kindStreamCommit:
		t := d.resume(origin.XID(m.uint32()), false)
		delete(d.streamed, t.xid)
		end = d.commit(t, m)
	case !inside && kind == kindStreamAbort:
		d.abort(origin.XID(m.uint32()), origin.XID(m.uint32()))
	default:
		return 0, fmt.Errorf("%w: unexpected kind %q", errMalformed, kind)
	}
	if m.Short {
		return 0, errMalformed
	}
	return end, err
}

// writer reads the id of the subtransaction that a message belongs to, which only segments carry.
func (d *decoder) writer(m *cursor) origin.XID {
	if d.current == nil || d.midCommit() {
		return d.whole.xid
	}
	return origin.XID(m.uint32())
}

func (d *decoder) begin(xid origin.XID) transaction {
	return transaction{d.memory.NewSet(), xid, d.schema}
}

// resume finds a streamed transaction, or begins it.
func (d *decoder) resume(xid origin.XID, first bool) *transaction {
	t, ok := d.streamed[xid]
	if !ok {
		t = new(d.begin(xid))
		if !first {
			for _, table := range t.schema.tables {
				t.giveUp(table, "the stream began in the middle of a transaction")
			}
		}
		d.streamed[xid] = t
	}
	return t
}

// abort forgets a transaction. A subtransaction has left only keys, which may as well stay.
func (d *decoder) abort(xid, subtransaction origin.XID) {
	if t, ok := d.streamed[xid]; ok && subtransaction == xid {
		t.Drop()
		delete(d.streamed, xid)
	}
}

// A commit record of at most maxPlainCommitBytes cannot be that of a transaction which altered a table. The shortest
// record has 46 bytes, and up to 40 more if a page's header lies inside it. DDL on a table adds a count and at least
// three cache invalidations, which makes 98.
const maxPlainCommitBytes = 96

func (d *decoder) commit(t *transaction, m *cursor) wal.LSN {
	m.Byte() // flags
	start := wal.LSN(m.uint64())
	commit := t.Commit()
	commit.End, commit.XID, commit.Catalog = wal.LSN(m.uint64()), t.xid, t.schema.catalog
	commit.Stamp = origin.StampOf(commit.End, m.uint64())
	commit.Segmented = t != &d.whole
	commit.MayAlter = commit.End-start > maxPlainCommitBytes
	if m.Short {
		return 0
	}
	d.commits = append(d.commits, commit)
	return commit.End
}

// finished hands over the commits decoded since the last call.
func (d *decoder) finished() []origin.Commit {
	commits := d.commits
	d.commits = nil
	d.room.Release()
	return commits
}
