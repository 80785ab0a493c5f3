package origin

import (
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// LeaseID tells a keeper's leases apart.
type LeaseID uint64

// Lease lets a guard read one key from one member, once.
type Lease struct {
	ID     LeaseID
	Shard  keyspace.Shard
	Key    string
	Bucket keyspace.Bucket
	// Plan is the table's Table.Plan.
	Plan string
	// Member is where to read: a libpq URL without a password.
	Member string
	// Booted, if set, is the Sample.Booted that the member must have. Another server's positions
	// may be of another log.
	Booted ServerTime
	// Database, if set, is the Sample.Database that the connection must be in.
	Database wal.Database
	// Primary is the role that the member must have.
	Primary bool
	// Lifetime is how long after receiving the lease the holder may still send its query.
	Lifetime time.Duration
	// Void is when the permit ends by the member's clock. A later query must read no row.
	Void ServerTime
}

// Outcome is how a fill ended.
type Outcome uint8

const (
	// Failed is a fill that gave no answer: an error, a void permit or the wrong role.
	Failed Outcome = iota
	// Found is a fill that read the row.
	Found
	// Absent is a fill that saw no row.
	Absent
	// NotOwned is a fill whose snapshot showed that the shard does not own the bucket.
	NotOwned
	// TooLarge is a fill whose row is over MaxRowBytes.
	TooLarge
)

// Fill is what was read under a lease.
type Fill struct {
	Outcome Outcome
	Row     []byte
	// Lower is a replica's replay LSN, read in a statement before the row's. The snapshot held
	// every commit up to it. On a primary it is zero, since that flushes a commit before it shows it.
	Lower wal.LSN
	// Upper is such that a member or stream that has reached it has every commit the snapshot
	// held. See PrimaryUpper and ReplicaUpper.
	Upper wal.LSN
	// Writer is the row's xmin. It is zero if there is no row, or if DDL on a type can change its text with no write.
	Writer XID
	// Archived says that the replica may have been replaying a commit from an archive, of which it had received at most a part.
	Archived bool
	// Receiver is as in Sample, once Upper had been read.
	Receiver PID
	// Epoch is that of the bucket's claim, in the row's snapshot.
	Epoch keyspace.Epoch
	// Error says why a fill failed, and Locked that it was for a lock on the table.
	Error  string
	Locked bool
	// Obstacle says which other fills would fail on this member too, for now.
	Obstacle Obstacle
	// Unpaid is how many more permits it would have taken to pay for the rows that the member read.
	Unpaid int
}

// Obstacle is how far the cause of a fill's failure reaches.
type Obstacle uint8

// The obstacles. A member fails if no connection for fills can be made, as when its pooler is down.
const (
	NoObstacle Obstacle = iota
	TableFails
	MemberFails
)

// PrimaryUpper bounds what a primary showed, from its insert LSN read afterwards. Its flush LSN
// would not do: a commit with synchronous_commit off shows before it is flushed. At the start of
// a page the insert LSN lies beyond the page's header, where no flush ever ends.
func PrimaryUpper(insert wal.LSN) wal.LSN {
	const pageBytes, headerBytes = 8192, 24
	if insert%pageBytes == headerBytes {
		return insert - headerBytes
	}
	return insert
}

// ReplicaUpper bounds what a replica showed, from its positions read afterwards. A commit is
// visible just before the replay LSN moves past it, so unless nothing is left to replay, the
// bound is one byte into the next record. Log from an archive does not count as received, so
// receive must be zero if the replica may have been replaying that.
func ReplicaUpper(replay, receive wal.LSN) wal.LSN {
	if receive == replay {
		return replay
	}
	return replay + 1
}

// WithinRecord reports whether a bound is one that ReplicaUpper put into the next record. No record ends at an odd position.
func WithinRecord(upper wal.LSN) bool { return upper%2 == 1 }

// LastWhole returns the end of the last record that a bound surely covers.
func LastWhole(upper wal.LSN) wal.LSN { return upper &^ 1 }
