//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/node/admin"
)

const (
	readInterval  = 10 * time.Millisecond
	writeInterval = 200 * time.Millisecond
	retryInterval = 50 * time.Millisecond

	writeSQL = "INSERT INTO " + sandbox.Table + " AS t (id, rev) VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET rev = t.rev + 1"
)

// gauge follows a duration from one reset to the next.
type gauge struct {
	mu      sync.Mutex
	resetAt time.Time
	seen    summary
}

// summary has the time from a reset to the first note, and the greatest value that was noted.
type summary struct{ first, most time.Duration }

func (g *gauge) note(value time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seen = summary{cmp.Or(g.seen.first, time.Since(g.resetAt)), max(g.seen.most, value)}
}

func (g *gauge) reset() (seen summary) {
	g.mu.Lock()
	defer g.mu.Unlock()
	seen, g.seen, g.resetAt = g.seen, summary{}, time.Now()
	return seen
}

// watchHorizon notes the age of a node's horizon, whenever the node answers.
func watchHorizon(ctx context.Context, address string, ages *gauge) {
	for ; ctx.Err() == nil; pause(ctx, readInterval) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/v1/status", nil) // The sandbox made the address.
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		var status admin.Status
		if json.NewDecoder(response.Body).Decode(&status) == nil && len(status.Shards) == 1 {
			ages.note(status.Shards[0].HorizonAge)
		}
		response.Body.Close()
	}
}

// read asks for the writers' rows, without waiting for the last answer.
func read(ctx context.Context, client *freshet.Client, rows int) {
	for ; ctx.Err() == nil; pause(ctx, readInterval) {
		client.GetAsync(ctx, freshet.Key(sandbox.Table, rand.N(rows+1)), func(freshet.Row, error) {})
	}
}

// write updates one row again and again, and logs in to the primary anew after each failure.
func write(ctx context.Context, box *sandbox.Sandbox, id int, commits *gauge) {
	for ; ctx.Err() == nil; pause(ctx, retryInterval) {
		conn, err := pgx.Connect(ctx, box.PrimaryDSN(0))
		if err != nil {
			continue
		}
		for {
			if _, err := conn.Exec(ctx, writeSQL, id); err != nil {
				break
			}
			commits.note(0)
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
