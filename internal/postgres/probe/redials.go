package probe

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
)

const (
	// redialTimeout bounds a dial, and the wait for a turn. A later answer could date no proof that is still of use.
	redialTimeout = 2 * time.Second
	// maxDials may be under way to one address. With only one, a single lost dial would let a lone member's proofs run out.
	maxDials = 2
	// A dial is taken to hang after slowDial.
	slowDial = 300 * time.Millisecond
	// After a dial that hung or was refused, the next waits for up to firstPause. That doubles, up to longestPause, while the server refuses them.
	firstPause, longestPause = 100 * time.Millisecond, time.Second
)

// Redials makes all of a node's redials. Shards with one address share them where that is sound, and
// they do not pile up on a slow server. Its zero value is ready.
type Redials struct {
	mu sync.Mutex
	// dials are under way, the oldest first.
	dials []*dial
	// latest has each address's last dial that worked.
	latest map[config.Address]*dial
	// pauses has the URLs whose last dial hung or was refused.
	pauses map[string]time.Duration
}

// request is one caller's wish for a new connection.
type request struct {
	target  postgres.Target
	url     string
	address config.Address
	// The connection must leave no earlier than since.
	since clock.Instant
	// witness says that it stands in for a probe's next connection. It lists the sessions at work, and waits for no turn.
	witness bool
}

func newRequest(target postgres.Target, since clock.Instant) request {
	member := target.Config()
	return request{target: target, url: member.URL, address: member.Address(), since: since}
}

// dial is one new connection. Its outcome is set before done is closed.
type dial struct {
	request
	left    clock.Instant
	done    chan struct{}
	reached Reached
	err     error
}

// suits reports whether a dial is late enough for a request, and asks the server enough.
func (d *dial) suits(q request) bool {
	return (d.left >= q.since || flaw.On(flaw.EarlyDial)) && (d.witness || !q.witness)
}

// answers reports whether a dial that has ended is positive evidence for a request. A failure is none, since it may be its database's alone.
func (d *dial) answers(q request) bool {
	return d.err == nil && d.suits(q) && (d.url == q.url || d.reached.direct)
}

// Redial says where a connection to a member's URL has led that left no earlier than an instant, which must have passed.
func (rs *Redials) Redial(ctx context.Context, target postgres.Target, since clock.Instant) (Reached, error) {
	return rs.serve(ctx, newRequest(target, since))
}

func (rs *Redials) serve(ctx context.Context, q request) (Reached, error) {
	waiting, cancel := context.WithTimeout(ctx, redialTimeout)
	defer cancel()
	if rs.backOff(waiting, q) {
		if d := rs.latestAt(q.address); d != nil && d.answers(q) {
			return d.reached, nil
		}
	}
	for waiting.Err() == nil {
		d, own := rs.turn(q)
		if own {
			return rs.run(ctx, d)
		}
		select {
		case <-waiting.Done():
		case <-d.done:
			if d.answers(q) {
				return d.reached, nil
			}
		}
	}
	return Reached{}, waiting.Err()
}

func (rs *Redials) latestAt(address config.Address) *dial {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.latest[address]
}

// backOff pauses if the URL's last dial hangs, hung or was refused. Another shard at its address then dials first.
func (rs *Redials) backOff(ctx context.Context, q request) (paused bool) {
	hangs := func(d *dial) bool { return d.url == q.url && clock.Now().Sub(d.left) > slowDial }
	rs.mu.Lock()
	pause := rs.pauses[q.url]
	if slices.ContainsFunc(rs.dials, hangs) {
		pause = max(pause, firstPause)
	}
	rs.mu.Unlock()
	if pause == 0 || q.witness {
		return false
	}
	select {
	case <-ctx.Done():
	case <-time.After(pause/2 + rand.N(pause/2)):
	}
	return true
}

// turn returns a dial for the caller to run, or else one to wait for.
func (rs *Redials) turn(q request) (d *dial, own bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	// The last dial only predicts whether the next is worth waiting for.
	latest := rs.latest[q.address]
	shares := latest == nil || latest.reached.direct
	var ahead []*dial
	for _, d := range rs.dials {
		if d.url == q.url || (shares && d.address == q.address) {
			ahead = append(ahead, d)
		}
	}
	if i := slices.IndexFunc(ahead, func(d *dial) bool { return d.suits(q) }); i >= 0 {
		return ahead[i], false
	}
	// A database whose own logins hang must not shut out the others.
	allOneOthers := !slices.ContainsFunc(ahead, func(d *dial) bool { return d.url == q.url || d.url != ahead[0].url })
	if len(ahead) >= maxDials && !allOneOthers && !q.witness {
		return ahead[len(ahead)-1], false
	}
	d = &dial{request: q, left: clock.Now(), done: make(chan struct{})}
	rs.dials = append(rs.dials, d)
	return d, true
}

func (rs *Redials) run(ctx context.Context, d *dial) (Reached, error) {
	dialing, cancel := context.WithTimeout(ctx, redialTimeout)
	defer cancel()
	d.reached, d.err = redial(dialing, d.target, d.witness)
	d.reached.Left = d.left
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.dials = slices.DeleteFunc(rs.dials, func(other *dial) bool { return other == d })
	close(d.done)
	if rs.pauses == nil {
		rs.pauses, rs.latest = map[string]time.Duration{}, map[config.Address]*dial{}
	}
	switch {
	case d.err == nil:
		delete(rs.pauses, d.url)
		rs.latest[d.address] = d
	case refusal.Lasting(d.err):
		rs.pauses[d.url] = min(max(firstPause, 2*rs.pauses[d.url]), longestPause)
	case ctx.Err() == nil && dialing.Err() != nil:
		rs.pauses[d.url] = firstPause
	}
	return d.reached, d.err
}
