package protocol

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// MemberID is a hash of a member's name and URL.
type MemberID uint64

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
	// Recalled says that it comes from etcd, so that it may be older than a running node's.
	Recalled bool `json:"-"`
}

// Roll sorts the connections by their owners.
type Roll struct {
	// Seats has one for each member.
	Seats     []Seat
	Strangers []Stranger
	// Others may end at any time: they are what a member has left behind, or are declared never to be promoted.
	Others []Connection
}

// Connection identifies a standby's connection to a member. The zero Connection is an unknown one.
type Connection struct {
	// PID is of the server that started at Booted. Another run of it, as in a container, may use the same one.
	PID        origin.PID
	Booted     origin.ServerTime
	Name, Slot string
}

// Seat is the connection that a member has, or had last.
type Seat struct {
	Connection
	// Receiver is the member's end of it, if that has been seen, and ReceiverBooted is when the member had started.
	Receiver       origin.PID
	ReceiverBooted origin.ServerTime
	// Guessed says that neither its name nor its slot shows it to be this member's.
	Guessed bool
	// Away says that the member does not answer, or follows nobody.
	Away bool
}

// Stranger is a standby that is no member, with the connection that it has, or had last.
type Stranger struct {
	Connection
	// Gone says that it has left, or fallen silent.
	Gone bool
	// Untraceable says that it has neither a name nor a slot, and has been gone for so long that a like one may be another.
	Untraceable bool
	// Prompt says that this connection has confirmed part of a segment, so that it is no archiver's.
	Prompt bool
}
