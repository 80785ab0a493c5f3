package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
)

const loadKeys = 6

// load has one user for each of the first trips, who keeps raising its rev and checks every kind
// of read against the writes that were acknowledged.
type load struct {
	c      *tier
	writes sync.RWMutex
	rounds [loadKeys]atomic.Int64
	// failedWrites counts those that were not acknowledged.
	failedWrites atomic.Int64
	refusedReads atomic.Int64
	lastRefusal  atomic.Pointer[error]
}

// startLoad runs until the test ends. route returns the URL to write a trip to.
func (c *tier) startLoad(route func(id int) string) *load {
	l := &load{c: c}
	var users sync.WaitGroup
	for id := range loadKeys {
		u := &user{load: l, id: id, route: route, session: c.client.NewSession()}
		users.Go(func() { u.run(c.Context()) })
	}
	c.Cleanup(users.Wait)
	l.flows()
	return l
}

// toPrimary routes every write to the present primary of the only shard.
func (c *tier) toPrimary(int) string { return c.shards[0].Primary().DSN }

// flows waits until every user has written, and been answered in all ways, for longer than the bound.
func (l *load) flows() {
	l.c.Helper()
	for _, pause := range []time.Duration{0, bound} {
		time.Sleep(pause)
		for id := range l.rounds {
			goal := l.rounds[id].Load() + 3
			eventually(l.c.T, func() error { return complain(l.rounds[id].Load() >= goal, "the user of trip %d is stuck", id) })
		}
	}
}

// holdWrites waits for the writes that are running, and holds back the next.
func (l *load) holdWrites() (resume func()) {
	l.writes.Lock()
	resume = sync.OnceFunc(l.writes.Unlock)
	l.c.Cleanup(resume)
	return resume
}

type user struct {
	*load
	id      int
	route   func(id int) string
	session *freshet.Session

	url  string
	conn *pgx.Conn
	// acknowledged has the time of each rev's acknowledgement, or is zero where that is unknown.
	acknowledged []time.Time
}

func (u *user) run(ctx context.Context) {
	defer u.hangUp()
	for ; ctx.Err() == nil && !u.c.Failed(); time.Sleep(10 * time.Millisecond) {
		failure := errors.Join(u.write(ctx),
			u.expect(ctx, "session", u.session.Get, 0),
			u.expect(ctx, "strict", u.c.client.GetStrict, 0),
			u.expect(ctx, "bounded", u.c.client.Get, bound))
		if failure == nil {
			u.rounds[u.id].Add(1)
		}
	}
}

func (u *user) write(ctx context.Context) (err error) {
	u.writes.RLock()
	defer u.writes.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if url := u.route(u.id); url != u.url {
		u.hangUp()
		if u.conn, err = pgx.Connect(ctx, url); err != nil {
			return err
		}
		u.url = url
	}
	u.acknowledged = append(u.acknowledged, time.Time{})
	rev := len(u.acknowledged)
	// A write that was given up on may still be running, and must not undo a later one.
	sql := fmt.Sprintf("UPDATE trips SET rev = greatest(rev, %d) WHERE id = %d", rev, u.id)
	if err := commit(ctx, u.conn, u.session, sql, tripKey(u.id)); err != nil {
		u.failedWrites.Add(1)
		u.hangUp()
		return err
	}
	u.acknowledged[rev-1] = time.Now()
	return nil
}

func (u *user) hangUp() {
	if u.url != "" {
		u.conn.Close(context.Background())
		u.url = ""
	}
}

// expect fails the test if a read misses a write that was acknowledged at least allowance ago.
func (u *user) expect(ctx context.Context, kind string, read reader, allowance time.Duration) error {
	least := len(u.acknowledged)
	for least > 0 && (u.acknowledged[least-1].IsZero() || time.Since(u.acknowledged[least-1]) < allowance) {
		least--
	}
	trip, err := freshet.Decode[struct{ Rev int }](read(ctx, tripKey(u.id)))
	switch {
	case ctx.Err() != nil || freshet.Retryable(err):
		u.lastRefusal.Store(&err)
		u.refusedReads.Add(1)
		return err
	case err != nil || trip == nil || trip.Rev < least:
		u.c.Errorf("a %s read of trip %d gave %+v (%v), after rev %d was acknowledged", kind, u.id, trip, err, least)
	}
	return nil
}
