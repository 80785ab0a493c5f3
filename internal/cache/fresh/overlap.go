package fresh

import (
	"bytes"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

// A token's part binds only the key that it names, so that a shard which lags holds up few reads. That is not enough
// for a table that overlaps: one whose rows also go by other keys, as those of every look-up do.
//
//  1. A session inserts trips:42. A node that is behind would give it last_trips:7 without that trip.
//  2. A session sees trip 42 in last_trips:7. A node that is behind would call trips:42 absent.
//
// A key does not tell which others have its rows. So if the read's key or the part's overlaps, the part counts as one that names none.

// findOverlaps must follow any change of the catalogs. One shard's word is enough, so that trouble on another weakens no token.
func (l *Layout) findOverlaps() {
	l.overlapping = map[string]bool{}
	for _, facts := range l.Facts {
		if facts.Catalog != nil {
			l.addOverlaps(facts.Catalog.Tables)
		}
	}
}

func (l *Layout) addOverlaps(tables []origin.Table) {
	plainTableOf := map[uint32]string{}
	for i := range tables {
		table := &tables[i]
		if table.IsLookup() {
			l.overlapping[table.Name] = true
		} else if len(table.Relations) > 0 {
			relation := table.Relations[0].OID
			if other := plainTableOf[relation]; other != "" {
				l.overlapping[table.Name], l.overlapping[other] = true, true
			}
			plainTableOf[relation] = table.Name
		}
	}
}

func (l *Layout) overlaps(key []byte) bool {
	if len(l.overlapping) == 0 || flaw.On(flaw.OwnKey) {
		return false
	}
	table, _, _ := bytes.Cut(key, []byte(":"))
	return l.overlapping[string(table)]
}

// mayShareRows reports whether a part may speak for a key's rows though it names another key.
func (l *Layout) mayShareRows(part *token.Part, key []byte) bool {
	if len(l.overlapping) == 0 {
		return false
	}
	named, _ := token.DecodeKey(make([]byte, 0, token.MaxEncodedKeyBytes), part.Key)
	return l.overlaps(key) || l.overlaps(named)
}
