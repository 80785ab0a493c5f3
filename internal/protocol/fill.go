package protocol

import (
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

// Budget is what a guard has to spend.
type Budget struct {
	// Rate is the fills a second that it may grant now.
	Rate int
	// Busy says that wants have lately had to wait for that.
	Busy bool
}

// Want asks a guard for a fill of one key.
type Want struct {
	Sent   clock.Instant
	Key    string
	Bucket keyspace.Bucket
	// Need is as in Poll: the fill must reach it, or else be vouched for as of Sent.
	Need wal.LSN
	// Wait is how long someone will still be waiting. Zero withdraws the want.
	Wait time.Duration
	// Weight ranks wants when permits are short. It grows with the log of the key's read rate.
	Weight uint8
	// Holder says that one of the waiting clients can do the fill.
	Holder bool
	// Seen is the last lease whose result the node found wanting.
	Seen origin.LeaseID
}

// Grant hands a lease to a node, for one of its clients.
type Grant struct {
	Lease origin.Lease
	Terms Terms
	// Vouched is the horizon of a fill that reaches Terms.Through.
	Vouched clock.Instant
	// Shared says that another node is waiting for the result too.
	Shared bool
}

// Terms are what the guard knew of the member when it granted a lease.
type Terms struct {
	System      wal.SystemID
	Timeline    wal.Timeline
	Fingerprint origin.Fingerprint
	// Booted names the Run of the primary.
	Booted origin.ServerTime
	// Shown is a lower bound for a fill from a primary, which cannot give one itself.
	Shown wal.LSN
	// Through is the position of the proof behind the lease.
	Through wal.LSN
	// Trusted says that the fill can be used at once. Otherwise the guard first probes again.
	Trusted bool
}

// Result turns a completed fill into what its waiters get.
func (t Terms) Result(lease origin.Lease, fill origin.Fill, vouched clock.Instant) *Result {
	result := &Result{Lease: lease.ID, Outcome: fill.Outcome, Entry: Entry{
		Key: lease.Key, Shard: lease.Shard, Bucket: lease.Bucket, Epoch: fill.Epoch,
		Row: fill.Row, Absent: fill.Outcome == origin.Absent,
		System: t.System, Timeline: t.Timeline, Fingerprint: t.Fingerprint, Booted: t.Booted,
		Lower: max(fill.Lower, t.Shown), Upper: max(fill.Upper, t.Shown),
	}}
	if result.Entry.Lower >= t.Through {
		result.Vouched = vouched
	}
	return result
}

// Filled returns a client's fill to the guard.
type Filled struct {
	Lease origin.LeaseID
	Fill  origin.Fill
}

// Result gives a fill to each holder of its key's slot.
type Result struct {
	Lease   origin.LeaseID
	Outcome origin.Outcome
	Entry   Entry
	Vouched clock.Instant
}

// Entry is a row that reaches a node from outside its feed: from a fill or from the other holder.
type Entry struct {
	Key    string
	Row    []byte
	Absent bool

	Shard  keyspace.Shard
	Bucket keyspace.Bucket
	Epoch  keyspace.Epoch

	System      wal.SystemID
	Timeline    wal.Timeline
	Fingerprint origin.Fingerprint
	// Booted names the last Run that the entry's sender knew of.
	Booted origin.ServerTime
	// The row had this value at some position from Lower to Upper.
	Lower, Upper wal.LSN
}

// Size estimates the bytes that the entry holds.
func (e *Entry) Size() int { return 96 + len(e.Key) + len(e.Row) }

// WarmAsk asks a node for the next piece of its entries in some slots.
type WarmAsk struct {
	Slots  *keyspace.SlotSet
	Cursor store.Cursor
}

// WarmReply answers the WarmAsk with cursor From.
type WarmReply struct {
	Entries    []Entry
	From, Next store.Cursor
	Done       bool
}
