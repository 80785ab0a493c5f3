package protocol

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Remains is what it takes to judge a shard's tokens once it has left the store. Its keys live on
// elsewhere, without the writes that it had lost. It is immutable.
type Remains struct {
	Shard keyspace.Shard
	Badge keyspace.Badge
	Epoch keyspace.Epoch
	// Emptied says that the shard had given up all its buckets, and that its log was confirmed after that.
	Emptied bool
	// Abandoned has the buckets that it still owned when it fell silent. They may have been seized, under a set-up that does not record that.
	Abandoned keyspace.Buckets `json:",omitempty"`
	// Buckets is how many there were then, or zero if that is not known. A split leaves each key in a bucket of the same remainder.
	Buckets int `json:",omitempty"`

	History    wal.History
	Birthplace wal.SystemID
	Quorum     bool
	// Runs is oldest first. The last is the one that Booted names, unless that is zero.
	Runs    []Run
	Booted  origin.ServerTime
	Segment wal.LSN
}

// Name is the same for all accounts of one shard, and differs for another that takes its number.
func (r *Remains) Name() string {
	if r.Badge == 0 {
		return fmt.Sprintf("%d/system-%d", r.Shard, r.History.System)
	}
	return fmt.Sprintf("%d/%d", r.Shard, r.Badge)
}

// Outdates reports whether this account of a shard has seen more of its moves than another.
func (r *Remains) Outdates(other *Remains) bool {
	return r.Epoch > other.Epoch || r.Epoch == other.Epoch && r.Emptied && !other.Emptied
}
