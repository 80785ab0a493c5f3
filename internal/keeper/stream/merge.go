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
	merged := make([]origin.Change, 0, len(changes))
	for _, change := range changes {
		at, seen := places[change.Key]
		switch {
		case !seen:
			change.Row = slices.Clip(change.Row) // so that an edit is appended to a copy
			places[change.Key], merged = len(merged), append(merged, change)
		case change.HasOverlay() && !flaw.On(flaw.LastEdit):
			merged[at] = overlaid(merged[at], change.Row)
		case change.Op != origin.Edit:
			merged[at] = change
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
	return merged
}

// overlaid returns a change with a later overlay laid over its row or overlay, or failing that a bare invalidation.
func overlaid(change origin.Change, overlay []byte) origin.Change {
	var ok bool
	if change.Row, ok = origin.Overlay(nil, change.Row, overlay); !ok {
		change.Op, change.Row = origin.Invalidate, nil
	}
	return change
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
