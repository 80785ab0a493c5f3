package protocol

import "github.com/freshet/freshet/internal/model/clock"

// Keys names some keys. They are valid only while the message is being received.
type Keys struct {
	Keys []string `codec:"borrowed"`
}

// Uses tells a slot's holder of keys that are being read elsewhere, so that it does not evict them as unread.
type Uses = Keys

// Hints tells a holder of keys whose fills went only to their askers and their homes: see placement.Homes.
// If it misses one of them, it sends a CopyAsk before it sends a Want.
type Hints = Keys

func (k *Keys) size() (size int) {
	for _, key := range k.Keys {
		size += 16 + len(key)
	}
	return size
}

// CopyAsk asks another holder for its entry of a key. It is always answered at once, by a Copy.
type CopyAsk struct {
	// Sent is on the asker's clock. It times the answer, and proves nothing.
	Sent clock.Instant
	Key  string
	// Spread asks that the slot's other holders get the copy too, since two nodes have now wanted a row that few hold.
	Spread bool
}

// Copy is another holder's entry of one key. It carries no proof: its receiver's own feed must vouch for it.
type Copy struct {
	// Asked is the Sent of the CopyAsk that it answers, or zero.
	Asked clock.Instant
	// Held says that the sender has the entry. Otherwise Entry has only its Key.
	Held  bool
	Entry Entry `codec:"borrowable"`
}
