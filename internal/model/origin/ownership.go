package origin

import (
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Owned lists the buckets that the shard says it owns. A nil Ownership has none.
func (o *Ownership) Owned() (buckets keyspace.Buckets) {
	if o != nil {
		for _, c := range o.Claims {
			if c.Owned {
				buckets = append(buckets, c.Bucket)
			}
		}
	}
	slices.Sort(buckets)
	return buckets
}

// Claim returns the shard's claim on a bucket, and false if it has never had it. The claims must
// be in the order of their buckets, as a shard gives them.
func (o *Ownership) Claim(bucket keyspace.Bucket) (Claim, bool) {
	if o != nil {
		if i, had := slices.BinarySearchFunc(o.Claims, bucket, func(c Claim, b keyspace.Bucket) int { return int(c.Bucket) - int(b) }); had {
			return o.Claims[i], true
		}
	}
	return Claim{}, false
}
