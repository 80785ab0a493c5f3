package cache

import (
	"slices"

	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wal"
)

// No read is answered while its token relies, for its key, on log that the store has lost or may
// have. A lost part is reported once, and a read with a doubtful one waits for news.

const inDoubt = "this node cannot yet tell whether the store has lost a write that the token names"

// fateFor is a part's fate as far as it bears on a read from shard s.
func (t *session) fateFor(l *layout, s *shard, part *token.Part) fate {
	written := l.shard(part.Shard)
	if written == nil {
		return familiar
	}
	v := written.view.Load()
	f, _ := v.judge(part, t.read.Arrived)
	// If the key has moved here, the answer no longer depends on hearing from the part's shard,
	// which may have failed over before the move. Only news from after the move rules that out.
	unheard := written != s && !v.quorum && part.Epoch < l.epoch(s.id) && !flaw.On(flaw.MovedLoss) &&
		v.lineage.unanimous < s.view.Load().factsAt && !v.implies(part, t.read.Arrived)
	if f < doubtful && !unheard || !t.concerns(l, part) || written != s && !t.mayHaveBeenThere(l, part, f) {
		return familiar
	}
	return max(f, doubtful)
}

// mayHaveBeenThere reports whether the read's key may have been on another shard when a part was made there.
func (t *session) mayHaveBeenThere(l *layout, part *token.Part, f fate) bool {
	bucket, err := l.bucket(string(t.read.Key))
	if err != nil {
		return false
	}
	var claims []origin.Claim
	if ownership := l.facts[part.Shard].Ownership; ownership != nil {
		claims = ownership.Claims
	}
	behind := part.Epoch > l.epoch(part.Shard)
	if i := slices.IndexFunc(claims, func(c origin.Claim) bool { return c.Bucket == bucket }); i >= 0 {
		// The epochs of a lost log say nothing.
		return behind || f >= doubtful || claims[i].Owned || claims[i].Epoch > part.Epoch
	}
	r := l.route(bucket)
	return behind && r != nil && r.epoch > part.Epoch
}

// meets reports whether some part has this fate for the read, or a worse one.
func (t *session) meets(l *layout, s *shard, f fate) bool {
	for i := range t.parts {
		if t.fateFor(l, s, &t.parts[i]) >= f {
			return true
		}
	}
	return false
}

// doubts reports whether a read must wait for news before it can be served or told of a loss.
func (l *layout) doubts(s *shard, read *Read) bool {
	if read.Mode == Bounded || len(read.Token) == 0 {
		return false
	}
	t, _ := openSession(read) // Await has parsed it before
	defer t.close()
	return t.meets(l, s, doubtful) && !t.meets(l, s, lost)
}

// forgetLost reports whether the token has lost parts for this read, and cuts them back to what is left.
func (t *session) forgetLost(l *layout, s *shard) bool {
	for i := range t.parts {
		if part := &t.parts[i]; t.fateFor(l, s, part) == lost {
			v := l.shard(part.Shard).view.Load()
			_, end := v.judge(part, t.read.Arrived)
			v.place(part, wal.Position{Timeline: v.history.Timeline, LSN: min(end, part.Position.LSN)})
			t.changed = true
		}
	}
	return t.changed
}
