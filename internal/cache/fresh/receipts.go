package fresh

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/trail"
)

// A part from before a release is lost for the bucket's keys, unless receipts lead from that release to the owner: see package trail.

// carriage is what the receipts say of the buckets that are served.
type carriage struct {
	// uncarried has an entry only for a shard that has such a release.
	uncarried map[badge]uncarried
	// gaps has the buckets with such a release whose trail ends at a take with no release. Its value says that no
	// shard in the store can still show that release.
	gaps map[keyspace.Bucket]bool
}

// uncarried has the epochs below which a shard's parts may be of writes that a bucket's owner lacks.
type uncarried struct {
	below   map[keyspace.Bucket]keyspace.Epoch
	highest keyspace.Epoch
}

// book says whose a trail.Book is. The first are those of the shards in the store, and the rest are from accounts.
type book struct {
	of badge
	// judges says that no earlier book speaks for the shard's parts.
	judges bool
}

// traceReceipts works out the carriage afresh.
func (l *Layout) traceReceipts() {
	l.carriage = carriage{uncarried: map[badge]uncarried{}, gaps: map[keyspace.Bucket]bool{}}
	books, all := l.readBooks()
	for bucket, lines := range all {
		route := l.Route(bucket)
		if route == nil || !l.keepsReceipts(bucket) {
			continue
		}
		verdict := trail.Follow(lines, trail.Book(route.Shard), route.Epoch)
		for number, epoch := range verdict.Behind {
			if books[number].judges {
				l.carriage.note(books[number].of, bucket, epoch)
			}
		}
		if len(verdict.Behind) > 0 && verdict.Unfounded != 0 {
			l.carriage.gaps[bucket] = l.heardOut(lines, verdict.Unfounded, route.Shard)
		}
	}
}

// keepsReceipts reports whether every shard that has had a bucket does. Otherwise digests.go judges its moves.
func (l *Layout) keepsReceipts(bucket keyspace.Bucket) bool {
	for _, facts := range l.Facts {
		if o := facts.Ownership; o != nil && !o.KeepsReceipts {
			if _, had := o.Claim(bucket); had {
				return false
			}
		}
	}
	return true
}

// readBooks also reads the accounts. What one shows stays true, whatever has become of its shard.
func (l *Layout) readBooks() (books []book, lines trail.Lines) {
	lines, judged := trail.Lines{}, map[badge]bool{}
	read := func(of badge, handovers []origin.Handover, buckets int) {
		lines.Add(trail.Book(len(books)), handovers, buckets, len(l.Routes))
		books = append(books, book{of, !judged[of]})
		judged[of] = true
	}
	for id, facts := range l.Facts {
		o := cmp.Or(facts.Ownership, new(origin.Ownership))
		read(badge{keyspace.Shard(id), o.Badge}, trail.Handovers(o), 0)
	}
	for _, account := range slices.Concat(l.removed, l.recorded) {
		read(badge{account.Shard, account.Badge}, account.Handovers, account.Buckets)
	}
	return books, lines
}

// heardOut reports whether the shards that might have the release of an unfounded take have answered since the node learned of the owner's claim.
// If a shard shows another release at that epoch, it is the one that has been restored, and the rest need not answer.
func (l *Layout) heardOut(lines []trail.Line, unfounded keyspace.Epoch, owner keyspace.Shard) bool {
	for _, line := range lines {
		rival := int(line.Book) < len(l.Shards) && !line.Taken && line.Epoch == unfounded-1
		if rival && l.Shards[line.Book].Load().Horizon > l.View(owner).FactsAt {
			return true
		}
	}
	return l.allHeardSince(owner)
}

// allHeardSince reports whether the node's facts of every shard held after it learned those of one.
func (l *Layout) allHeardSince(id keyspace.Shard) bool {
	since := l.View(id).FactsAt
	return !slices.ContainsFunc(l.Shards, func(s *Shard) bool { return s.Load().Horizon <= since })
}

func (c *carriage) note(shard badge, bucket keyspace.Bucket, below keyspace.Epoch) {
	u := c.uncarried[shard]
	if u.below == nil {
		u.below = map[keyspace.Bucket]keyspace.Epoch{}
	}
	u.below[bucket], u.highest = below, max(u.highest, below)
	c.uncarried[shard] = u
}

// awaitsShards reports whether the next answers of the shards may close a gap, or show that it stays.
func (c *carriage) awaitsShards() bool {
	for _, heardOut := range c.gaps {
		if !heardOut {
			return true
		}
	}
	return false
}

// uncarriedOf returns what is uncarried of a shard. The zero badge stands for that of the shard in the store.
func (l *Layout) uncarriedOf(shard badge) uncarried {
	if len(l.carriage.uncarried) == 0 {
		return uncarried{}
	}
	if shard.Badge == 0 && int(shard.shard) < len(l.Facts) && l.Facts[shard.shard].Ownership != nil {
		shard.Badge = l.Facts[shard.shard].Ownership.Badge
	}
	return l.carriage.uncarried[shard]
}

// leftByMove reports whether a part is from before a release that is not shown to be carried, for a read of a key or of any.
func (l *Layout) leftByMove(part *token.Part, key []byte) bool {
	u := l.uncarriedOf(badge{part.Shard, part.Badge})
	if part.Epoch >= u.highest || part.Open() {
		return false
	}
	bucket, known := l.bucketFor(part, key)
	return !known || part.Epoch < u.below[bucket]
}

// awaitsReceipts reports whether a shard or an account that the node has yet to hear of may still show that a part's write was carried.
func (l *Layout) awaitsReceipts(part *token.Part, key []byte, arrived clock.Instant) bool {
	bucket, known := l.bucketFor(part, key)
	heardOut, gap := l.carriage.gaps[bucket]
	if !known || !gap || l.leftBySeizure(part, key) {
		return false
	}
	for _, until := range l.awaited {
		if arrived < until {
			return true
		}
	}
	return !heardOut
}
