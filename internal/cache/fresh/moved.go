package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// A write that has been moved no longer depends on the log that it was made in:
//
//  1. Shard 1 releases all its buckets. Its account says so, and that its log then had the write.
//  2. Shard 0 takes them, which proves that it has the rows that were released.
//  3. Shard 1's server is rebuilt, and so loses its whole log.
//
// Had it been lost before step 2, the bucket would have had to be seized, and that leaves a mark.

// NoteEmptied keeps the account of a shard that has no buckets. It must come before the node gives up that shard's log.
func (l *Layout) NoteEmptied(id keyspace.Shard) {
	if account, sure := l.Present(id); sure && account.Emptied {
		others := slices.DeleteFunc(slices.Clone(l.emptied), func(r removal) bool { return r.Name() == account.Name() })
		l.emptied = append(others, removalOf(account))
	}
}

// movedAway reports whether other shards have taken all that a part stands for.
func (l *Layout) movedAway(part *token.Part) bool {
	released := func(r removal) bool { return r.released(part) }
	if !slices.ContainsFunc(l.emptied, released) && !slices.ContainsFunc(l.recorded, released) {
		return false
	} else if bucket, known := l.bucketFor(part, nil); known {
		return l.takenFrom(part.Shard, bucket)
	}
	for b := range l.Routes {
		if !l.takenFrom(part.Shard, keyspace.Bucket(b)) {
			return false
		}
	}
	return len(l.Routes) > 0 && !l.servesReference(part.Shard)
}

// movedLongAgo reports whether a part's log is gone, but every read now reflects its write elsewhere. Nothing else would take it out of the token.
func (l *Layout) movedLongAgo(part *token.Part, arrived clock.Instant) bool {
	v := l.View(part.Shard)
	if v == nil {
		return false
	}
	f, _ := v.judge(part, arrived)
	return f >= doubtful && l.movedAway(part) && !l.aliens.recent(part, arrived)
}

// released reports whether the shard's log had a part when it gave up its last bucket.
func (r *removal) released(part *token.Part) bool {
	if !r.Emptied || r.Shard != part.Shard || !r.names(part) || part.Epoch >= r.Epoch {
		return false
	}
	run := r.view.Lineage.find(part)
	f, _ := r.view.judge(part, clock.Never)
	return run != nil && part.Position.LSN <= r.view.Lineage.progress.Held && (f == familiar || f == foreign)
}

// takenFrom reports whether a bucket is on another shard than this one, and has never changed hands without its rows.
func (l *Layout) takenFrom(id keyspace.Shard, bucket keyspace.Bucket) bool {
	if int(bucket) >= len(l.Routes) || !l.Routes[bucket].Owned || l.seizure(bucket).Epoch != 0 {
		return false
	}
	owner := l.Routes[bucket].Shard
	ownership := l.Facts[owner].Ownership
	return owner != id && ownership != nil && ownership.MarksSeizures
}
