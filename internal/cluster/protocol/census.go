package protocol

import "github.com/freshet/freshet/internal/model/wal"

// MemberID is a hash of a member's name and URL.
type MemberID uint64

// Census counts a shard's standbys that are no members. One that has left shows nowhere, so nodes keep
// the latest Census for new keepers. The zero Census says that none has been taken.
type Census struct {
	System   wal.SystemID
	Timeline wal.Timeline
	Members  []MemberID
	Unlisted int
	// Missing says that one of them had left.
	Missing bool `json:"-"`
	// Disowned are the histories of the members that were known to be primaries when they were marked out.
	Disowned []wal.History
	// Recalled says that it comes from etcd, so that more standbys may have come while no keeper watched.
	Recalled bool `json:"-"`
}
