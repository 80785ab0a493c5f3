package read

// Cause is why a read was refused. It is for counting, and does not travel.
type Cause uint8

const (
	// OtherCause is any that has no name of its own.
	OtherCause Cause = iota
	// OriginLimit says that misses need more fills than the shard's limit allows.
	OriginLimit
	// OriginSlow says that a fill did not come in time, though the limit had room.
	OriginSlow
	// ShardProblem says that the shard has no proof, no guard or no keeper in reach, or that its fills fail.
	ShardProblem
	// NoOwner says that no shard is known to own the key.
	NoOwner
	// Overload says that the node is short of time or memory, or is stopping.
	Overload
	// Causes is their number.
	Causes
)

func (c Cause) String() string {
	return [Causes]string{"other", "origin_limit", "origin_slow", "shard_problem", "no_owner", "overload"}[c]
}
