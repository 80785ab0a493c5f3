package stream

import (
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// decoder assembles pgoutput's messages into commits.
//
// A small transaction arrives whole, between Begin and Commit. A large one arrives in segments
// while it is still running, interleaved with others, and may yet abort in whole or in part.
type decoder struct {
	source    catalogSource
	relations map[uint32]*relation

	// current is the transaction whose changes are arriving: whole, or one of streamed.
	current   *transaction
	whole     transaction
	streamed  map[origin.XID]*transaction
	openBytes int

	commits []origin.Commit
	doubted []doubtedCommit

	// These are scratch space for one change.
	oldRow, newRow tuple
	texts          [][]byte
}

type doubtedCommit struct {
	index int
	doubt
}

func newDecoder(source catalogSource) *decoder {
	return &decoder{source: source, relations: map[uint32]*relation{}, streamed: map[origin.XID]*transaction{}}
}

// midCommit reports whether a transaction that has committed is still being sent.
func (d *decoder) midCommit() bool { return d.current == &d.whole }

// committed names the current transaction if it has committed, which a primary may not show yet.
func (d *decoder) committed() []origin.XID {
	if !d.midCommit() {
		return nil
	}
	return []origin.XID{d.whole.commit.XID}
}

// decode takes one message. If that completes a commit, it returns the commit's end.
func (d *decoder) decode(ctx context.Context, m *cursor) (end wal.LSN, err error) {
	kind := m.byte()
	switch inside := d.current != nil; {
	case kind == kindOrigin, kind == kindType:
		return 0, nil
	case inside && (kind == kindInsert || kind == kindUpdate || kind == kindDelete):
		return 0, d.change(ctx, kind, m)
	case inside && kind == kindTruncate:
		err = d.truncate(ctx, m)
	case kind == kindRelation:
		d.writer(m)
		description := m.description()
		d.relations[description.oid] = &relation{description: description}
	case !inside && kind == kindBegin:
		m.take(2 * 8) // the commit's start and time
		d.whole = d.begin(origin.XID(m.uint32()))
		d.current = &d.whole
	case d.midCommit() && kind == kindCommit:
		end = d.commit(d.current, m)
		d.current = nil
	case !inside && kind == kindStreamStart:
		d.current = d.resume(origin.XID(m.uint32()), m.byte() == 1)
	case inside && !d.midCommit() && kind == kindStreamStop:
		d.current = nil
	case !inside && kind == kindStreamCommit:
		t := d.resume(origin.XID(m.uint32()), false)
		delete(d.streamed, t.commit.XID)
		end = d.commit(t, m)
	case !inside && kind == kindStreamAbort:
		d.abort(origin.XID(m.uint32()), origin.XID(m.uint32()))
	default:
		return 0, fmt.Errorf("%w: unexpected kind %q", errMalformed, kind)
	}
	if m.short {
		return 0, errMalformed
	}
	return end, err
}

// writer reads the id of the subtransaction that a message belongs to, which only segments carry.
func (d *decoder) writer(m *cursor) origin.XID {
	if d.current == nil || d.midCommit() {
		return d.whole.commit.XID
	}
	return origin.XID(m.uint32())
}

func (d *decoder) begin(xid origin.XID) transaction {
	return transaction{commit: origin.Commit{XID: xid}, openBytes: &d.openBytes}
}

// resume finds a streamed transaction, or begins it.
func (d *decoder) resume(xid origin.XID, first bool) *transaction {
	t, ok := d.streamed[xid]
	if !ok {
		t = new(d.begin(xid))
		t.commit.Flush = !first // its beginning is missing
		d.streamed[xid] = t
	}
	return t
}

func (d *decoder) abort(xid, subtransaction origin.XID) {
	switch t, ok := d.streamed[xid]; {
	case !ok:
	case subtransaction == xid:
		t.release()
		delete(d.streamed, xid)
	default:
		t.rollBack(subtransaction)
	}
}

func (d *decoder) commit(t *transaction, m *cursor) wal.LSN {
	m.take(1 + 8) // flags, and the commit's start
	commit := t.commit
	commit.End = wal.LSN(m.uint64())
	t.release()
	t.commit.Changes = nil
	if m.short {
		return 0
	}
	if len(t.doubt.relations) > 0 {
		d.doubted = append(d.doubted, doubtedCommit{len(d.commits), t.doubt})
	}
	d.commits = append(d.commits, commit)
	return commit.End
}

// finished hands over the commits decoded since the last call.
func (d *decoder) finished(ctx context.Context) []origin.Commit {
	if len(d.doubted) > 0 {
		d.resolveDoubts(ctx)
	}
	commits := d.commits
	d.commits = nil
	return commits
}

// resolveDoubts checks the catalog once for a batch, at a moment that shows the batch's own DDL.
func (d *decoder) resolveDoubts(ctx context.Context) {
	xids := make([]origin.XID, len(d.doubted))
	for i, doubted := range d.doubted {
		xids[i] = d.commits[doubted.index].XID
	}
	current := d.source.refresh(ctx, xids)
	for _, doubted := range d.doubted {
		if commit := &d.commits[doubted.index]; !current || doubted.catalog != d.source.view().version {
			commit.Flush, commit.Changes = true, nil
			continue
		}
		for _, rel := range doubted.relations {
			if rel.evidence == checkOnce {
				rel.evidence = evident
			}
		}
	}
	d.doubted = nil
}
