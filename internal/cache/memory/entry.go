package memory

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// Generation says under which arrangement of slots and buckets an entry was stored.
type Generation uint32

// Meta is what the cache knows about a row. The store keeps it, and looks only at List and Sole.
type Meta struct {
	// Lower and Upper bound the position at which the row had this value.
	Lower, Upper wal.LSN
	// OwnHorizon, if set, is an instant before which every acknowledged write is reflected.
	OwnHorizon clock.Instant
	Timeline   wal.Timeline
	Generation Generation
	Bucket     keyspace.Bucket
	// Absent marks an entry that stands for "no such row".
	Absent bool
	// TooLarge marks one that stands for a row over the limit. It has no row.
	TooLarge bool
	// List marks an entry of a look-up that has several rows. What is stored with it has the form of package list.
	List bool
	// Sole marks that of a keyspace.SoleRow, whose form is from that package too.
	Sole bool
}
