// Package protocol defines the messages between cache nodes and keepers.
//
// Any message may be lost, late, repeated or reordered without harm to an answer: each one
// says which registration, history and positions it is about, and polls repair what is missing.
// Messages are immutable once sent.
package protocol

import (
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	// Bound is how long after a write was acknowledged a read may still miss it.
	Bound = 2 * time.Second
	// Usable is how long a horizon lets a node serve. The rest of Bound covers clock drift.
	Usable = Bound - 100*time.Millisecond
	// UsableAlone is the same for a shard of one member. It also leaves keepers the time to find that
	// the member's address has moved to another server, which no other member is there to show.
	UsableAlone = Usable - 600*time.Millisecond
)

// Registration names one node process holding one set of slots. What a keeper sends under a
// registration is complete for that set, and its instants are on that process's clock.
type Registration uint64

// Message is the envelope. Exactly one of its pointers is set.
type Message struct {
	Shard        keyspace.Shard
	Registration Registration
	// Edition is the sender's.
	Edition Edition
	// Unawaited says that no read is waiting for the message.
	Unawaited bool

	// From a node to a keeper. A Poll is valid only while the message is being received, and what it points to for good.
	Poll   *Poll `codec:"borrowed"`
	Want   *Want
	Notice *Notice

	// From a keeper to a node. The same goes for these, and for a report's Feed.
	Report *Report `codec:"borrowed"`
	Result *Result `codec:"borrowed"`
	Hints  *Hints

	// Between the holders of a slot. A Copy is valid only while the message is being received.
	WarmAsk   *WarmAsk
	WarmReply *WarmReply
	Uses      *Uses
	CopyAsk   *CopyAsk
	Copy      *Copy `codec:"borrowed"`
}

// ForKeeper reports whether the message is addressed to a keeper rather than to a cache.
func (m Message) ForKeeper() bool {
	return m.Poll != nil || m.Want != nil || m.Notice != nil
}

// Patience is how long the message may wait to share a packet, and so a wake-up of its receiver.
func (m Message) Patience() time.Duration {
	switch {
	case !m.Unawaited:
		return 0
	case m.Result != nil || m.Hints != nil || m.Uses != nil || m.Copy != nil:
		return 25 * time.Millisecond // until the next tick of the feed
	}
	return 2 * time.Millisecond // until the node's other keepers have had their turn
}

// Overtakes reports whether the message goes ahead of a link's backlog. A proof takes a poll and a report. If those
// waited behind wants and results, horizons would run out, every read would miss, and the backlog would never end.
func (m Message) Overtakes() bool { return m.Poll != nil || m.Report != nil }

// LongestBacklog, unless it is zero, is how old a link's backlog may be for the message to join it. Behind an older one it would come
// after its reads have given up. Their successors would ask again, and so the backlog would never end.
func (m Message) LongestBacklog() time.Duration {
	switch {
	case m.Copy != nil && m.Unawaited:
		return 50 * time.Millisecond // Whoever misses the row will ask for it.
	case m.Want != nil, m.Result != nil, m.CopyAsk != nil, m.Copy != nil, m.Uses != nil:
		return 500 * time.Millisecond // half of a read's usual timeout
	}
	return 0
}

// Congested reports whether the message says that the link between its two nodes is.
func (m Message) Congested() bool { return m.Poll != nil && m.Poll.Congested }

// Shared is the part of Size that a keeper's log holds anyway, once for all nodes.
func (m Message) Shared() int {
	if m.Report == nil {
		return 0
	}
	shared := m.Report.Scouted.size()
	if m.Report.Feed != nil {
		shared += m.Report.Feed.Bytes
	}
	return shared
}

// Payload is a fill's row, which the results for all its holders share.
func (m Message) Payload() []byte {
	if m.Result == nil {
		return nil
	}
	return m.Result.Entry.Row
}

// Size estimates the bytes that the message holds, for bounding queues.
func (m Message) Size() int {
	size := 200
	if m.Report != nil {
		size += m.Report.Scouted.size() + m.Report.Changed.Size()
	}
	switch {
	case m.Poll != nil && m.Poll.Slots != nil:
		size += keyspace.Slots / 8
	case m.Result != nil:
		size += len(m.Result.Entry.Row)
	case m.Report != nil && m.Report.Feed != nil:
		size += m.Report.Feed.Bytes
	case m.Uses != nil:
		size += m.Uses.size()
	case m.Hints != nil:
		size += m.Hints.size()
	case m.Copy != nil:
		size += m.Copy.Entry.Size()
	case m.WarmReply != nil:
		for i := range m.WarmReply.Entries {
			size += m.WarmReply.Entries[i].Size()
		}
	}
	return size
}
