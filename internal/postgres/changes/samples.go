package changes

import (
	"maps"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// samples has one written key for each table and bucket, as an Invalidate. By those, nodes notice
// rows on the wrong shard in a transaction that is too large to be listed.
type samples map[tableBucket]origin.Change

type tableBucket struct {
	table  string
	bucket keyspace.Bucket
}

func (s *samples) add(change origin.Change) {
	table, _ := keyspace.TableName(change.Key)
	at := tableBucket{table, change.Bucket}
	if have, found := (*s)[at]; !found && change.Leaves() {
		if *s == nil {
			*s = samples{}
		}
		change.Op, change.Row = origin.Invalidate, nil
		(*s)[at] = change
	} else if found && have.Key == change.Key && !change.Leaves() {
		delete(*s, at)
	}
}

func (s *samples) list() []origin.Change {
	return slices.SortedFunc(maps.Values(*s), func(a, b origin.Change) int { return strings.Compare(a.Key, b.Key) })
}
