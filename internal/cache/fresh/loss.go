package fresh

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// A failover to an asynchronous replica, or a restore, can discard a write that a token names. Its session must hear
// of that before it gets an older row. So a read whose token has a lost part for its key fails with LOST, once, and
// gets a token without that shard's lost parts. If the node cannot tell yet whether the part is lost, the read waits.

// fateFor is a part's fate as far as it bears on a read from the view's shard.
func (t *session) fateFor(l *Layout, v *View, part *token.Part) lineage.Fate {
	if t.seizedFrom(l, v, part) {
		return lineage.LostIf(v.Confirmed(t.read.Arrived) && !l.awaitsReceipts(part, t.read.Key, t.read.Arrived))
	}
	return t.fateOnItsShard(l, v, part)
}

// fateOnItsShard is fateFor, seizures aside.
func (t *session) fateOnItsShard(l *Layout, v *View, part *token.Part) lineage.Fate {
	written := l.View(part.Shard)
	awaited := written == nil && l.awaitsAccount(part, t.read.Arrived)
	switch {
	case part.Open():
		return lineage.Familiar
	case l.lostWithShard(part, t.read.Key) && t.concerns(l, part):
		return lineage.LostIf(!awaited)
	case awaited && t.concerns(l, part) && t.mayHaveBeenThere(l, part, lineage.Doubtful):
		return lineage.Doubtful
	case written == nil, written.Disowns(part) && l.recordsRemoval(part):
		return lineage.Familiar
	}
	f, _ := written.Judge(part, t.read.Arrived)
	// If the key has moved here, the answer no longer depends on hearing from the part's shard,
	// which may have failed over before the move. Only news from after the move rules that out.
	// A take that the node has not seen may have a higher epoch than the seizure that abandons it.
	later := part.Epoch < l.Epoch(v.Shard) || part.Epoch > l.Epoch(part.Shard)
	unheard := written.Shard != v.Shard && later && !flaw.On(flaw.MovedLoss) &&
		!written.Confirmed(l.View(v.Shard).FactsAt) && (!written.implies(part, t.read.Arrived) || t.unreleased(l, part))
	if f < lineage.Doubtful && !unheard || !t.concerns(l, part) || written.Shard != v.Shard && !t.mayHaveBeenThere(l, part, f) {
		return lineage.Familiar
	}
	return max(f, lineage.Doubtful)
}

// unreleased reports whether a part's shard still owned the read's key when it was last heard. The key
// may then have been seized, from a copy that lacks a write of any age.
func (t *session) unreleased(l *Layout, part *token.Part) bool {
	bucket, err := l.Bucket(string(t.read.Key))
	claim, _ := l.Facts[part.Shard].Ownership.Claim(bucket)
	return err == nil && claim.Owned
}

// mayHaveBeenThere reports whether the read's key may have been on another shard when a part was made there.
func (t *session) mayHaveBeenThere(l *Layout, part *token.Part, f lineage.Fate) bool {
	bucket, err := l.Bucket(string(t.read.Key))
	if err != nil {
		return false
	}
	behind := part.Epoch > l.Epoch(part.Shard)
	if int(part.Shard) < len(l.Facts) {
		if claim, had := l.Facts[part.Shard].Ownership.Claim(bucket); had {
			// The epochs of a lost log say nothing.
			return behind || f >= lineage.Doubtful || claim.Owned || claim.Epoch > part.Epoch
		}
	}
	r := l.Route(bucket)
	if r == nil || r.Epoch < origin.FirstEpoch {
		return false // It cannot move.
	} else if r.Epoch == origin.FirstEpoch {
		// It has never moved, unless both shards were restored to before that. A shard that the node has not heard shows nothing.
		// Later moves bring a shard's epoch back up, so that of a lost log shows nothing either.
		undone := behind && l.Epoch(part.Shard) != 0 || t.names(part) || f == lineage.Lost
		return f >= lineage.Doubtful && part.Epoch > origin.FirstEpoch && undone
	}
	// The log that had the take may be lost, and the move abandoned since. Later claims have then left no trace of it.
	return behind || f >= lineage.Doubtful && (len(part.Key) > 0 || part.IsTicket() || part.Epoch > origin.FirstEpoch || l.seenOf(bucket).Latest.Shard == part.Shard)
}

// meets reports whether some part has this fate for the read, or a worse one.
func (t *session) meets(l *Layout, v *View, f lineage.Fate) bool {
	for i := range t.parts {
		if t.fateFor(l, v, &t.parts[i]) >= f {
			return true
		}
	}
	return false
}

// Doubts reports whether a read must wait for news before it can be served or told of a loss.
func (l *Layout) Doubts(v *View, r *Read) bool {
	if r.Mode == read.Bounded || len(r.Token) == 0 {
		return false
	}
	t, _ := openSession(r) // Shorten has parsed it before
	defer t.close()
	return t.meets(l, v, lineage.Doubtful) && (!t.meets(l, v, lineage.Lost) || t.awaitsVerdict(l, v))
}

