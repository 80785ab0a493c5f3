package origin

// Company is what a member shows of keepers that go by another record of its shard, as those of another cluster do.
type Company uint8

const (
	// Alone says that it shows none.
	Alone Company = iota
	// Watched says that it has such keepers, none of which relies on its record.
	Watched
	// Claimed says that one of them does.
	Claimed
)
