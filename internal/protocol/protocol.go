// Package protocol defines the messages between cache nodes and keepers.
//
// Any message may be lost, late, repeated or reordered without harm to an answer: each one
// says which registration, history and positions it is about, and polls repair what is missing.
// Messages are immutable once sent.
package protocol

import (
	"time"

	"github.com/freshet/freshet/internal/keyspace"
)

const (
	// Bound is how long after a write was acknowledged a read may still miss it.
	Bound = 2 * time.Second
	// Usable is how long a horizon lets a node serve. The rest of Bound covers clock drift.
	Usable = Bound - 100*time.Millisecond
)

// Registration names one node process holding one set of slots. What a keeper sends under a
// registration is complete for that set, and its instants are on that process's clock.
type Registration uint64

// Message is the envelope. Exactly one of its pointers is set.
type Message struct {
	Shard        keyspace.Shard
	Registration Registration
	// Unawaited says that no read is waiting for the message.
	Unawaited bool

	// From a node to a keeper.
	Poll   *Poll
	Want   *Want
	Filled *Filled
	Notice *Notice

	// From a keeper to a node.
	Report *Report
	Grant  *Grant
	Result *Result

	// Between the holders of a slot. Shard is unused.
	WarmAsk   *WarmAsk
	WarmReply *WarmReply
}

// ForKeeper reports whether the message is addressed to a keeper rather than to a cache.
func (m Message) ForKeeper() bool {
	return m.Poll != nil || m.Want != nil || m.Filled != nil || m.Notice != nil
}

// CanWait reports whether no read is waiting for the message, so that it may wait for another
// to share a packet with.
func (m Message) CanWait() bool { return m.Unawaited }

// Size estimates the bytes that the message holds, for bounding queues.
func (m Message) Size() int {
	size := 200
	if m.Report != nil {
		size += m.Report.Scouted.size()
	}
	switch {
	case m.Poll != nil && m.Poll.Slots != nil:
		size += keyspace.Slots / 8
	case m.Filled != nil:
		size += len(m.Filled.Fill.Row)
	case m.Result != nil:
		size += len(m.Result.Entry.Row)
	case m.Report != nil && m.Report.Feed != nil:
		for _, commit := range m.Report.Feed.Commits {
			size += CommitSize(commit)
		}
	case m.WarmReply != nil:
		for i := range m.WarmReply.Entries {
			size += m.WarmReply.Entries[i].Size()
		}
	}
	return size
}
