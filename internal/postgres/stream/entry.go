package stream

import (
	"bytes"
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/row"
)

// leaving says what becomes of the entry of a row's key, now that the row is not in it.
func (d *decoder) leaving(b *binding, row tuple) (origin.Op, []byte) {
	if b.table.IsEdited() {
		return d.edit(b, row, nil)
	}
	return origin.Delete, nil
}

// arriving says what becomes of the entry of a new row's key. That is named even if the row fails where:
// the old row may have met it unseen, and an enum's label may be renamed to one that does before the commit.
func (d *decoder) arriving(b *binding, row tuple, keepsKey bool) (origin.Op, []byte) {
	switch {
	case row.lacksAny(b.where):
		return origin.Invalidate, nil
	case !b.selects(row):
		return d.leaving(b, row)
	case !d.current.WantsRows():
		return origin.Invalidate, nil
	case row.lacksAny(b.row) && !flaw.On(flaw.PartialRow):
		return origin.Invalidate, d.overlay(b, row, keepsKey)
	}
	encoded, err := b.table.encoder.Encode(d.textsOf(row), b.row, &d.room)
	switch {
	case err != nil:
		return origin.Invalidate, nil // a fill will read the row, or report why it cannot
	case b.table.IsEdited():
		return d.edit(b, row, encoded)
	}
	return origin.Put, encoded
}

// overlay returns a row without the values that its update left unchanged, or nil unless the key's entry is sure to be of the same row.
func (d *decoder) overlay(b *binding, updated tuple, keepsKey bool) []byte {
	if !keepsKey || b.table.IsLookup() {
		return nil
	}
	places := slices.Clone(b.row)
	for column, at := range places {
		if updated.at(at).presence == unchanged {
			places[column] = row.LeftOut
		} else if updated.lacks(at) {
			return nil
		}
	}
	encoded, _ := b.table.encoder.Encode(d.textsOf(updated), places, &d.room) // After an error there is none, and a fill reads the row.
	return encoded
}

// edit puts a row in its entry, or with no JSON takes it out.
func (d *decoder) edit(b *binding, row tuple, encoded []byte) (origin.Op, []byte) {
	if b.table.plan.Bare || row.lacksAny(b.id) || encoded != nil && row.lacksAny(b.rank) {
		return origin.Invalidate, nil
	}
	var idRoom, rankRoom [48]byte
	var rank []byte
	texts := d.textsOf(row)
	id, err := b.table.id.Append(idRoom[:0], texts, b.id)
	if err == nil && encoded != nil {
		rank, err = b.table.rank.Append(rankRoom[:0], texts, b.rank)
	}
	if err != nil {
		return origin.Invalidate, nil
	}
	return origin.Edit, list.Edit(list.Row{ID: id, Rank: rank, JSON: encoded})
}

// textsOf returns a tuple's values, which are valid until the next call.
func (d *decoder) textsOf(row tuple) [][]byte {
	d.texts = d.texts[:0]
	for _, v := range row {
		d.texts = append(d.texts, v.text)
	}
	return d.texts
}

// selects reports whether a row meets the table's where. With no where, all do.
func (b *binding) selects(row tuple) bool {
	for i, at := range b.where {
		if !b.table.plan.Where[i].Passes(row.at(at).text, row.at(at).presence == null) {
			return false
		}
	}
	return true
}

// replaces reports whether an update's new row takes the place of its old one, given that they have one key.
// In an entry that is edited, it does so only under the same primary key.
func (b *binding) replaces(old, updated tuple) bool {
	return !slices.ContainsFunc(b.id, func(i int) bool { return old.lacks(i) || !bytes.Equal(old.at(i).text, updated.at(i).text) })
}
