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

// NeedsPrimary tells a query that would go to a replica that its session may have seen newer rows in Freshet. That is so in
// a fallback, and for Options.MaxLag after a lower share has moved the read back. Pass it the context that the query was given.
func NeedsPrimary(ctx context.Context) bool { return ctx.Value(primaryKey{}) != nil }

func withPrimary(ctx context.Context) context.Context {
	return context.WithValue(ctx, primaryKey{}, true)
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
	// unnoted is when a query last answered a session that took no note of it.
	unnoted atomic.Pointer[time.Time]
}

type shareState struct {
	now    float64
	higher []pastShare
}

type pastShare struct {
	share float64
	ended time.Time
}

func (s *share) set(share float64) {
	s.changing.Lock()
	defer s.changing.Unlock()
	next := &shareState{now: share}
	last := s.state.Load()
	if last != nil {
		next.higher = slices.DeleteFunc(slices.Clone(last.higher), s.expired)
	}
	if last != nil && last.now > share {
		next.higher = append(next.higher, pastShare{last.now, time.Now()})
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

// justBegan reports whether a session may have seen more than its token and the staleness bound cover.
func (s *share) justBegan() bool {
	last := s.unnoted.Load()
	return last != nil && time.Since(*last) <= bound
}
