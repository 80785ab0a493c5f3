package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	firstPause = 10 * time.Millisecond
	// longestPause is what the end of an outage may have to wait for.
	longestPause = 2 * time.Second
)

// retries paces the tries of something that keeps failing. The zero value is ready, and starts over.
type retries struct{ limit time.Duration }

// next returns a pause of about twice the last. It is random, so that nodes which failed together do not try together.
func (r *retries) next() time.Duration {
	r.limit = min(max(2*r.limit, firstPause), longestPause)
	return r.limit - rand.N(r.limit/2)
}

// wait pauses, and reports false if ctx ended first.
func (r *retries) wait(ctx context.Context) bool { return sleep(ctx, r.next()) }

// isFailure tells trouble with etcd from the usual reasons to look at the records again.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, errRaced) && !errors.Is(err, errBehind)
}

// Chores are steps that are due every round, and sit out more and more rounds while they fail.
type Chores struct {
	retries
	failure   error
	notBefore time.Time
}

// Run stops at the first step that returns an error. While it sits out, it repeats the last failure.
func (c *Chores) Run(ctx context.Context, steps ...func(context.Context) error) (err error) {
	if time.Now().Before(c.notBefore) {
		return c.failure
	}
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i](ctx)
	}
	if isFailure(err) {
		c.failure, c.notBefore = err, time.Now().Add(c.next())
	} else {
		*c = Chores{}
	}
	return err
}
