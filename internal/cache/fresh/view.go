package fresh

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// View is what a read needs to know of a shard. It is immutable, and is published only after
// the changes up to Applied are in memory.
type View struct {
	Shard keyspace.Shard
	lineage.Log
	// Booted names the incarnation of the history's primary, of which the node heard at BootedAt.
	Booted   origin.ServerTime
	BootedAt clock.Instant
	// NewRunAt is when the node last found the shard in a run that it had not followed from the one before: see Withholds.
	NewRunAt clock.Instant
	// LapsedAt is when the node last had to allow that the primary had been rolled back, under the same name.
	LapsedAt clock.Instant
	// FactsAt is when the node last learned that the shard's catalog or buckets had changed.
	FactsAt clock.Instant
	// Catalog is that under which the entries that count were stored, or found unchanged.
	Catalog *origin.Catalog
	// The Cutoff applies to every entry, and Tables have their own besides.
	Cutoff
	Tables   []Table
	Ceilings Ceilings
	// Filters outdate entries that have yet to be removed.
	Filters []*Filtered
	// Tracked entries reflect every commit up to Applied.
	Applied wal.LSN
	// RowsAt is the end of the last commit that the feed has brought a row or a deletion of.
	RowsAt wal.LSN
	// Settled was durable more than the staleness bound ago, so no token needs to name it.
	Settled wal.LSN
	// Certain is as in protocol.Report.
	Certain wal.LSN
	// ByPrimary says that positions have lately been checked on a primary, which flushes a catalog
	// change before it shows it. So a position may have been reached under the catalog before.
	ByPrimary bool
	Bypass    bool
	Disputed  protocol.Disputed
	Scouted   Scouted `json:"-"`
}

// Shard holds a shard's latest View.
type Shard struct {
	view atomic.Pointer[View]
	// mu is taken after all other locks. It guards record, which is nil unless the layout has the shard.
	mu     sync.Mutex
	record *board.Record
	// factsSeen is the clock.Instant at which a keeper with the node's facts last heard from the primary. A horizon needs a stream too.
	factsSeen atomic.Int64
}

// Load returns the latest view.
func (s *Shard) Load() *View { return s.view.Load() }

// Store publishes a view.
func (s *Shard) Store(v *View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.record != nil {
		s.record.Begin()
		defer s.record.End()
		v.post(s.record, s.Load())
	}
	s.view.Store(v)
}

// SeeFacts notes that the facts which the node has learned held at an instant. Calls must not overlap.
func (s *Shard) SeeFacts(at clock.Instant) { s.factsSeen.Store(max(s.factsSeen.Load(), int64(at))) }

// Heard returns the last instant at which the shard's facts are known to have held.
func (s *Shard) Heard() clock.Instant {
	return max(s.Load().Horizon, clock.Instant(s.factsSeen.Load()))
}

// Reach returns how far an entry must be current to reflect all that showed at a position.
// That may include a catalog change, which only a probe of a primary that found a higher position is sure to have seen.
func (v *View) Reach(shown wal.LSN) wal.LSN {
	if v.ByPrimary && shown < Unlisted {
		return shown + 1
	}
	return shown
}

// Export copies an entry, as of the position through which it is known to be current, and reports
// whether it is tracked. It returns the zero Entry for one that has been dropped.
func (k *Knowledge) Export(key []byte, ref memory.Ref) (_ protocol.Entry, tracked bool) {
	meta := new(ref.Meta())
	l, v := k.Locate(ref.Slot(), key, meta)
	if v == nil {
		return protocol.Entry{}, false
	}
	var e Evidence
	v.Evidence(key, meta, &e)
	through := e.through
	var drops uint32
	if t := v.Table(key); t != nil {
		drops = t.Count
	}
	table, _ := keyspace.TableName(string(key))
	return protocol.Entry{
		Key: string(key), Row: bytes.Clone(ref.Stored()), Absent: meta.Absent, TooLarge: meta.TooLarge, Wanted: ref.Wanted(), Hot: ref.Hot(), ByPrimary: v.ByPrimary,
		Shard: v.Shard, Bucket: meta.Bucket, Epoch: l.Route(meta.Bucket).Epoch,
		System: v.History.System, Timeline: v.History.Timeline, Fingerprint: v.Catalog.FingerprintOf(table), Drops: drops,
		Booted: v.Booted, Lower: through, Upper: max(through, meta.Upper), Since: meta.Upper,
	}, v.Tracks(key, meta)
}
