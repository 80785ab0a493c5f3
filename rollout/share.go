package rollout

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// spread is how long a new share may take to reach all of an application's processes.
const spread = 10 * time.Second

type (
	userKey    struct{}
	primaryKey struct{}
)

// WithUser makes all reads under a context take the same path, whatever their keys. Use it wherever there are
// sessions, since one that is on both paths reads more slowly: see [Rollout.SetShare].
func WithUser(ctx context.Context, user string) context.Context {
	return context.WithValue(ctx, userKey{}, user)
}

// NeedsPrimary tells a query of Get or List that would go to a replica that its session may have written or seen newer rows than that has. That is so in
// a fallback, and for at least Options.MaxLag after the session's write, its last read from Freshet, a lower share that moved the read back, or the primary's restart, promotion or take.
// A resumed session whose token has no notes, as an empty one has not, counts as having just read. Each query then runs once for either server, until their answers have agreed for as long.
// Pass it the context that the query was given.
func NeedsPrimary(ctx context.Context) bool {
	server, _ := ctx.Value(primaryKey{}).(*choice)
	if server == nil {
		return false
	}
	server.heeded.Store(true)
	return server.primary
}

// choice is the server for one run of a query. A query that does not ask for it reads the primary.
type choice struct {
	primary bool
	heeded  atomic.Bool
}

func withChoice(ctx context.Context, server *choice) context.Context {
	return context.WithValue(ctx, primaryKey{}, server)
}

// threshold returns the least share at which Freshet answers a read. It is above Ready, and at most 1.
func threshold(ctx context.Context, key string) float64 {
	if user, _ := ctx.Value(userKey{}).(string); user != "" {
		key = user
	}
	return float64(xxhash.Sum64String(key)>>32+1) / (1 << 32)
}

// share is the part of the reads that Freshet answers, and what it has lately been.
type share struct {
	lag      time.Duration
	changing sync.Mutex
	state    atomic.Pointer[shareState]
}

type shareState struct {
	now    float64
	higher []pastShare
	// began is when it last rose above Ready, or the process started.
	began time.Time
}

type pastShare struct {
	share float64
	ended time.Time
}

func (s *share) set(share float64) {
	s.changing.Lock()
	defer s.changing.Unlock()
	next := &shareState{now: share, began: time.Now()}
	last := s.state.Load()
	if last != nil {
		next.higher = slices.DeleteFunc(slices.Clone(last.higher), s.expired)
	}
	if last != nil && last.now > share {
		next.higher = append(next.higher, pastShare{last.now, time.Now()})
	}
	if last != nil && last.now > Ready {
		next.began = last.began
	}
	s.state.Store(next)
}

func (s *share) expired(p pastShare) bool { return time.Since(p.ended) > spread+s.lag }

func (s *share) now() float64 { return s.state.Load().now }

// inUse reports whether the share is above 0, or may have been in some process within the bound.
func (s *share) inUse() bool {
	state := s.state.Load()
	return state.now >= Ready || slices.ContainsFunc(state.higher, func(p pastShare) bool { return time.Since(p.ended) <= spread+bound })
}

// latelyReached reports whether a replica may still lack what Freshet has answered to such reads.
func (s *share) latelyReached(threshold float64) bool {
	return slices.ContainsFunc(s.state.Load().higher, func(p pastShare) bool { return p.share >= threshold && !s.expired(p) })
}

// justBegan reports whether some process may have been at 0 within the bound, and so have run a query that no token notes.
func (s *share) justBegan() bool { return time.Since(s.state.Load().began) <= bound }
