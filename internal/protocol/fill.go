package protocol

import (
	"bytes"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
)

// Budget is what a guard has to spend.
type Budget struct {
	// Rate is the fills a second that it may grant now.
	Rate int
	// Busy says that wants have lately had to wait for that.
	Busy bool
}

// Member is a member's place in its shard's list, counted from one.
type Member int

// WantRepeat is when a node asks again, in case a want or its result was lost.
const WantRepeat = 300 * time.Millisecond

// Want asks a guard for a fill of one key.
type Want struct {
	Sent clock.Instant
	Key  string
	// Need is as in Poll: the fill must reach it, or else have a horizon no earlier than Sent.
	Need wal.LSN
	// Wait is how long someone will still be waiting. Zero withdraws the want.
	Wait time.Duration
	// Weight ranks wants when permits are short. It grows with the log of the key's read rate.
	Weight uint8
	// Asker is that of the last read to join.
	Asker read.Asker
	// Seen is the last lease whose result the node found wanting.
	Seen origin.LeaseID
	// Heard is the Published of the last result that the node has had from this guard, of any key.
	Heard clock.Instant
	// Besides, if set, asks for another member than this one, if there is one.
	Besides Member
	// First says that the node knows of no earlier read of the key, on any node. Most such rows are never read again.
	First bool `codec:"ignorable"`
	// Holds says that the node has the row, and lacks only a proof. The other holders then have the row too.
	Holds bool `codec:"ignorable"`
}

// Terms are what the guard knew of the member when it granted a lease.
type Terms struct {
	Member   Member
	System   wal.SystemID
	Timeline wal.Timeline
	// Fingerprint is that of the key's table.
	Fingerprint origin.Fingerprint
	// Booted names the Incarnation of the primary.
	Booted origin.ServerTime
	// Shown is a lower bound for a fill from a primary, which cannot give one itself.
	Shown wal.LSN
	// Through is the position of the proof behind the lease.
	Through wal.LSN
	// Trusted says that the fill can be used at once. Otherwise the guard first probes again.
	Trusted bool
}

// Result turns a completed fill into what its waiters get.
func (t Terms) Result(lease origin.Lease, fill origin.Fill, ownHorizon clock.Instant) *Result {
	result := &Result{Lease: lease.ID, Member: t.Member, ByPrimary: lease.Primary, Outcome: fill.Outcome, Entry: Entry{
		Key: lease.Key, Shard: lease.Shard, Bucket: lease.Bucket, Epoch: fill.Epoch,
		Row: fill.Row, Absent: fill.Outcome == origin.Absent, TooLarge: fill.Outcome == origin.TooLarge,
		System: t.System, Timeline: t.Timeline, Fingerprint: t.Fingerprint, Booted: t.Booted,
		Lower: max(fill.Lower, t.Shown), Upper: max(fill.Upper, t.Shown),
	}}
	if fill.Upper == 0 && fill.Outcome == origin.TooLarge {
		result.Entry.Upper = wal.Never // it ended the connection before the bound was read
	}
	if result.Entry.Lower >= t.Through {
		result.OwnHorizon = ownHorizon
	}
	return result
}

// Result gives a fill to the nodes that asked for it, and to other holders of its key's slot.
type Result struct {
	Member     Member
	Lease      origin.LeaseID
	Outcome    origin.Outcome
	Entry      Entry `codec:"borrowable"`
	OwnHorizon clock.Instant
	// LastCommit, unless zero, is past every commit that the fill saw. It may be below the entry's bounds.
	LastCommit wal.LSN
	// Certain says that a strict read may see the row, even if its bounds are past Report.Certain.
	Certain bool
	// Asked is the Sent of the node's last want before the origin was read, or zero.
	Asked clock.Instant
	// Published is on the guard's clock.
	Published clock.Instant
	// ByPrimary says that the lower bound is a position that was checked on a primary.
	ByPrimary bool
	// Unchanged, unless zero, is a position that a replica holds, and since which the row has stayed the same. The entry's bounds lie past it.
	Unchanged wal.LSN
	// ByReplicas says that OwnHorizon may lack the primary's word.
	ByReplicas bool `codec:"ignorable"`
}

// Clone returns a copy that outlasts the message.
func (r *Result) Clone() *Result {
	kept := *r
	kept.Entry.Key, kept.Entry.Row = strings.Clone(r.Entry.Key), bytes.Clone(r.Entry.Row)
	return &kept
}

// Entry is a row that reaches a node from outside its feed: from a fill or from another holder.
type Entry struct {
	Key    string `codec:"borrowable"`
	Row    []byte `codec:"borrowable"`
	Absent bool
	// TooLarge says that the row is over origin.MaxRowBytes, and is left out.
	TooLarge bool
	// ByPrimary is fresh.View.ByPrimary at the sender of a copy.
	ByPrimary bool
	// Wanted says that the sender of a copy has been asked for it.
	Wanted bool
	// Hot says that it has been asked again, and lately. A full memory makes room for such a copy, and not for the idle ones around it.
	Hot bool `codec:"ignorable"`

	Shard  keyspace.Shard
	Bucket keyspace.Bucket
	Epoch  keyspace.Epoch

	System   wal.SystemID
	Timeline wal.Timeline
	// Fingerprint is that of the key's table.
	Fingerprint origin.Fingerprint
	// Booted names the last Incarnation that the entry's sender knew of.
	Booted origin.ServerTime
	// Drops is the Drop.Count of the table that the sender of a copy knew.
	Drops uint32
	// The row had this value at some position from Lower to Upper.
	Lower, Upper wal.LSN
	// Since, unless zero, is past the commit that gave the row this value.
	Since wal.LSN
}

// Size estimates the bytes that the entry holds.
func (e *Entry) Size() int { return 96 + len(e.Key) + len(e.Row) }

// Cursor is a place in the scan of a node's memory, which means something only to that node. A scan starts at zero.
type Cursor uint64

// WarmAsk asks a node for the next piece of its entries in some slots.
type WarmAsk struct {
	Slots  *keyspace.SlotSet
	Cursor Cursor
	// Loaded, if set, spares the entries that it covers.
	Loaded *Loaded `codec:"ignorable"`
}

// WarmReply answers the WarmAsk with cursor From.
type WarmReply struct {
	// Entries are valid only while the message is being received.
	Entries    []Entry `codec:"borrowed"`
	From, Next Cursor
	Done       bool
}