// awaitsVerdict reports whether a ticket that bears on the read is in doubt. A ticket's verdict needs the primary's notes, so it can
// come after that of a position beside it. To report the position's loss at once would report one failover twice.
func (t *session) awaitsVerdict(l *Layout, v *View) bool {
	for i := range t.parts {
		if part := &t.parts[i]; part.IsTicket() && t.fateFor(l, v, part) == lineage.Doubtful {
			return true
		}
	}
	return false
}

// shardsWithLosses returns those whose own log has lost a part that bears on the read.
func (t *session) shardsWithLosses(l *Layout, v *View) (shards []keyspace.Shard) {
	for i := range t.parts {
		part := &t.parts[i]
		written := l.View(part.Shard)
		if written != nil && t.fateOnItsShard(l, v, part) == lineage.Lost && t.mayBeLost(written, part) {
			shards = append(shards, part.Shard)
		}
	}
	return shards
}

// mayBeLost reports whether a part goes into the report of a loss on its shard, whichever key it names. Otherwise one
// failover would fail the session's first read of each key. A position in doubt goes too, since its verdict can take
// longer than a ticket's. A ticket in doubt stays: its transaction may be prepared, and commit past any present position.
func (t *session) mayBeLost(written *View, part *token.Part) bool {
	if part.Open() || written.Disowns(part) {
		return false
	}
	f, _ := written.Judge(part, t.read.Arrived)
	return f == lineage.Lost || (f == lineage.Doubtful && !part.IsTicket())
}

// forgetLost cuts the parts that are lost for this read back to what is left, and says what they stood for.
func (t *session) forgetLost(l *Layout, v *View) (loss string) {
	bereft := t.shardsWithLosses(l, v)
	for i := len(t.parts) - 1; i >= 0; i-- {
		part := &t.parts[i]
		alarmist := flaw.On(flaw.Alarmist) && !part.Exact && part.Shard == v.Shard && part.Position.Timeline < v.History.Timeline
		sharesReport := slices.Contains(bereft, part.Shard) && t.mayBeLost(l.View(part.Shard), part)
		if t.fateFor(l, v, part) != lineage.Lost && !sharesReport && !alarmist {
			continue
		}
		wholeShard := !t.names(part) || l.overlaps(t.read.Key)
		if wholeShard {
			loss = fmt.Sprintf("any row of shard %d", part.Shard)
		} else if loss == "" {
			loss = string(t.read.Key)
		}
		t.changed = true
		switch seized := t.seizedFrom(l, v, part); {
		case seized && wholeShard:
			part.MakeOpen() // Its writes to other buckets may have survived.
		case seized, l.lostWithShard(part, t.read.Key):
			t.parts = slices.Delete(t.parts, i, i+1)
		case part.IsTicket():
			t.replaceLostTicket(l, i)
		default:
			written := l.View(part.Shard)
			_, end := written.Judge(part, t.read.Arrived)
			// A doubt also counts as a loss. The write may then be in the log after all, and is still owed.
			end = max(end, written.Applied, written.Lineage.Progress().Held)
			if part.Badge != written.Badge { // Its epoch is of another set-up too.
				part.Badge, part.Epoch = written.Badge, l.Epoch(part.Shard)
			}
			written.Place(part, wal.Position{Timeline: written.History.Timeline, LSN: min(end, part.Place().LSN)})
		}
	}
	return loss
}

// replaceLostTicket puts the primary's present position in a ticket's place. The ticket may have replaced others whose commits
// survive, and after a needless alarm its own is still owed. Those may be of its epoch, which a later seizure would have to report, or of any since.
func (t *session) replaceLostTicket(l *Layout, i int) {
	part, written := &t.parts[i], l.View(t.parts[i].Shard)
	if flaw.On(flaw.NoRemainder) {
		t.parts = slices.Delete(t.parts, i, i+1)
		return
	}
	epoch := l.Epoch(part.Shard)
	if part.Badge != written.Badge {
		part.Badge, part.Epoch = written.Badge, epoch
	}
	written.Place(part, wal.Position{Timeline: written.History.Timeline, LSN: max(written.Applied, written.Lineage.Progress().Held)})
	if later := *part; later.Epoch < epoch {
		later.Epoch = epoch
		t.parts = append(t.parts, later)
	}
}

// Demand returns the position that a read waits for, which is Never if only a new proof will do.
// If the token has lost parts for this read, it returns the token to go on with and the report instead.
func (l *Layout) Demand(v *View, r *Read) (need wal.LSN, next []byte, report string) {
	t, _ := openSession(r) // Shorten has parsed it before
	defer t.close()
	if t.awaitsVerdict(l, v) {
		return wal.Never, nil, ""
	}
	if loss := t.forgetLost(l, v); loss != "" {
		return 0, t.text(l, nil), "a failover, a restore or a seizure may have undone what this session lately wrote or read of " + loss + "; this is reported once, so check its recent writes"
	}
	return t.demand(l, v), nil, ""
}
