package stream

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// mergeChanges leaves one change for each key of a commit, since the states in between were never visible.
// A row's last change says all, unless it is an overlay. A list needs every edit, in order, and is removed if any of them is missing.
func mergeChanges(changes []origin.Change) []origin.Change {
	if len(changes) <= mostCompared && !repeatsKey(changes) {
		return changes
	}
	places := make(map[string]int, len(changes))
	merged := make([]origin.Change, 0, len(changes)) // It never moves, so laid can point into it.
	laid := overlaid{}
	for _, change := range changes {
		at, seen := places[change.Key]
		switch {
		case !seen:
			change.Row = slices.Clip(change.Row) // so that an edit is appended to a copy
			places[change.Key], merged = len(merged), append(merged, change)
		case change.HasOverlay() && !flaw.On(flaw.LastEdit):
			laid.lay(&merged[at], change.Row)
		case change.Op != origin.Edit:
			merged[at] = change
			delete(laid, &merged[at])
		case merged[at].Op != origin.Edit:
			if flaw.On(flaw.EditRevives) {
				merged[at] = change
			}
		case flaw.On(flaw.LastEdit):
			merged[at] = change
		default:
			merged[at].Row = append(merged[at].Row, change.Row...)
		}
	}
	laid.join()
	return merged
}

// overlaid has the columns of the changes over which later overlays have been laid. A row is taken apart once and joined once,
// since a commit can have any number of small overlays for a large one.
type overlaid map[*origin.Change]origin.Columns

func (o overlaid) lay(change *origin.Change, overlay []byte) {
	columns, ok := o[change]
	if !ok {
		columns, ok = origin.SplitColumns(change.Row)
	}
	if o[change] = columns; !ok || !columns.Lay(overlay) {
		o.invalidate(change)
	}
}

func (o overlaid) join() {
	for change, columns := range o {
		var ok bool
		if change.Row, ok = columns.AppendRow(nil); !ok {
			o.invalidate(change)
		}
	}
}

func (o overlaid) invalidate(change *origin.Change) {
	change.Op, change.Row = origin.Invalidate, nil
	delete(o, change)
}

// mostCompared is how many changes are quicker to compare in pairs than to put in a map.
const mostCompared = 16

func repeatsKey(changes []origin.Change) bool {
	for i := range changes {
		for j := range i {
			if changes[i].Key == changes[j].Key {
				return true
			}
		}
	}
	return false
}
