package stream

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

var (
	errNoKey = errors.New("the stream did not carry a row's key")
	// errUnfitKey leaves out the key, which must not get into the log.
	errUnfitKey = errors.New("the stream carried a key that the table cannot have")
)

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

	// An update carries the old row only if its replica identity changed, is stored out of line, or is the whole row.
	defer d.forgetMessage()
	marker := m.Byte()
	oldIsWhole := marker == 'O'
	hasOld := marker == 'K' || oldIsWhole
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
			gone, oldErr = b.name(d.oldRow, oldIsWhole)
		}
		if kind != kindDelete {
			written, newErr = b.name(d.newRow, true)
		}
		if err := cmp.Or(b.blame(oldErr), b.blame(newErr)); err != nil {
			t.giveUp(b.table, err.Error())
			continue
		}
		keepsKey := kind == kindUpdate && (!hasOld || gone.Key == written.Key)
		d.add(b, gone, written, nested || b.row == nil, keepsKey)
	}
	return nil
}

// blame returns an error of name, unless that only shows a guess to be wrong. No entry of the table has such a key.
func (b *binding) blame(err error) error {
	if b.guessed && errors.Is(err, errUnfitKey) {
		return nil
	}
	return err
}

// add records the changes to the entries of a row's old and new key, either of which may be zero.
func (d *decoder) add(b *binding, gone, written origin.Change, keysOnly, keepsKey bool) {
	replaced := gone.Key == written.Key && b.replaces(d.oldRow, d.newRow) || written.Key != "" && flaw.On(flaw.OldValue)
	if gone.Key != "" && !replaced {
		if !keysOnly {
			gone.Op, gone.Row = d.leaving(b, d.oldRow)
		}
		d.current.Add(gone)
	}
	if written.Key == "" || flaw.On(flaw.Unselected) && !b.selects(d.newRow) {
		return
	}
	if !keysOnly {
		written.Op, written.Row = d.arriving(b, d.newRow, keepsKey)
	}
	d.current.Add(written)
}

// forgetMessage empties the scratch space, which would keep a long message's buffer alive after its room has gone.
func (d *decoder) forgetMessage() {
	clear(d.oldRow)
	clear(d.newRow)
	clear(d.texts)
	d.oldRow, d.newRow, d.texts = d.oldRow[:0], d.newRow[:0], d.texts[:0]
}

// name returns an Invalidate of a tuple's key. It is zero if no read could ask for that: it is too long, or has a NULL.
// Unless the tuple is a whole row, a NULL stands for a value that was not logged.
func (b *binding) name(row tuple, whole bool) (origin.Change, error) {
	if b.key == nil {
		return origin.Change{}, errors.New("the stream did not identify a row by the columns of its key")
	}
	columns := make([]string, 0, 4)
	for _, i := range b.key {
		switch v := row.at(i); {
		case v.presence == present:
			columns = append(columns, string(v.text))
		case v.presence == omitted, v.presence == null && b.table.IsLookup() && (whole || flaw.On(flaw.MissingOld)):
			return origin.Change{}, nil
		case v.presence == null && whole:
			return origin.Change{}, errUnfitKey
		default:
			return origin.Change{}, errNoKey
		}
	}
	key, bucket, err := b.table.Format(columns)
	if errors.Is(err, keyspace.ErrKeyTooLong) {
		return origin.Change{}, nil
	} else if err != nil {
		return origin.Change{}, errUnfitKey
	}
	return origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Bucket: bucket, Op: origin.Invalidate}, nil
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
