package origin

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// Owners is what has been seen of the buckets' claims. It is kept outside the shards, since one
// that is restored forgets its moves, and one that is down cannot object. It is immutable, and its epochs only rise.
type Owners struct {
	// Buckets is indexed by bucket, and Watches by shard.
	Buckets []Owner
	Watches []Watch
	// Unconfined is indexed by shard.
	Unconfined []Unconfined `json:",omitempty"`
}

// Run is a stretch of a shard's life without a restore, which would restart its primary, write its records anew or make another database.
type Run struct {
	Booted   ServerTime
	Heritage Heritage
	System   wal.SystemID
}

// Watch is the last run of a shard that the nodes have followed.
type Watch struct {
	Run Run
	// Number counts those runs. Their starts do not order them, since a promoted replica may be older than its primary.
	Number uint64
}

// Join returns the later of the two.
func (w Watch) Join(other Watch) Watch {
	if cmp.Or(cmp.Compare(other.Number, w.Number), cmp.Compare(other.Run.Booted, w.Run.Booted), cmp.Compare(other.Run.Heritage, w.Run.Heritage),
		cmp.Compare(other.Run.System, w.Run.System)) > 0 {
		return other
	}
	return w
}

// Owner is what has been seen of one bucket's claims.
type Owner struct {
	// Served is the latest claim that was beyond doubt, and Latest the latest of all.
	Served, Latest Tenure
	// Released is the latest release.
	Released Tenure
	// Seized is the latest claim that was made without one.
	Seized Tenure `json:",omitzero"`
	// Rivalled is the latest beside which another shard was seen to own the bucket, and so to take writes that no move has carried.
	Rivalled Tenure `json:",omitzero"`
	// Overtaken is the latest claim of those two kinds that is another shard's than the very latest.
	Overtaken Tenure `json:",omitzero"`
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
	joined := Owner{Served: o.Served.later(other.Served), Latest: o.Latest.later(other.Latest), Released: o.Released.later(other.Released),
		Seized: o.Seized.later(other.Seized), Rivalled: o.Rivalled.later(other.Rivalled)}
	latest := joined.Unearned().Shard
	joined.Overtaken = o.UnearnedBesides(latest).later(other.UnearnedBesides(latest))
	return joined
}

// Unearned returns the latest claim that did not take over all writes to the bucket.
func (o Owner) Unearned() Tenure { return o.Seized.later(o.Rivalled) }

// UnearnedBesides returns the latest such claim that is not a given shard's, and so may have left that one's writes behind.
func (o Owner) UnearnedBesides(id keyspace.Shard) (latest Tenure) {
	for _, t := range [...]Tenure{o.Seized, o.Rivalled, o.Overtaken} {
		if t.Shard != id {
			latest = latest.later(t)
		}
	}
	return latest
}

// Highest returns the highest epoch that has been seen.
func (o Owner) Highest() keyspace.Epoch { return max(o.Served.Epoch, o.Latest.Epoch, o.Released.Epoch) }

// Outdates reports whether the bucket has been released since a claim to own it. Even if no shard has it now, one
// may take it at any time. Heard says that the shard which released it can speak for itself: a failover may have
// undone that release, and it may have been repeated at a lower epoch.
func (o Owner) Outdates(claim Tenure, heard bool) bool {
	if claim.Shard == o.Served.Shard && claim.Epoch < o.Served.Epoch && claim.Epoch <= o.Released.Epoch {
		return true // It has left the shard and come back.
	}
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
	buckets, moreBuckets := joinEach(o.Buckets, others.Buckets)
	watches, moreWatches := joinEach(o.Watches, others.Watches)
	unconfined, moreUnconfined := joinEach(o.Unconfined, others.Unconfined)
	return Owners{buckets, watches, unconfined}, moreBuckets || moreWatches || moreUnconfined
}

func joinEach[T interface {
	comparable
	Join(T) T
}](ours, others []T) (_ []T, grown bool) {
	for i, other := range others {
		if i < len(ours) && ours[i].Join(other) == ours[i] {
			continue
		}
		if !grown {
			ours, grown = append(slices.Clone(ours), make([]T, max(0, len(others)-len(ours)))...), true
		}
		ours[i] = ours[i].Join(other)
	}
	return ours, grown
}

// Confirmation is the word of the set-up, or of an operator, that a shard's claims up to an epoch were right in one
// run of its primary. No restore has come since if that is still the primary's run.
type Confirmation struct {
	Booted ServerTime
	Epoch  keyspace.Epoch
}

// FirstEpoch is that of the claims that the set-up SQL makes.
const FirstEpoch keyspace.Epoch = 1
