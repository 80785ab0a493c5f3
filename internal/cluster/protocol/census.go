package protocol

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// MemberID is a hash of a member's name and URL.
type MemberID uint64

// RunID is a hash of a MemberID and of when the server at that URL had started.
type RunID uint64

// Census says whose each of a shard's replication connections is. A standby that has left shows nowhere, so nodes keep
// the latest Census for new keepers. The zero Census says that none has been taken. It is immutable.
type Census struct {
	System   wal.SystemID
	Timeline wal.Timeline
	Members  []MemberID
	Roll
	// Unlisted is the number of Strangers. Some of etcd's records have only this.
	Unlisted int
	// Disowned are the histories of the members that were known to be primaries when they were marked out.
	Disowned []wal.History
	// Word is the latest that the operator has given.
	Word Word `json:",omitzero"`
	// Recalled says that it comes from etcd, so that it may be older than a running node's.
	Recalled bool  `json:"-"`
	Basis    Basis `json:"-"`
}

// Basis is what speaks for a Census's timeline being the shard's present one. Its number does not, since a restore can take that back.
type Basis uint8

const (
	// Unconfirmed is that of a keeper which is cut off, and of etcd's record.
	Unconfirmed Basis = iota
	// PrimaryAnswers says that the timeline's primary does.
	PrimaryAnswers
	// MembersAgree says that every other member in service answers too, or enough of them for a proof.
	MembersAgree
)

// SameTimeline reports whether two were taken on one timeline of one database system.
func (c Census) SameTimeline(other Census) bool {
	return c.System == other.System && c.Timeline == other.Timeline
}

// Displaces reports whether the shard has left another Census's timeline for this one's. An old primary may
// still answer a keeper that cannot reach the new one, so to go back takes more than to go on.
func (c Census) Displaces(other Census) bool {
	later := c.System == other.System && c.Timeline > other.Timeline
	return !c.SameTimeline(other) && (c.Basis == MembersAgree || c.Basis == PrimaryAnswers && later)
}

// Supersedes reports whether a node should keep this Census in place of another. That of a keeper which has missed
// the operator's word does not, so that the word reaches it with the node's next poll.
func (c Census) Supersedes(kept Census) bool {
	return len(c.Members) > 0 && (c.Word.At >= kept.Word.At || c.System != kept.System)
}

// Overlooks reports whether another Census has a stranger of which this one knows nothing, although
// it follows no later word and no other primary. The zero Census knows of none.
func (c Census) Overlooks(other Census) bool {
	if len(c.Members) > 0 && (!c.SameTimeline(other) || c.Word.At > other.Word.At) {
		return false
	}
	return slices.ContainsFunc(other.Strangers, func(s Stranger) bool { return !c.Has(s.Connection) })
}

// News returns what a running keeper takes from a Census, which is the strangers and the operator's word, and whether there is any.
func (c Census) News() (Census, bool) {
	return Census{System: c.System, Timeline: c.Timeline, Roll: Roll{Strangers: c.Strangers}, Word: c.Word}, c.Word.At != 0 || len(c.Strangers) > 0
}

// Word says that the operator has named the primary, and which strangers had left by then.
type Word struct {
	// At is by that member's clock, but later than any earlier Word's.
	At      origin.ServerTime
	Covered []Connection
}

// Roll sorts the connections by their owners.
type Roll struct {
	// Seats has one for each member.
	Seats     []Seat
	Strangers []Stranger
	// Others may end at any time: they have taken a backup, or were in a pool with a receiver that has ended.
	Others []Connection
	// Left may end unless they confirm more log: their members no longer show the receivers that made them.
	Left []Connection `json:",omitempty"`
	// Waived may end unless they confirm more log: the operator has given them up.
	Waived []Connection
}

// Clone returns a Roll whose lists may be changed.
func (r Roll) Clone() Roll {
	return Roll{Seats: slices.Clone(r.Seats), Strangers: slices.Clone(r.Strangers), Others: slices.Clone(r.Others),
		Left: slices.Clone(r.Left), Waived: slices.Clone(r.Waived)}
}

// Ties reports whether a connection is known to be no stranger's.
func (r Roll) Ties(c Connection) bool {
	return slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Is(c) }) ||
		slices.ContainsFunc(r.Others, c.Is) || slices.ContainsFunc(r.Left, c.Is)
}

// Clears reports whether a connection may end without being missed.
func (r Roll) Clears(c Connection) bool { return r.Ties(c) || slices.ContainsFunc(r.Waived, c.Is) }

// Has reports whether a connection is in any of the lists.
func (r Roll) Has(c Connection) bool {
	return r.Clears(c) || slices.ContainsFunc(r.Strangers, func(s Stranger) bool { return s.Is(c) })
}

// Connection is a standby's connection to a member. The zero Connection is an unknown one.
type Connection struct {
	// PID is of the server that started at Booted. Another run of it, as in a container, may use the same one.
	PID        origin.PID
	Booted     origin.ServerTime
	Name, Slot string
}

// Is reports whether two are the same connection, which may take up its slot late.
func (c Connection) Is(other Connection) bool {
	return c.PID == other.PID && c.Booted == other.Booted && c.Name == other.Name
}

// Seat is the connection that was last tied to a member. It keeps only its name and slot once its receiver has ended.
type Seat struct {
	Connection
	// Receiver is the member's end of it, and ReceiverBooted is when the member had started.
	Receiver       origin.PID
	ReceiverBooted origin.ServerTime
	// Pooled says that it was tied together with other members' connections, which nothing tells apart.
	Pooled bool
	// Guessed is only in some of etcd's records, and says that it may be any standby's.
	Guessed bool `json:",omitempty"`
	// Away says that the member does not answer, or follows nobody.
	Away bool
	// LastHeard is what its clock showed before it last stopped answering. A server that had started by then is not that one, restarted.
	LastHeard origin.ServerTime `json:",omitempty"`
}

// Stranger is a connection that has not been tied to a member.
type Stranger struct {
	Connection
	// Gone says that no member shows it, or that it has fallen silent.
	Gone bool
	// Not are the servers that are known not to have made it. A member's address may come to lead to the one that has.
	Not []RunID
}
