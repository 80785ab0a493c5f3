package keyspace

// Badge tells a shard from the shard of the same number in another store. The set-up draws it at random, and it outlives
// failovers, restores and upgrades. The zero Badge says nothing.
type Badge uint16

// LeastBadge is the lowest that is drawn.
const LeastBadge Badge = 0x1000
