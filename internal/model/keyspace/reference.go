package keyspace

// Whole is the Method of a reference table. That is whole on every shard, and is read from Routing.From alone.
const Whole Method = "whole"

// ReferenceBucket is the bucket of every key that is read from a shard's copy of a reference table. These count
// down from the highest number, and the store's own must end below them. So no shard claims one, and none moves.
func ReferenceBucket(from Shard) Bucket { return Bucket(MaxBuckets - 1 - int(from)) }

// ReferenceShard undoes ReferenceBucket.
func ReferenceShard(bucket Bucket) Shard { return Shard(MaxBuckets - 1 - int(bucket)) }
