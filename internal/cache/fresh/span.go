package fresh

import (
	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// A snapshot's read is told where its value is true, and package span compares such answers.
// A causal read is bound by every part of its shard, whichever key that names: see session.covers.

// SpanLog names the log that the view's positions are of. Every entry that the view keeps lies on it.
func (v *View) SpanLog() span.Log {
	return span.Log{Database: token.DatabaseOf(v.History.System).After(v.Lineage.Mark()), Timeline: v.History.Timeline,
		Run: v.Lineage.Current, Catalog: v.fingerprint()}
}

func (v *View) fingerprint() origin.Fingerprint {
	if v.Catalog == nil || flaw.On(flaw.SpanCatalog) {
		return 0
	}
	return v.Catalog.Fingerprint
}

// followed is the last position at which the node is sure of the shard's catalog and buckets. The feed and a scout each stop at a change of those.
//
// But a lone primary flushes DDL before it shows it, and no replica rules that out. So the feed may reach the end of such a commit
// under the old catalog, and a fill then read the new rows. Keepers discard such a fill, but those of release 0.6 do not.
// A commit whose rows the feed has brought ran no DDL.
func (v *View) followed() wal.LSN {
	reached := v.ScoutFrom()
	if v.Solo && reached != 0 && !flaw.On(flaw.SpanSolo) {
		return max(reached-1, min(v.RowsAt, reached))
	}
	return reached
}

// spanNeed returns how far the feed must get for a reread at a position.
func (v *View) spanNeed(at wal.LSN) wal.LSN {
	if at == v.Applied && at > v.followed() {
		return at + 1 // A lone primary answers that with a proof.
	}
	return at
}

// satisfySpan fills in a value's span, and reports whether that meets the read's demand.
func (l *Layout) satisfySpan(v *View, e *Evidence, r *Read, into *span.Span) bool {
	from, followed := board.SpanFrom(e.version.LSN, e.through), v.followed()
	if r.Rechecked && e.stored {
		followed = v.ScoutFrom()
	}
	*into = span.Span{Shard: v.Shard, Log: v.SpanLog(), From: from, Through: max(e.through, e.lastsTo),
		Epoch: l.Epoch(v.Shard), Quiet: r.Arrived.Sub(v.FactsAt), Ahead: from > followed}
	return r.Demand.Allows(into)
}

// Until returns the evidence of a tracked entry that a commit is about to replace, unless the value may already reflect that commit.
// Only a stream's commit says just where its keys changed. A scout may give many as one.
func (e Evidence) Until(commit wal.LSN, stamp origin.Stamp) (_ Evidence, ok bool) {
	e.stored, e.lastsTo = false, e.through
	if stamp != 0 || flaw.On(flaw.ReplacedSummary) {
		e.lastsTo = commit - 1
	}
	if flaw.On(flaw.Replaced) {
		e.lastsTo = commit
	}
	return e, e.version.LSN < commit && !origin.WithinRecord(board.SpanFrom(e.version.LSN, e.through))
}

// LastsTo returns where the span of a replaced value ends.
func (e *Evidence) LastsTo() wal.LSN { return e.lastsTo }

// missesMove reports whether a causal read of a value with a horizon may lack the rest of a transaction that the session saw on another shard:
//
//  1. A commit on shard A writes x and y. Then x moves to shard B.
//  2. The session reads x, and gets a part of B. That asks nothing of A, whose feed is late.
//
// So the value must be fresher than the node's news of any move before the part.
func (t *session) missesMove(l *Layout, v *View, horizon clock.Instant) bool {
	if !t.read.Mode.IsCausal() || flaw.On(flaw.CausalMoves) {
		return false
	}
	for i := range t.parts {
		part := &t.parts[i]
		seen := l.View(part.Shard)
		if part.Shard == v.Shard || seen == nil || l.alien(part) {
			continue
		}
		// A writer's part has its true epoch. A reader's may be of a fill that was ahead of its node's feed.
		mayFollowUnheardMove := !part.Exact && part.Asks() > seen.ScoutFrom()
		if seen.FactsAt > horizon || mayFollowUnheardMove {
			return true
		}
	}
	return false
}
