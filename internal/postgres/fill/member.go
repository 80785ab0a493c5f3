package fill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/settings"
)

const (
	// maxQueue bounds the leases that wait for one member.
	maxQueue = 4096
	// maxBatch bounds the leases of one round trip, all of which wait for the last. Their queries must
	// also fit in the sockets' buffers, since no result is read until all have been written.
	maxBatch = 64
	// beatInterval is how often an unused connection shows that its node is alive.
	beatInterval = settings.Patience / 3
)

var errQueueFull = errors.New("too many fills are waiting for this member")

// member is the queue and the workers for one server. Each worker owns one connection. While
// the queue is not empty there is a worker, and it is not asleep.
type member struct {
	url     string
	queue   []job
	workers int
	// sleeping holds the idle workers. The last to sleep is woken first, so that
	// connections left over from a burst stay unused and expire.
	sleeping []*worker
	// dials spaces out the connection attempts that fail, and troubles the batches of each plan.
	dials    refusal.Backoff
	troubles map[string]*refusal.Backoff
	// hangUps counts the calls of HangUp.
	hangUps int
}

func (f *Filler) enqueue(j job) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil {
		return errClosed
	}
	m := f.members[j.lease.Member]
	if m == nil {
		m = &member{url: j.lease.Member, troubles: map[string]*refusal.Backoff{}}
		f.members[m.url] = m
	}
	if err := m.admit(j.lease.Plan); err != nil {
		return err
	}
	if m.troubles[j.lease.Plan] != nil {
		j = f.asTrial(m, j)
	}
	switch {
	case len(m.queue) >= maxQueue:
		return errQueueFull
	case len(m.sleeping) > 0:
		last := len(m.sleeping) - 1
		m.sleeping[last].task.Wake()
		m.sleeping = m.sleeping[:last]
	case m.workers == 0, len(m.queue) > 0 && m.workers < f.options.MaxConnsPerMember:
		// A round trip takes less time than connecting, so one waiting lease is no reason to.
		if err := m.dials.Try(time.Now()); err == nil {
			m.workers++
			f.workers.Go(func() { f.options.Run(func(task postgres.Task) { f.work(task, m) }) })
		} else if m.workers == 0 {
			return obstructed{err, origin.MemberFails}
		}
	}
	m.queue = append(m.queue, j)
	return nil
}

// work serves a member's queue until it has been idle for long, or cannot connect.
func (f *Filler) work(task postgres.Task, m *member) {
	defer context.AfterFunc(f.ctx, task.Wake)()
	w := worker{task: task, usedAt: clock.Now()}
	for {
		// No lease is taken before there is a connection, as another worker may be free sooner.
		c, err := f.connect(m, &w)
		if err != nil {
			failAll(f.abandon(m, err), obstructed{err, origin.MemberFails})
			return
		}
		if c.untimed {
			c.release = f.watch(m.url)
		}
		for c.usable() {
			switch f.take(m, &w) {
			case retire:
				c.close()
				return
			case reconnect:
				c.broken = true
			case beat:
				c.beat()
			case runBatch:
				plan := w.batch[0].lease.Plan
				f.noteBatch(m, plan, c.run(w.batch))
				w.usedAt = clock.Now()
				clear(w.batch)
			}
		}
		c.close()
		// The member may be frozen, and the queue must not wait for a second timeout.
		failAll(f.takeExpired(m), errExpired)
		if f.retireIfIdle(m) {
			return
		}
	}
}

func (f *Filler) connect(m *member, w *worker) (*conn, error) {
	f.mu.Lock()
	w.hangUps = m.hangUps
	f.mu.Unlock()
	c, err := connect(f.ctx, w.task, m.url, f.options)
	if err == nil {
		f.mu.Lock()
		m.dials = refusal.Backoff{}
		f.mu.Unlock()
	}
	return c, err
}

// retireIfIdle retires a worker that has lost its connection, unless leases wait.
func (f *Filler) retireIfIdle(m *member) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(m.queue) == 0 {
		m.workers--
	}
	return len(m.queue) == 0
}

// duty is what a worker is to do next.
type duty uint8

const (
	runBatch duty = iota
	beat
	reconnect
	retire
)

// worker is what a task of work keeps between batches.
type worker struct {
	task  postgres.Task
	batch []job
	// usedAt is when it last ran a batch.
	usedAt clock.Instant
	// hangUps is the member's, as of the last connection attempt.
	hangUps int
}

// take waits for leases and moves some to w.batch, unless another duty comes first.
func (f *Filler) take(m *member, w *worker) duty {
	f.mu.Lock()
	defer f.mu.Unlock()
	place := len(m.sleeping)
	if len(w.batch) == 0 {
		place = 0 // a beat is no reason to be woken first
	}
	// Being woken must not put the beat off: other workers may take every lease first, until the member ends this session.
	beatAt := time.Now().Add(min(beatInterval, f.options.IdleTimeout))
	for w.batch = w.batch[:0]; len(m.queue) == 0 && w.hangUps == m.hangUps; place = len(m.sleeping) {
		if f.sleep(m, w, place, beatAt) {
			continue
		}
		if f.ctx.Err() == nil && clock.Now().Sub(w.usedAt) < f.options.IdleTimeout {
			return beat
		}
		if m.workers--; m.workers == 0 {
			delete(f.members, m.url)
		}
		return retire
	}
	if w.hangUps != m.hangUps {
		return reconnect
	}
	// One error fails a whole batch, so each table has its own: a lock on one spares the rest.
	first := m.queue[0].lease.Plan
	m.queue = slices.DeleteFunc(m.queue, func(j job) bool {
		taken := len(w.batch) < maxBatch && j.lease.Plan == first
		if taken {
			w.batch = append(w.batch, j)
		}
		return taken
	})
	return runBatch
}

// sleep gives up the lock until a lease calls for the worker, which it reports, or a beat is due.
func (f *Filler) sleep(m *member, w *worker, place int, beatAt time.Time) (called bool) {
	m.sleeping = slices.Insert(m.sleeping, place, w)
	for left := time.Until(beatAt); left > 0 && f.ctx.Err() == nil; left = time.Until(beatAt) {
		f.mu.Unlock()
		w.task.Wait(left)
		if f.mu.Lock(); !slices.Contains(m.sleeping, w) {
			return true
		}
	}
	m.sleeping = slices.DeleteFunc(m.sleeping, func(other *worker) bool { return other == w })
	return false
}

// abandon retires a worker that could not connect, and returns the leases that nobody will serve.
func (f *Filler) abandon(m *member, err error) (orphans []job) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m.dials.Fail(time.Now(), err)
	if m.workers--; m.workers == 0 {
		orphans, m.queue = m.queue, nil
	}
	return orphans
}

// takeExpired removes the leases that may no longer be sent.
func (f *Filler) takeExpired(m *member) (expired []job) {
	now := clock.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	m.queue, expired = splitExpired(m.queue, now)
	return expired
}

// splitExpired reuses the memory of jobs for live.
func splitExpired(jobs []job, now clock.Instant) (live, expired []job) {
	live = slices.DeleteFunc(jobs, func(j job) bool {
		if now > j.expires {
			expired = append(expired, j)
		}
		return now > j.expires
	})
	return live, expired
}
