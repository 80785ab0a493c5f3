package fresh

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

// A write can be in its shard's log, and yet never have reached the bucket's owner:
//
//  1. Shard 0 releases a bucket, and shard 1 takes it.
//  2. Shard 0 is restored to before that, and takes a write to the bucket.
//  3. Shard 0 releases the bucket again, perhaps at the same epoch. Nobody takes that release.
//
// So each shard keeps the receipts that it has given and taken. A release is carried if receipts lead from it, take by take,
// to the present owner. A part from before any other release is lost for the bucket's keys.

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

// book is a shard's handovers, from its facts or from its account.
type book struct {
	of badge
	// listed says that they are from its facts, and judges that no other book speaks for the shard's parts.
	listed, judges bool
}

// line is a handover of one bucket.
type line struct {
	book    *book
	epoch   keyspace.Epoch
	taken   bool
	receipt origin.Receipt
	carried bool
}

// trail is all the lines of one bucket, the latest first.
type trail struct {
	lines []line
	// unfounded is the epoch of a take that the owner's rows came by, and whose release no book has. It is zero if there is none.
	unfounded keyspace.Epoch
}

// traceReceipts works out the carriage afresh.
func (l *Layout) traceReceipts() {
	l.carriage = carriage{uncarried: map[badge]uncarried{}, gaps: map[keyspace.Bucket]bool{}}
	listed, lines := l.readBooks()
	for bucket, all := range lines {
		route := l.Route(bucket)
		if route == nil || !l.keepsReceipts(bucket) {
			continue
		}
		slices.SortFunc(all, func(a, b line) int { return cmp.Compare(b.epoch, a.epoch) })
		t := trail{lines: all}
		t.follow(listed[route.Shard], route.Epoch+1)
		behind := t.leftBehind()
		for shard, epoch := range behind {
			l.carriage.note(shard, bucket, epoch)
		}
		if len(behind) > 0 && t.unfounded != 0 {
			l.carriage.gaps[bucket] = l.heardOut(&t, route.Shard)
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

// readBooks returns the books of the shards in the store, and the lines of all books. What an account shows stays true, whatever has become of its shard.
func (l *Layout) readBooks() (listed []*book, lines map[keyspace.Bucket][]line) {
	listed, lines = make([]*book, len(l.Facts)), map[keyspace.Bucket][]line{}
	judged := map[badge]bool{}
	read := func(b *book, handovers []origin.Handover, buckets int) {
		b.judges, judged[b.of] = !judged[b.of], true
		for _, h := range handovers {
			for _, bucket := range h.Buckets {
				// A split since then has left each key in a bucket of the same remainder.
				for part := int(bucket); part < len(l.Routes); part += cmp.Or(buckets, len(l.Routes)) {
					lines[keyspace.Bucket(part)] = append(lines[keyspace.Bucket(part)], line{book: b, epoch: h.Epoch, taken: h.Taken, receipt: h.Receipt})
				}
			}
		}
	}
	for id, facts := range l.Facts {
		if !unheard(facts) {
			listed[id] = &book{of: badge{keyspace.Shard(id), facts.Ownership.Badge}, listed: true}
			read(listed[id], handoversOf(facts.Ownership), 0)
		}
	}
	for _, account := range slices.Concat(l.removed, l.recorded) {
		read(&book{of: badge{account.Shard, account.Badge}}, account.Handovers, account.Buckets)
	}
	return listed, lines
}

// follow marks the releases that have led to the rows which a shard had just before an epoch.
func (t *trail) follow(b *book, before keyspace.Epoch) {
	last := slices.IndexFunc(t.lines, func(h line) bool { return h.book == b && h.epoch < before })
	if last < 0 {
		return // It has had the bucket from the start, or has seized it.
	}
	epoch := t.lines[last].epoch
	if !t.lines[last].taken {
		t.carry(b, epoch) // It has seized back its own rows.
		return
	}
	founded := false
	for _, take := range t.lines {
		if take.book != b || take.epoch != epoch || take.receipt == origin.Blank {
			continue
		}
		for _, release := range t.lines {
			if !release.taken && release.epoch == epoch-1 && release.receipt == take.receipt {
				founded = true
				t.carry(release.book, release.epoch)
			}
		}
	}
	if !founded {
		t.unfounded = max(t.unfounded, epoch)
	}
}

func (t *trail) carry(b *book, released keyspace.Epoch) {
	news := false
	for i := range t.lines {
		if h := &t.lines[i]; h.book == b && h.epoch == released && !h.carried {
			h.carried, news = true, true
		}
	}
	if news {
		t.follow(b, released)
	}
}

// leftBehind returns, for each shard that has one, the epoch of its last release that is not shown to be carried.
// Such a release may also be missing from the shard's book. It then came before the book's first line.
func (t *trail) leftBehind() map[badge]keyspace.Epoch {
	type summary struct {
		first    keyspace.Epoch
		receipts int
		blank    bool
	}
	behind, books := map[badge]keyspace.Epoch{}, map[*book]summary{}
	for _, h := range t.lines {
		if !h.book.judges {
			continue
		}
		if !h.taken && !h.carried {
			behind[h.book.of] = max(behind[h.book.of], h.epoch)
		}
		s := books[h.book]
		s.first, s.blank = h.epoch, s.blank || h.receipt == origin.Blank
		if !ofRows(h.receipt) {
			s.receipts++
		}
		books[h.book] = s
	}
	for b, s := range books {
		full, overwritten := s.receipts >= origin.MaxHandovers, s.blank && t.unfounded != 0
		if full || overwritten {
			behind[b.of] = max(behind[b.of], s.first)
		}
	}
	return behind
}

// heardOut reports whether the shards that might have the release of an unfounded take have answered since the node learned of the owner's claim.
// If a shard shows another release at that epoch, it is the one that has been restored, and the rest need not answer.
func (l *Layout) heardOut(t *trail, owner keyspace.Shard) bool {
	for _, h := range t.lines {
		if h.book.listed && !h.taken && h.epoch == t.unfounded-1 && l.View(h.book.of.shard).Horizon > l.View(owner).FactsAt {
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
