package read

import (
	"math"
	"math/rand/v2"
)

// Asker says whose a read is, so that an origin limit that falls short is shared well.
type Asker struct {
	Client Client
	Lot    Lot
	// Background says that its miss goes after all others.
	Background bool `codec:"ignorable"`
}

// Client tells a node's connections apart. Zero is the node itself, or a client that is not to be preferred.
type Client uint32

// Behalf says whose read a node forwards, since all that it forwards share one connection. It is zero for any other read, unless that is InBackground.
type Behalf struct {
	// Client is one of the forwarding node's, and Waiting counts its reads that wait there.
	Client  Client
	Waiting uint16
}

// MostWaiting is the highest count of waiting reads. One more marks a background read. A node that does not know
// the mark takes it for a client of its own with a flood of misses, which is nearly what it means.
const MostWaiting = math.MaxUint16 - 1

// InBackground is the Behalf of a background read that is not forwarded.
var InBackground = Behalf{Client: 1, Waiting: MostWaiting + 1}

// Background reports whether the read's miss goes after all others.
func (b Behalf) Background() bool { return b.Waiting > MostWaiting }

// For returns the client that a connection's read counts as. Two may rarely count as one.
func (c Client) For(behalf Behalf) Client {
	const scatter = 0x9e3779b1
	return c + behalf.Client*scatter
}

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
