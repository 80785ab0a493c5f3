package protocol

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// Hop asks an owner of a key's slot for its entry, which is cheaper than a fill.
type Hop struct {
	Sent clock.Instant
	Key  string
	// Need is the position that the entry must have reached to pass the asker's fence.
	Need wal.LSN
	// CatchUp also asks for the entries that the owner has filled, from the one that it numbered From.
	CatchUp bool
	From    uint64
	// RoundTrip is how long such hops take. Only one is out at a time, so a slow one should bring more.
	RoundTrip time.Duration
}

// HopReply answers a Hop.
type HopReply struct {
	// Sent and Key are the Hop's.
	Sent clock.Instant
	Key  string
	// Entry is nil if the owner has none.
	Entry *Entry
	// OwnHorizon, if set, is the entry's, on the clock of the node that asked.
	OwnHorizon clock.Instant
	// Heat is how often the owner has been asked for the key: see Want.Weight.
	Heat uint8

	// CaughtUp says that Fills answers a CatchUp, and that the next should be from Next. More
	// says that there are already later ones.
	CaughtUp, More bool
	Fills          []Entry `codec:"borrowed"`
	Next           uint64
}

// Uses tells an owner of keys that are being read elsewhere, so that it does not evict them as unread.
type Uses struct {
	Keys []string
}

func (r *HopReply) size() (size int) {
	if r.Entry != nil {
		size = r.Entry.Size()
	}
	for i := range r.Fills {
		size += r.Fills[i].Size()
	}
	return size
}

func (u *Uses) size() (size int) {
	for _, key := range u.Keys {
		size += 16 + len(key)
	}
	return size
}
