package cache

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/flaw"
)

// A reread is a snapshot's read of a key at a position: see package span. It always takes its shard's lock, which guards the replaced values.

func (r *Read) isReread() bool { return r.Demand.At != 0 }

// answerFromReplaced answers a reread with a value that the feed has since replaced, and reports whether it did.
// It comes before each look at the key's entry.
func (s *waiting) answerFromReplaced(w *waiter) bool {
	w.rechecked = s.feed.Rechecked(w.Key)
	var pass fresh.Pass
	row, ok := s.feed.Replaced(w.terms(), &pass)
	if ok {
		answer := Answer{Row: row}
		answer.decide(&pass)
		s.answer(w, answer)
	}
	return ok
}

// awaitsFeedAlone reports whether a reread lacks only a position that the feed or a scout will bring.
// A fill would be from a later position still, for which the snapshot's other keys would then have to be filled too.
func (s *waiting) awaitsFeedAlone(w *waiter, key string) bool {
	return w.isReread() && w.need <= w.Demand.At+1 && s.feed.Tracks(key) && !flaw.On(flaw.SpanFills)
}
