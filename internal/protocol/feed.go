package protocol

import (
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// Follow numbers a node's requests for a feed. Zero asks for none, and a new number asks the
// keeper to start again from the node's applied position.
type Follow uint32

// Poll is a node's regular question to each keeper of a shard.
type Poll struct {
	Sent clock.Instant
	// Slots is repeated until the keeper reports that it knows the registration.
	Slots *keyspace.SlotSet
	// Facts is the version that the node has.
	Facts FactsVersion

	Follow  Follow
	Applied wal.LSN
	// Need, if set, asks for a feed through this LSN as soon as there is one, or else
	// for a horizon no earlier than Sent. Never asks for the horizon alone.
	Need wal.LSN
	// ScoutFrom is where the node would have a Scouted begin.
	ScoutFrom wal.LSN

	// Partner is the source of the shard's other keeper, if that one is doing well.
	Partner *Source
}

// Source is the member that a keeper streams from.
type Source struct {
	Member  int
	Primary bool
}

// Report is a keeper's state, with the next piece of feed if the node follows it.
type Report struct {
	// Registered says that the keeper knows the registration's slots.
	Registered bool
	History    wal.History
	Run        Run
	// Unanimous is an instant since which every member has answered, none with a rival history.
	Unanimous clock.Instant
	// Guard says that the keeper holds a share of the shard's budget.
	Guard  bool
	Budget Budget
	// Problem says what stands in the way of proofs or of the stream.
	Problem string

	// Version is that of the keeper's facts, which were still true at FactsThrough. Facts is
	// attached when the node has another version.
	Version      FactsVersion
	FactsThrough wal.LSN
	Facts        *Facts
	// Durable is a position that every later proof will cover.
	Durable wal.LSN

	// Source is set while the keeper has a stream, and can feed from any position in Base to Head.
	Source     *Source
	Base, Head wal.LSN
	// ProofAge is the age of the newest proof that the stream has reached.
	ProofAge time.Duration

	Feed    *Feed
	Scouted *Scouted
}

// Feed holds every change to the registration's slots after From, up to and including To.
// The history and the facts of its report hold for all of it.
type Feed struct {
	Follow   Follow
	From, To wal.LSN
	// Commits name each key at most once.
	Commits []origin.Commit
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

// Table finds the table that a key belongs to.
func (f Facts) Table(key string) (*origin.Table, bool) {
	if name, ok := keyspace.TableName(key); ok && f.Catalog != nil {
		for i := range f.Catalog.Tables {
			if f.Catalog.Tables[i].Name == name {
				return &f.Catalog.Tables[i], true
			}
		}
	}
	return nil, false
}

// Notice passes on the operator's word that the shard has changed, so that the keeper looks now.
type Notice struct {
	// Promoted names the new primary, if there is one.
	Promoted string
}

// CommitSize estimates the bytes that a commit holds.
func CommitSize(commit origin.Commit) int {
	size := 64
	for i := range commit.Changes {
		size += 64 + len(commit.Changes[i].Key) + len(commit.Changes[i].Row)
	}
	return size
}
