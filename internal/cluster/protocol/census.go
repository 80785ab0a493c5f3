package protocol

import (
	"slices"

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
	// Others may end at any time: they are what a member has left behind, or have taken a backup.
	Others []Connection
	// Waived may end unless they confirm more log: the operator has given them up.
	Waived []Connection
}

// Clone returns a Roll whose lists may be changed.
func (r Roll) Clone() Roll {
	return Roll{Seats: slices.Clone(r.Seats), Strangers: slices.Clone(r.Strangers), Others: slices.Clone(r.Others), Waived: slices.Clone(r.Waived)}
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

// Seat is the connection that was last tied to a member.
type Seat struct {
	Connection
	// Receiver is the member's end of it, and ReceiverBooted is when the member had started.
	Receiver       origin.PID
	ReceiverBooted origin.ServerTime
	// Pooled says that it was tied together with other members' connections, which nothing tells apart.
	Pooled bool `json:"Guessed"`
	// Away says that the member does not answer, or follows nobody.
	Away bool
}

// Stranger is a connection that has not been tied to a member.
type Stranger struct {
	Connection
	// Gone says that no member shows it, or that it has fallen silent.
	Gone bool
	// Not are the members that are known not to have made it.
	Not []MemberID
}
