package scout

import (
	"errors"
	"fmt"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// maxKeys bounds the keys that a scout holds, in open transactions and in commits not yet taken.
const maxKeys = 200_000

var (
	errTooManyKeys = fmt.Errorf("more than %d keys are changing at once", maxKeys)
	// A fingerprint cannot show a change that was undone, such as of the replica identity, which
	// decides whether the log has a row's old key. But every such change takes this lock.
	errLocked = errors.New("a cached table was locked exclusively, as by ALTER TABLE or TRUNCATE")
)

// decoder collects the keys that each transaction changes, until it ends.
type decoder struct {
	tables *tables
	// Commits up to after are of no interest.
	after wal.LSN
	// open has an element for each transaction and subtransaction that has touched a cached table.
	open    map[origin.XID]writes
	commits []origin.Commit
	// keys counts the changes in open, and committed those in commits.
	keys, committed int

	tuples [][]byte
	xids   []origin.XID
}

// writes is what one transaction or subtransaction has done.
type writes struct {
	changes []origin.Change
	// err says why changes is incomplete. That matters only if it commits.
	err error
}

func newDecoder(tables *tables, after wal.LSN) *decoder {
	return &decoder{tables: tables, after: after, open: map[origin.XID]writes{}}
}

// take returns the commits since it was last called.
func (d *decoder) take() []origin.Commit {
	commits := d.commits
	d.commits, d.committed = nil, 0
	return commits
}

func (d *decoder) decode(r record) error {
	var handle func(*decoder, record, payload) error
	switch op := r.info & operationMask; {
	case r.manager == heapManager && (op == heapInsert || op == heapDelete || op == heapUpdate || op == heapHotUpdate),
		r.manager == heap2Manager && op == heap2MultiInsert:
		handle = (*decoder).write
	case r.manager == transactionManager && (op == commit || op == commitPrepared || op == abort || op == abortPrepared):
		handle = (*decoder).end
	case r.manager == standbyManager && op == standbyLock:
		handle = (*decoder).lock
	default:
		return nil
	}
	p, err := r.open()
	if err != nil {
		return err
	}
	return handle(d, r, p)
}

func (d *decoder) write(r record, p payload) (err error) {
	layouts := d.tables.layouts[p.file]
	if len(layouts) == 0 || d.open[r.xid].err != nil {
		return nil
	}
	if d.tuples, err = r.tuples(p, d.tuples[:0]); err != nil {
		d.spoil(r.xid, err)
		return nil
	}
	for _, tuple := range d.tuples {
		for i := range layouts {
			change, err := layouts[i].change(tuple)
			if errors.Is(err, keyspace.ErrKeyTooLong) {
				continue
			}
			if d.keys+d.committed >= maxKeys {
				err = errTooManyKeys
			}
			if err != nil {
				d.spoil(r.xid, err)
				return nil
			}
			d.open[r.xid] = writes{changes: append(d.open[r.xid].changes, change)}
			d.keys++
		}
	}
	return nil
}

func (d *decoder) lock(_ record, p payload) error {
	for locks := p.main.array(12); len(locks.rest) > 0; {
		if xid := locks.xid(); d.tables.relations[relation{locks.uint32(), locks.uint32()}] {
			d.spoil(xid, errLocked)
		}
	}
	return p.main.err()
}

func (d *decoder) spoil(xid origin.XID, err error) {
	d.keys -= len(d.open[xid].changes)
	d.open[xid] = writes{err: err}
}

// end takes a commit or an abort. A commit lists the subtransactions that were not rolled back.
func (d *decoder) end(r record, p payload) (err error) {
	if d.xids, err = r.ended(p.main, d.xids[:0]); err != nil {
		return err
	}
	op := r.info & operationMask
	wanted := (op == commit || op == commitPrepared) && r.end > d.after
	var changes []origin.Change
	for _, xid := range d.xids {
		w := d.open[xid]
		delete(d.open, xid)
		if d.keys -= len(w.changes); !wanted {
			continue
		}
		if w.err != nil {
			return w.err
		}
		changes = append(changes, w.changes...)
	}
	if len(changes) > 0 {
		d.commits = append(d.commits, origin.Commit{End: r.end, XID: d.xids[len(d.xids)-1], Changes: changes})
		d.committed += len(changes)
	}
	return nil
}
