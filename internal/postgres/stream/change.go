package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// change decodes an Insert, Update or Delete.
func (d *decoder) change(ctx context.Context, kind byte, m *cursor) error {
	t, writer := d.current, d.writer(m)
	rel, err := d.relation(ctx, m.uint32())
	if err != nil || t.commit.Flush || len(rel.bindings) == 0 {
		return err
	}

	// An update carries the old row only if the key changed or is stored out of line, or if
	// the replica identity is the whole row.
	d.oldRow, d.newRow = d.oldRow[:0], d.newRow[:0]
	marker := m.byte()
	hasOld := marker == 'K' || marker == 'O'
	if hasOld {
		d.oldRow = m.tuple(d.oldRow)
		marker = m.byte()
	}
	if marker == 'N' {
		d.newRow = m.tuple(d.newRow)
	}
	for i, v := range d.newRow {
		if old := d.oldRow.at(i); v.presence == unchanged && old.presence == present {
			d.newRow[i] = old
		}
	}

	for _, table := range rel.bindings {
		var gone, written origin.Change
		var oldErr, newErr error
		if hasOld || kind == kindDelete {
			gone, oldErr = d.keyed(rel, table, d.oldRow, origin.Delete)
		}
		if kind != kindDelete {
			written, newErr = d.keyed(rel, table, d.newRow, origin.Put)
		}
		if oldErr != nil || newErr != nil {
			t.flush()
			return nil
		}
		if gone.Key != "" && gone.Key != written.Key {
			t.add(writer, gone)
		}
		if written.Key != "" {
			t.add(writer, written)
		}
	}
	return nil
}

// keyed makes the change that a tuple stands for, or an Invalidate if the tuple is not enough.
// A row whose key is too long to be asked for gives the zero Change.
func (d *decoder) keyed(rel *relation, table *catalog.Binding, row tuple, op origin.Op) (origin.Change, error) {
	if rel.keysOnly || op == origin.Put && d.current.keysOnly {
		op = origin.Invalidate
	}
	d.texts = d.texts[:0]
	for i := range rel.columns {
		v := row.at(i)
		d.texts = append(d.texts, v.text)
		if op == origin.Put && v.presence != present && v.presence != null && table.Uses(i) {
			op = origin.Invalidate
		}
	}

	key, bucket, err := table.Key(d.texts)
	if errors.Is(err, keyspace.ErrKeyTooLong) {
		return origin.Change{}, nil
	} else if err != nil {
		return origin.Change{}, err
	}
	change := origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Bucket: bucket, Op: op}
	if op == origin.Put {
		if change.Row, err = table.Row(d.texts); err != nil {
			change.Op, change.Row = origin.Invalidate, nil // a fill will report what is wrong
		}
	}
	return change, nil
}

func (d *decoder) truncate(ctx context.Context, m *cursor) error {
	d.writer(m)
	count := m.uint32()
	m.byte() // options
	for ; count > 0 && !m.short; count-- {
		rel, err := d.relation(ctx, m.uint32())
		if err != nil {
			return err
		}
		if len(rel.bindings) > 0 {
			d.current.flush()
		}
	}
	return nil
}

// relation returns the table that the current transaction is changing, judged by the current
// catalog, and holds the transaction to account for any doubt about that judgement.
func (d *decoder) relation(ctx context.Context, oid uint32) (*relation, error) {
	rel, ok := d.relations[oid]
	if !ok {
		return nil, fmt.Errorf("%w: a change to relation %d, which was never described", errMalformed, oid)
	}
	if view := d.source.view(); rel.judgedBy != view.version {
		newlyDescribed := rel.judgedBy == 0
		rel.judge(view)
		// A new description often follows DDL. Looking now saves a Flush at the commit.
		if newlyDescribed && rel.evidence != evident && d.source.refresh(ctx, d.committed()) {
			rel.judge(d.source.view())
		}
	}
	t := d.current
	if rel.evidence != evident && !slices.Contains(t.doubt.relations, rel) {
		t.doubt.catalog = cmp.Or(t.doubt.catalog, rel.judgedBy)
		t.doubt.relations = append(t.doubt.relations, rel)
	}
	if rel.unreadable {
		t.flush()
	}
	return rel, nil
}
