package read

import "math/rand/v2"

// Asker says whose a read is, so that an origin limit that falls short is shared well.
type Asker struct {
	Client Client
	Lot    Lot
}

// Client tells a node's connections apart. Zero is the node itself, or a client that is not to be preferred.
type Client uint32

// Lot is a random number that all keys of one multi-get share, and zero for a lone read. When the origin limit
// falls short, guards fill the highest first. So every shard turns away the same few calls, rather than a few keys of each.
type Lot uint16

// DrawLot returns the lot of a new call for some keys.
func DrawLot(keys int) Lot {
	if keys < 2 {
		return 0
	}
	return 1 + rand.N(^Lot(0))
}
