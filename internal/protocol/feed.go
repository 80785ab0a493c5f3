package protocol

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// PollAfterBytes is how much feed a node applies before it polls again, however soon that is.
const PollAfterBytes = 1 << 20

// Follow numbers a node's requests for a feed from one keeper. A new number says that a piece was
// lost, and is the only thing that makes the keeper send anything again.
type Follow uint32

// Poll is a node's regular question to each keeper of a shard.
type Poll struct {
	Sent clock.Instant
	// Slots is repeated until the keeper reports that it knows the registration.
	Slots *keyspace.SlotSet
	// Facts is the version that the node has.
	Facts FactsVersion
	Drops Drops
	// Lineage is sent now and then, and asks for what other nodes know.
	Lineage *Lineage

	Follow Follow
	// Listens says that the node follows another keeper, and wants a feed from this one only for a Need.
	Listens bool
	Applied wal.LSN
	// Need, if set, asks for a feed through this LSN as soon as there is one, or else
	// for a horizon no earlier than Sent. Never asks for the horizon alone.
	// It is answered even if Follow is zero.
	Need wal.LSN
	// Prove says that Need may lie just past the end of the log, so that only a horizon will come.
	Prove bool
	// ScoutFrom is where the node would have a Scouted begin. It is zero while an earlier piece may be on its way.
	ScoutFrom wal.LSN
	// WritersEnded repeats the earliest that a report has given under Facts. A new keeper could only find a later one.
	WritersEnded wal.Position
	// Gap, if set, asks the keeper to reach back to Applied.
	Gap *Gap

	// Partner is the source of the shard's other keeper, if that one is doing well.
	Partner *Source
	Opinion Opinion
	// Dial says that reads wait for Report.Unanimous, on a shard of one member.
	Dial bool
	// Backlogged says that the node is late in taking this keeper's messages. It then gets only the fills that it asks for.
	// The others would pile up in the sockets' buffers, where no report can overtake them.
	Backlogged bool
	// Shares says that the node takes Hints, and answers a CopyAsk. Those of release 0.5 do not.
	Shares bool `codec:"ignorable"`
	// Congested says that this keeper's messages queue on their way. The node would rather have Hints than fills that it has not asked for.
	Congested bool `codec:"ignorable"`
	// Watched says that clients watch some of the shard's keys on the node, so that every commit is in some hurry.
	Watched bool `codec:"ignorable"`
	// Astray repeats the latest that the node was told, which a new keeper may be unable to see.
	Astray []string
	// Alone repeats what either keeper has seen of a time with no quorum. This one may have been paused throughout.
	Alone Alone
	// Noted tells which of the primary's notes the node has.
	Noted origin.NoteStamp
	// Lookback, if set, asks for a Report.LookedBack.
	Lookback *Lookback `codec:"ignorable"`
	// Changed, if set, asks for a Report.Changed.
	Changed *ChangedAsk `codec:"ignorable"`

	// TicketStamp tells which EndedRuns the node has.
	TicketStamp TicketStamp `codec:"ignorable"`
	// NeedCommits is like Need, for the commits of pending tickets: it asks for a feed that lists them all, or else for a horizon no earlier than Sent.
	NeedCommits []origin.XID `codec:"ignorable"`
	// Page, if set, asks for a Report.Page.
	Page *PageRequest `codec:"ignorable"`
}

// Opinion is how a node finds the shard's other keeper, beside the one that it polls.
type Opinion struct {
	// Feeds says that the other has a current stream, and is not far slower.
	// Spends adds that it grants fills, and Outpaces that it is far quicker.
	Feeds, Spends, Outpaces bool
	// Aside repeats its Health.Aside.
	Aside bool
}

// Source is the member that a keeper streams from, and what that keeper can pass on to a new one.
type Source struct {
	Member  int
	Primary bool
	// Reaches is the primary's server, while that answers the keeper's probes. The other keeper then gives no proof without it.
	Reaches string
	// On this timeline, WritersEnded is past the commit of every transaction that wrote to one of this
	// catalog's tables before it was published. A new keeper would have to doubt all that are open.
	Timeline     wal.Timeline
	Fingerprint  origin.Fingerprint
	WritersEnded wal.LSN
}

// Feed holds every change to the registration's slots after From, up to and including To.
// The history and the facts of its report hold for all of it.
type Feed struct {
	Follow   Follow
	From, To wal.LSN
	// Commits name each key at most once. They and their Changes lie in the connection's buffer, so a
	// receiver must copy any key or row that it keeps.
	Commits []origin.Commit `codec:"borrowed"`
	// Bytes is the sum of their CommitSize.
	Bytes int
	// Listed has the commits after From and up to To, whichever node they were for. It lacks those that changed no
	// cached row or may have run DDL, and those so close to a change of the facts that their epoch is in doubt. It is borrowed, like Commits.
	Listed CommitList `codec:"borrowed,ignorable"`
	// Landmark is the latest at or before To, if the keeper knows any. No cached row changed in between.
	Landmark origin.Landmark
	// Before and Last are the last commits that the keeper has had at or before From and To, whichever node they were for.
	Before, Last origin.Landmark
	// Horizon is an instant before which every acknowledged write lies at or below To.
	Horizon clock.Instant
}

// Facts are what rows depend on besides the stream.
type Facts struct {
	Catalog   *origin.Catalog
	Ownership *origin.Ownership
	// Since is a position by which they had become true.
	Since wal.LSN
}

// FactsVersion is equal for equal facts.
type FactsVersion struct {
	Fingerprint origin.Fingerprint
	Epoch       keyspace.Epoch
}

// Version returns the facts' version, which is zero if there are none yet.
func (f Facts) Version() FactsVersion {
	if f.Catalog == nil || f.Ownership == nil {
		return FactsVersion{}
	}
	return FactsVersion{f.Catalog.Fingerprint, f.Ownership.Epoch}
}

// Table returns the table that a key belongs to, or nil.
func (f Facts) Table(key string) *origin.Table {
	name, _ := keyspace.TableName(key)
	return f.Catalog.Table(name)
}

// Notice passes on the operator's word that the shard has changed, so that the keeper looks now.
type Notice struct {
	_ bool // The codec takes no empty struct.
}

// CommitSize estimates the bytes that a commit holds.
func CommitSize(commit origin.Commit) int {
	// In a keeper's log a commit has a record, and its slice has room to grow.
	size := 192 + 8*len(commit.Filter)
	for i := range commit.Changes {
		size += 64 + len(commit.Changes[i].Key) + len(commit.Changes[i].Row)
	}
	return size
}
