package changes

import (
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

const (
	// memoryForSamples is where all the sets of a Memory stop taking samples. It is apart from
	// their other memory, so that samples never cost a transaction its hashes.
	memoryForSamples = 4 << 20
	// A table gets minSamples even then, and never more than maxSamples.
	minSamples, maxSamples = 16, 4096
)

// samples has one written key for each table and bucket, as an Invalidate, while there is room. By those,
// nodes notice rows on the wrong shard in a transaction that is too large to be listed.
type samples struct {
	tables map[string]map[keyspace.Bucket]origin.Change
	bytes  int
}

func (s *Set) sample(change origin.Change) {
	table, _ := keyspace.TableName(change.Key)
	buckets := s.samples.tables[table]
	room := len(buckets) < minSamples || len(buckets) < maxSamples && s.memory.sampled.Load() < memoryForSamples
	if have, found := buckets[change.Bucket]; !found && room && change.Leaves() {
		if s.samples.tables == nil {
			s.samples.tables = map[string]map[keyspace.Bucket]origin.Change{}
		}
		if buckets == nil {
			buckets = map[keyspace.Bucket]origin.Change{}
			s.samples.tables[table] = buckets
		}
		change.Op, change.Row = origin.Invalidate, nil
		buckets[change.Bucket] = change
		s.chargeSamples(changeBytes + len(change.Key))
	} else if found && have.Key == change.Key && !change.Leaves() {
		delete(buckets, change.Bucket)
		s.chargeSamples(-changeBytes - len(change.Key))
	}
}

func (s *Set) chargeSamples(bytes int) {
	s.samples.bytes += bytes
	s.memory.sampled.Add(int64(bytes))
}

func (s *samples) list() (list []origin.Change) {
	for _, buckets := range s.tables {
		for _, change := range buckets {
			list = append(list, change)
		}
	}
	slices.SortFunc(list, func(a, b origin.Change) int { return strings.Compare(a.Key, b.Key) })
	return list
}
