// Package fill reads rows from PostgreSQL under leases.
//
// A lease causes at most one row to be looked up, and none once its permit has ended. The
// result says between which two positions its snapshot lay, and whether the shard owned the
// key in that snapshot. Whatever casts doubt on this (the wrong role, a changed schema, row
// security) fails the fill, which costs a retry and never a wrong answer.
//
// Each member has its own queue and connections, so one that is frozen delays no other.
package fill

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// Options configure a Filler. All but Run are optional.
type Options struct {
	// Run runs a connection's work as a task, and returns when that has. On a node's event loop a fill
	// then wakes no thread.
	Run func(work func(postgres.Task))
	// ApplicationName labels the connections in pg_stat_activity.
	ApplicationName string
	// Logins, if set, gives those for a member's URL.
	// It is asked at each connection attempt.
	Logins config.Logins
	// Targets has the members by their URL, which has no pooler in the way, and by their FillURL.
	Targets map[string]postgres.Target
	// MaxConnsPerMember defaults to 3. Connections are opened when leases queue up.
	MaxConnsPerMember int
	// IdleTimeout is how long an unused connection stays open. It defaults to a minute.
	IdleTimeout time.Duration
}

var errClosed = errors.New("the filler is closed")

// Filler runs fills. It is safe for concurrent use.
type Filler struct {
	options Options
	// ctx ends at Close.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// mu guards members and everything in them. It is never held during I/O.
	mu      sync.Mutex
	members map[string]*member
	// watchdogs is indexed by the members' own URLs.
	watchdogs map[string]*watchdog
}

// job is a lease on its way to a member.
type job struct {
	lease origin.Lease
	// expires is the last moment at which the query may be sent.
	expires clock.Instant
	done    func(origin.Fill)
}

// New returns a Filler, which opens no connection until it gets a lease.
func New(options Options) *Filler {
	options.MaxConnsPerMember = cmp.Or(max(options.MaxConnsPerMember, 0), 3)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, time.Minute)
	f := &Filler{options: options, members: map[string]*member{}, watchdogs: map[string]*watchdog{}}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// Fill reads a lease's key. It returns at once, and calls done exactly once, from a task or another
// goroutine. Other fills wait while done runs, so it must not block.
func (f *Filler) Fill(lease origin.Lease, done func(origin.Fill)) {
	if err := f.enqueue(job{lease, clock.Now().Add(lease.Lifetime), done}); err != nil {
		go done(failed(err))
	}
}

// Close fails the fills that are under way, and closes all connections.
func (f *Filler) Close() {
	f.mu.Lock()
	f.cancel() // Under the lock, so that no worker starts afterwards.
	f.mu.Unlock()
	f.workers.Wait()
}

// HangUp closes the connections to a member, also by its FillURL, each once its batch is done. Later fills open new ones.
// A smart shutdown turns those away, and waits for the old.
func (f *Filler) HangUp(url string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if w := f.watchdogs[url]; w != nil {
		w.stop()
		f.startWatchdog(w, f.options.Targets[url])
	}
	for route, m := range f.members {
		if target, known := f.options.Targets[route]; known {
			route = target.Config().URL
		}
		if route != url {
			continue
		}
		m.hangUps++
		for _, w := range m.sleeping {
			w.task.Wake()
		}
		m.sleeping = nil
	}
}
