//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
)

const (
	readInterval  = 10 * time.Millisecond
	writeInterval = 200 * time.Millisecond
	retryInterval = 50 * time.Millisecond

	writeSQL = "INSERT INTO " + sandbox.Table + " AS t (id, rev) VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET rev = t.rev + 1"
)

// events has the times at which something succeeded, in order.
type events struct {
	mu    sync.Mutex
	times []time.Time
}

func (e *events) note() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.times = append(e.times, time.Now())
}

// since returns the times after an instant, and then the present.
func (e *events) since(from time.Time) []time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	first, _ := slices.BinarySearchFunc(e.times, from, time.Time.Compare)
	return append(slices.Clone(e.times[first:]), time.Now())
}

func (e *events) firstAfter(from time.Time) time.Time { return e.since(from)[0] }

func (e *events) longestPause(from time.Time) (longest time.Duration) {
	for _, at := range e.since(from) {
		longest, from = max(longest, at.Sub(from)), at
	}
	return longest
}

// readStrictly reads a row that nobody writes, without waiting for the last answer.
func readStrictly(ctx context.Context, client *freshet.Client, answers *events) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for ; ctx.Err() == nil; pause(ctx, readInterval) {
		reads.Go(func() {
			if _, err := client.GetStrict(ctx, freshet.Key(sandbox.Table, -1)); err == nil {
				answers.note()
			}
		})
	}
}

// write updates one row again and again, and logs in to the primary anew after each failure.
func write(ctx context.Context, box *sandbox.Sandbox, id int, commits *events) {
	for ; ctx.Err() == nil; pause(ctx, retryInterval) {
		conn, err := pgx.Connect(ctx, box.PrimaryDSN(0))
		if err != nil {
			continue
		}
		for {
			if _, err := conn.Exec(ctx, writeSQL, id); err != nil {
				break
			}
			commits.note()
			pause(ctx, rand.N(2*writeInterval))
		}
		_ = conn.Close(ctx) // It has failed already.
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
