package follow

import (
	"maps"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// unclaimed holds, by table, the key of the newest row that the shard has in a bucket which it has never owned.
// It is a copy, as for a move, or else a row that the application routes otherwise than the cache does.
type unclaimed map[string]string

func (s *Shard) noteUnclaimed(change *origin.Change) {
	table, _ := keyspace.TableName(change.Key)
	if _, had := s.Facts.Ownership.Claim(change.Bucket); !had && change.Op == origin.Put {
		if s.unclaimed == nil {
			s.unclaimed = unclaimed{}
		}
		s.unclaimed[strings.Clone(table)] = strings.Clone(change.Key)
	} else {
		s.Excuse(change.Key)
	}
}

// Excuse forgets an unclaimed row, which has gone or turned out to be a copy.
func (s *Shard) Excuse(key string) {
	if table, _ := keyspace.TableName(key); s.unclaimed[table] == key {
		delete(s.unclaimed, table)
	}
}

// Unclaimed returns the key of the newest such row of each table that has one.
func (s *Shard) Unclaimed() map[string]string {
	maps.DeleteFunc(s.unclaimed, func(_, key string) bool {
		// A new routing, or a take, may have put the row in its place.
		bucket, err := s.knowledge.Layout().Bucket(key)
		_, had := s.Facts.Ownership.Claim(bucket)
		return err != nil || had
	})
	return maps.Clone(s.unclaimed)
}
