package fresh

import (
	"math"
	"slices"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// A take proves that the bucket's rows came along. A seizure proves nothing, and no log shows what it left behind:
//
//  1. A session writes a row on shard 1, which then dies.
//  2. Shard 0 seizes the bucket, with the rows of a backup.
//  3. The session reads the row there.
//
// The shard records that it seized the bucket. So a part that another shard made before then is lost for the bucket's keys.

// seizures sums up Layout.Owners, so that most parts need no look at their bucket.
type seizures struct {
	buckets keyspace.Buckets
	// below has, for each shard, the highest seizedBelow of its claims.
	below []keyspace.Epoch
}

// rivalled reports whether another shard still had an earlier claim to a bucket once the node knew of this one. That is no move:
//
//  1. The bucket moves from shard 0 to shard 1. Shard 0 is restored to before that, and takes a write to it.
//  2. Shard 0 releases it again, at the same epoch. Shard 1's claim seems to follow from that release.
func (l *Layout) rivalled(id keyspace.Shard, claim origin.Claim) bool {
	for other, facts := range l.Facts {
		if facts.Ownership == nil {
			continue
		}
		if earlier, _ := facts.Ownership.Claim(claim.Bucket); earlier.Owned && earlier.Epoch < claim.Epoch && l.Shards[other].Load().Horizon > l.View(id).FactsAt {
			return true
		}
	}
	return false
}

// noteSeizures also lists the buckets that are served under a claim from before their last release.
func (l *Layout) noteSeizures() {
	l.seizures = seizures{below: make([]keyspace.Epoch, len(l.Facts))}
	for b, owner := range l.Owners.Buckets {
		if l.seizure(keyspace.Bucket(b)).Epoch != 0 || b < len(l.Routes) && l.Routes[b].Owned && l.Routes[b].Epoch <= owner.Released.Epoch {
			l.seizures.buckets = append(l.seizures.buckets, keyspace.Bucket(b))
		}
	}
	for id := range l.Facts {
		for _, bucket := range l.seizures.buckets {
			l.seizures.below[id] = max(l.seizures.below[id], l.seizedBelow(keyspace.Shard(id), bucket))
		}
	}
}

// seenOf returns what has been seen of a bucket's claims. A reference table's has none, nor has one that a split has just made.
func (l *Layout) seenOf(bucket keyspace.Bucket) origin.Owner {
	if int(bucket) < len(l.Owners.Buckets) {
		return l.Owners.Buckets[bucket]
	}
	return origin.Owner{}
}

// seizure returns a bucket's last claim that may have left writes behind, or zero.
func (l *Layout) seizure(bucket keyspace.Bucket) origin.Tenure { return l.seenOf(bucket).Unearned() }

// seizedBelow returns the epoch below which a listed shard's parts may be of writes that the seizure of a bucket left behind.
func (l *Layout) seizedBelow(id keyspace.Shard, bucket keyspace.Bucket) keyspace.Epoch {
	seizure := l.seenOf(bucket).UnearnedBesides(id)
	claim, had := l.Facts[id].Ownership.Claim(bucket)
	switch {
	case claim.Epoch > seizure.Epoch: // It has had the bucket since.
		return seizure.Epoch
	case !had:
		return 0
	case claim.Owned && !l.servesFrom(id, bucket): // Otherwise the seizure was undone, though its record may hide a lower one.
		return math.MaxUint64
	}
	return claim.Epoch
}

func (l *Layout) servesFrom(id keyspace.Shard, bucket keyspace.Bucket) bool {
	r := l.Route(bucket)
	return r != nil && r.Shard == id
}

// bucketFor returns the bucket of a part's key, or failing that of the given one. If the part binds both, the given one comes first.
func (l *Layout) bucketFor(part *token.Part, key []byte) (_ keyspace.Bucket, known bool) {
	own, _ := token.DecodeKey(nil, part.Key)
	keys := [...][]byte{own, key}
	if l.mayShareRows(part, key) {
		keys = [...][]byte{key, own}
	}
	for _, key := range keys {
		if bucket, err := l.Bucket(string(key)); err == nil {
			return bucket, true
		}
	}
	return 0, false
}

// leftBehind reports whether a bucket may have changed its owner without a part's write, for a read of a key or of any.
func (l *Layout) leftBehind(part *token.Part, key []byte) bool {
	return l.leftBySeizure(part, key) || l.leftByMove(part, key)
}

func (l *Layout) leftBySeizure(part *token.Part, key []byte) bool {
	if len(l.seizures.buckets) == 0 || part.Open() {
		return false
	}
	v := l.View(part.Shard)
	if v == nil || v.Badge != 0 && v.Disowns(part) {
		return l.leftOnRemoved(part, key)
	}
	if v.Disowns(part) || int(part.Shard) >= len(l.seizures.below) || part.Epoch >= l.seizures.below[part.Shard] {
		return false
	}
	bucket, known := l.bucketFor(part, key)
	return !known || part.Epoch < l.seizedBelow(part.Shard, bucket)
}

// leftOnRemoved is leftBySeizure for a shard that has left. It may have had any bucket, unless it was seen to be emptied.
func (l *Layout) leftOnRemoved(part *token.Part, key []byte) bool {
	account := l.accountOf(part)
	if account == nil && !l.mayHaveHad(part) {
		return false
	}
	follows := func(bucket keyspace.Bucket) bool {
		if !slices.Contains(l.seizures.buckets, bucket) {
			return false
		}
		seized := l.seenOf(bucket).Seized.Epoch
		return seized != 0 && (account == nil || !account.Emptied || part.Epoch < seized) || l.untaken(part, bucket)
	}
	if bucket, known := l.bucketFor(part, key); known {
		return follows(bucket)
	}
	return slices.ContainsFunc(l.seizures.buckets, follows)
}

// untaken reports whether a part's shard has since released a bucket, and its owner's claim does not follow from that release.
func (l *Layout) untaken(part *token.Part, bucket keyspace.Bucket) bool {
	release, r := l.seenOf(bucket).Released, l.Route(bucket)
	return r != nil && release.Shard == part.Shard && part.Epoch < release.Epoch && r.Epoch <= release.Epoch
}

// mayHaveHad reports whether the store may have had a part's shard, of which there is no account. If not, the part is of another store.
func (l *Layout) mayHaveHad(part *token.Part) bool {
	if part.Badge == 0 || slices.Contains(l.badges, badge{part.Shard, part.Badge}) {
		return true
	}
	_, ourKey := l.bucketFor(part, nil)
	return l.View(part.Shard) == nil && (ourKey || len(l.recorded) == 0)
}

// seizedFrom reports whether the read's key was seized or moved, perhaps without a part's write.
func (t *session) seizedFrom(l *Layout, v *View, part *token.Part) bool {
	if l.leftBehind(part, t.read.Key) {
		return t.concerns(l, part)
	} else if len(l.seizures.buckets) == 0 {
		return false
	}
	// The part's shard could say that it never had the bucket, but may never answer again.
	silent := int(part.Shard) < len(l.Shards) && l.Shards[part.Shard].Heard() < v.FactsAt && v.Horizon.Sub(v.FactsAt) > protocol.Bound
	if !silent || t.fateOnItsShard(l, v, part) != lineage.Doubtful {
		return false
	}
	bucket, known := l.bucketFor(part, t.read.Key)
	return known && l.seizure(bucket).Epoch != 0
}
