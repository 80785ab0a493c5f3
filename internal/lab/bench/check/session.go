package check

import (
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Session numbers a session.
type Session int32

// NoSession marks a read or write that has none.
const NoSession Session = -1

// session holds what one session has written and read, leaving out what the bound demands of
// every reader anyway. That keeps the list short without missing a violation.
type session struct {
	mu    sync.Mutex
	knows []knowledge
}

// knowledge binds the session's reads of a trip that start from since on. That is so for all its views: a look-up
// reflects what the session has written or read on its shard, and no row after it is older.
type knowledge struct {
	key   trips.Key
	rev   trips.Rev
	since Time
	own   bool
}

func (c *Checker) remember(id Session, news knowledge) {
	if id == NoSession {
		return
	}
	s := &c.sessions[id]
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, old := range s.knows {
		if old.key == news.key && old.rev >= news.rev && (old.own || !news.own) {
			return
		}
	}
	if len(s.knows) == cap(s.knows) {
		s.knows = slices.DeleteFunc(s.knows, func(old knowledge) bool { return c.implied(old, news.since) })
	}
	s.knows = append(s.knows, news)
}

// implied reports whether the bound alone holds every read in flight to k.
func (c *Checker) implied(k knowledge, now Time) bool {
	if k.since+Bound+c.Patience > now {
		return false
	}
	if k.key.IsForeign() {
		return true
	}
	if _, acked := c.rows[k.key].load(); acked+Bound+c.Patience <= now {
		return true
	}
	implied := false
	c.withHistory(k.key, func(h *history) { implied = h.reached(k.rev)+Bound+c.Patience <= now })
	return implied
}

// recall returns the newest versions that the session had written and read when r started.
func (c *Checker) recall(r Read) (own, seen trips.Rev) {
	if r.Session == NoSession {
		return 0, 0
	}
	s := &c.sessions[r.Session]
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.knows {
		switch {
		case k.key != r.Key.Trip() || k.since > r.Start:
		case k.own:
			own = max(own, k.rev)
		default:
			seen = max(seen, k.rev)
		}
	}
	return own, seen
}
