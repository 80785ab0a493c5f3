package pool

import "time"

const (
	// Timeout is how long a server may stay silent before it counts as down.
	Timeout = time.Second
	// LeaseTTL ends the lease of a client that died. memcached counts in whole seconds, and may
	// end a time of one second at once.
	LeaseTTL = 2 * time.Second
)

// Mode says what a lookup does about a missing key.
type Mode uint8

const (
	// Read takes the key's lease only if that is free of charge.
	Read Mode = iota
	// Lease takes it.
	Lease
	// Peek leaves it.
	Peek
)

// State is what a lookup found.
type State uint8

const (
	// Missing is neither an entry nor a lease.
	Missing State = iota
	// Hit is an entry.
	Hit
	// Won is a lease that the caller now holds.
	Won
	// Leased is a lease that someone else holds.
	Leased
)

// Item is the outcome of a lookup. Its slices are valid only during the call that receives it.
type Item struct {
	State State
	Entry []byte
	// Stamp identifies the entry or lease, for a Write that replaces just that.
	Stamp []byte
}

// Write replaces what a lookup found, unless that has changed since.
type Write struct {
	Key string
	// Entry is nil to delete the key, whatever it holds.
	Entry []byte
	// Stamp is empty if the key was Missing.
	Stamp string
	// TTL is zero for none.
	TTL time.Duration
}

// Conn is a connection to a cache server. It is useless after an error.
type Conn interface {
	// Lookup calls each for the keys in order, up to the first error.
	Lookup(mode Mode, keys []string, each func(i int, item Item)) error
	// Ask and Answers are the two halves of a Lookup in the mode Read, so that one goroutine can
	// have several servers at work. Only one goroutine may use them.
	Ask(keys []string) error
	Answers(count int, each func(i int, item Item)) error
	// Write returns the indexes of the writes that lost a race.
	Write(writes []Write) (lost []int, err error)
	// Empty deletes every key.
	Empty() error
	Close()
}

// Dial connects to a server.
type Dial func(addr string) (Conn, error)
