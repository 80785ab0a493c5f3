package origin

import (
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Owners is what has been seen of each bucket's claims, indexed by bucket. It is kept outside the shards, since one
// that is restored forgets its moves, and one that is down cannot object. It is immutable, and its epochs only rise.
type Owners []Owner

// Owner is what has been seen of one bucket's claims.
type Owner struct {
	// Served is the latest claim that was beyond doubt, and Latest the latest of all.
	Served, Latest Tenure
	// Released is the latest release.
	Released Tenure
}

// Tenure says that a shard took or released a bucket at an epoch, or is zero.
type Tenure struct {
	Shard keyspace.Shard
	Epoch keyspace.Epoch
}

// later prefers the lower shard at equal epochs, since that one was in the store first.
func (t Tenure) later(other Tenure) Tenure {
	if other.Epoch > t.Epoch || other.Epoch == t.Epoch && other.Shard < t.Shard {
		return other
	}
	return t
}

// Join returns all that either has seen.
func (o Owner) Join(other Owner) Owner {
	return Owner{o.Served.later(other.Served), o.Latest.later(other.Latest), o.Released.later(other.Released)}
}

// Highest returns the highest epoch that has been seen.
func (o Owner) Highest() keyspace.Epoch { return max(o.Served.Epoch, o.Latest.Epoch, o.Released.Epoch) }

// Outdates reports whether the bucket has been released since a claim to own it. Even if no shard has it now, one
// may take it at any time. Heard says that the shard which released it can speak for itself: a failover may have
// undone that release, and it may have been repeated at a lower epoch.
func (o Owner) Outdates(claim Tenure, heard bool) bool {
	return claim.Epoch <= o.Released.Epoch && (claim.Shard == o.Released.Shard || !heard && claim != o.Served)
}

// Holders lists the shards that may still own the bucket, for all that has been seen.
func (o Owner) Holders() (shards []keyspace.Shard) {
	if o.Served.Epoch != 0 && o.Served.Epoch >= o.Released.Epoch {
		shards = append(shards, o.Served.Shard)
	}
	if o.Latest.Epoch > max(o.Released.Epoch, o.Served.Epoch) {
		shards = append(shards, o.Latest.Shard)
	}
	return shards
}

// Join returns all that either has seen, and whether that is more than the receiver has.
func (o Owners) Join(others Owners) (_ Owners, grown bool) {
	for b, other := range others {
		if b < len(o) && o[b].Join(other) == o[b] {
			continue
		}
		if !grown {
			o, grown = append(slices.Clone(o), make(Owners, max(0, len(others)-len(o)))...), true
		}
		o[b] = o[b].Join(other)
	}
	return o, grown
}

// Confirmation is the word of the set-up, or of an operator, that a shard's claims up to an epoch were right in one
// run of its primary. No restore has come since if that is still the primary's run.
type Confirmation struct {
	Booted ServerTime
	Epoch  keyspace.Epoch
}

// FirstEpoch is that of the claims that the set-up SQL makes.
const FirstEpoch keyspace.Epoch = 1
