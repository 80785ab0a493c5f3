package protocol

import (
	"time"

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
	// ScoutFrom is where the node would have a Scouted begin.
	ScoutFrom wal.LSN
	// WritersEnded repeats the earliest that a report has given under Facts. A new keeper could only find a later one.
	WritersEnded wal.Position
	// Gap, if set, asks the keeper to reach back to Applied.
	Gap *Gap

	// Partner is the source of the shard's other keeper, if that one is doing well.
	Partner *Source
	// Dial says that reads wait for Report.Unanimous, on a shard of one member.
	Dial bool
	// Astray repeats the latest that the node was told, which a new keeper may be unable to see.
	Astray []string
}

// Source is the member that a keeper streams from, and what that keeper can pass on to a new one.
type Source struct {
	Member  int
	Primary bool
	// On this timeline, WritersEnded is past the commit of every transaction that wrote to one of this
	// catalog's tables before it was published. A new keeper would have to doubt all that are open.
	Timeline     wal.Timeline
	Fingerprint  origin.Fingerprint
	WritersEnded wal.LSN
}

// Report is a keeper's state, with the next piece of feed if the node follows it.
type Report struct {
	// Polled is the Sent of the poll that this report answers at once, if there is one.
	Polled clock.Instant
	// Registered says that the keeper knows the registration's slots.
	Registered  bool
	History     wal.History
	Incarnation Incarnation
	// Lineage is attached when a node has asked, or another has brought news.
	Lineage *Lineage
	// Unanimous is an instant since which every member has answered or the record has spoken for it, none with a rival history.
	// A lone member has answered a new connection too.
	Unanimous clock.Instant
	// Guard says that the keeper holds a share of the shard's budget.
	Guard  bool
	Budget Budget
	Proofs Proofs
	// Fitful says that the keeper's process keeps being stopped, so that the other is the better choice.
	Fitful bool
	// Problem says what stands in the way of proofs or of the stream.
	Problem string

	// Version is that of the keeper's facts, which were still true at FactsThrough. Facts is
	// attached when the node has another version.
	Version      FactsVersion
	FactsThrough wal.LSN
	Facts        *Facts
	Drops        Drops
	// Doubts are in every report, since they change under one version.
	Doubts []origin.Doubt
	// Durable is a position that every later proof will cover.
	Durable wal.LSN
	// Certain is how far strict reads may see the log under acks: quorum.
	Certain wal.LSN
	// Overrun, unless zero, is past a fork of the history, and a quorum of that timeline had it.
	Overrun wal.Position

	// Source is set while the keeper has a stream, and can feed from any position in Base to Head.
	Source     *Source
	Base, Head wal.LSN
	// WritersEnded, unless zero, is past the commits of all who wrote to a table before it was published as it is in Version.
	WritersEnded wal.LSN
	// Restart is for the node to remember, once it has applied that far.
	Restart origin.Restart
	// CannotBridge says that the keeper has failed to reach back as a Gap asked.
	CannotBridge bool
	// ProofAge is the age of the newest proof that the stream has reached.
	ProofAge time.Duration

	Feed    *Feed
	Scouted *Scouted
}

// Proofs is how recent a keeper's newest proof is, whether or not its stream has reached it.
type Proofs uint8

const (
	// Flowing proofs come with every round of probes.
	Flowing Proofs = iota
	// Stalled ones have not for half a second.
	Stalled
	// Lapsed ones are too old even for a fill, since no member is known to be current.
	Lapsed
)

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
