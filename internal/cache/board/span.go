package board

import (
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// SpanFrom returns where the span of a value with a version begins, given how far it is current.
//
// A replica's fill may show a commit that is being replayed, and its version then lies within that record, short of the commit's end.
// No such position may be compared with a replaced value's span. If the value is current past the record, that did not change it.
// Otherwise its span is empty.
func SpanFrom(version, through wal.LSN) wal.LSN {
	if flaw.On(flaw.SpanStart) {
		return 0
	} else if flaw.On(flaw.SpanLower) {
		return min(version, through)
	} else if version <= through || flaw.On(flaw.SpanWithin) {
		return origin.LastWhole(version)
	}
	return version
}

// span fills in that of a tracked entry, and reports whether it could. It leaves a reread, and an entry that is ahead of the feed, to package fresh.
func (r *Record) span(id keyspace.Shard, meta *memory.Meta, read *Read, into *span.Span) bool {
	applied := r.applied.get()
	into.Shard, into.From, into.Through, into.Ahead = id, SpanFrom(Version(meta).LSN, applied), applied, false
	into.Log = span.Log{Database: r.database.get(), Timeline: r.timeline.get(), Run: r.current.get(), Catalog: r.catalog.get()}
	into.Epoch, into.Quiet = r.standing.epoch.get(), read.Arrived.Sub(r.factsAt.get())
	return meta.Upper <= r.followed.get() && read.Demand == span.Demand{}
}

// followedTo reports whether a causal read on another shard, which has a horizon, reflects every move that can have come before a part.
// It is fresh.session.missesMove for a part that the record knows.
func (r *Record) followedTo(part *token.Part, horizon clock.Instant) bool {
	return r.factsAt.get() <= horizon && (part.Exact || part.Asks() <= r.applied.get())
}
