package stream

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

var errNoKey = errors.New("the stream did not carry a row's key")

// change decodes an Insert, Update or Delete.
func (d *decoder) change(kind byte, m *cursor) error {
	// A subtransaction that is sent in progress may be rolled back with no word of it: the member
	// takes one for empty if it spilled it to disk first. Only its keys are safe to use.
	t := d.current
	nested := d.writer(m) != t.xid
	bindings, err := d.bindings(m.uint32())
	if len(bindings) == 0 {
		return err
	}

	// An update carries the old row only if the key changed or is stored out of line, or if
	// the replica identity is the whole row.
	defer d.forgetMessage()
	marker := m.Byte()
	hasOld := marker == 'K' || marker == 'O'
	if hasOld {
		d.oldRow = m.tuple(d.oldRow)
		marker = m.Byte()
	}
	if marker == 'N' {
		d.newRow = m.tuple(d.newRow)
	}
	for i, v := range d.newRow {
		if old := d.oldRow.at(i); v.presence == unchanged && (old.presence == present || old.presence == omitted) {
			d.newRow[i] = old
		}
	}

	for i := range bindings {
		b := &bindings[i]
		if t.Names(b.table.Name) {
			continue
		}
		var gone, written origin.Change
		var oldErr, newErr error
		if hasOld || kind == kindDelete {
			gone, oldErr = d.keyed(b, d.oldRow, origin.Delete, nested)
		}
		if kind != kindDelete {
			written, newErr = d.keyed(b, d.newRow, origin.Put, nested)
		}
		if err := cmp.Or(oldErr, newErr); err != nil {
			t.giveUp(b.table, err.Error())
			continue
		}
		if gone.Key != "" && gone.Key != written.Key {
			t.Add(gone)
		}
		if written.Key != "" {
			t.Add(written)
		}
	}
	return nil
}

// forgetMessage empties the scratch space, which would keep a long message's buffer alive after its room has gone.
func (d *decoder) forgetMessage() {
	clear(d.oldRow)
	clear(d.newRow)
	clear(d.texts)
	d.oldRow, d.newRow, d.texts = d.oldRow[:0], d.newRow[:0], d.texts[:0]
}

// keyed makes the change that a tuple stands for, or an Invalidate if the tuple is not enough.
// A row whose key is too long to be asked for gives the zero Change.
func (d *decoder) keyed(b *binding, row tuple, op origin.Op, keyOnly bool) (origin.Change, error) {
	if b.key == nil {
		return origin.Change{}, errors.New("the stream did not identify a row by its primary key")
	}
	columns := make([]string, 0, 4)
	for _, i := range b.key {
		if row.at(i).presence == omitted {
			return origin.Change{}, nil
		} else if row.at(i).presence != present {
			return origin.Change{}, errNoKey
		}
		columns = append(columns, string(row[i].text))
	}
	key, bucket, err := b.table.Format(columns)
	if errors.Is(err, keyspace.ErrKeyTooLong) {
		return origin.Change{}, nil
	} else if err != nil {
		return origin.Change{}, errNoKey // the error would put the key in the log
	}

	change := origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Bucket: bucket, Op: origin.Invalidate}
	switch {
	case keyOnly || b.row == nil:
	case op == origin.Delete:
		change.Op = op
	case d.current.WantsRows() && !slices.ContainsFunc(b.row, row.lacks):
		d.texts = d.texts[:0]
		for _, v := range row {
			d.texts = append(d.texts, v.text)
		}
		// If the row cannot be encoded, a fill will read it or report why.
		if change.Row, err = b.table.encoder.Encode(d.texts, b.row, &d.room); err == nil {
			change.Op = op
		}
	}
	return change, nil
}

func (d *decoder) truncate(m *cursor) error {
	d.writer(m)
	count := m.uint32()
	m.Byte() // options
	for ; count > 0 && !m.Short; count-- {
		bindings, err := d.bindings(m.uint32())
		if err != nil {
			return err
		}
		for _, b := range bindings {
			if !b.guessed {
				d.current.giveUp(b.table, "the table was truncated")
			}
		}
	}
	return nil
}

// bindings says how the current transaction's changes to a relation are read.
func (d *decoder) bindings(oid uint32) ([]binding, error) {
	rel, ok := d.relations[oid]
	if !ok {
		return nil, fmt.Errorf("%w: a change to relation %d, which was never described", errMalformed, oid)
	}
	if schema := d.current.schema; rel.boundTo != schema {
		rel.boundTo, rel.bindings = schema, schema.bind(rel.description)
	}
	return rel.bindings, nil
}
