package probe

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
)

const (
	// redialTimeout bounds a dial, and the wait for a turn. A later answer could date no proof that is still of use.
	redialTimeout = 2 * time.Second
	// maxDials may be under way to one address. With only one, a single lost dial would let a lone member's proofs run out.
	maxDials = 2
	// After a dial that hung or was refused, the next waits for up to firstPause. That doubles, up to longestPause, while the server refuses them.
	firstPause, longestPause = 100 * time.Millisecond, time.Second
)

// Redials makes all of a node's redials, so that they do not pile up on a slow server. Its zero value is ready.
type Redials struct {
	mu sync.Mutex
	// dials are under way, the oldest first.
	dials []*dial
	// pauses has the URLs whose last dial hung or was refused.
	pauses map[string]time.Duration
}

// request is one caller's wish for a new connection.
type request struct {
	target postgres.Target
	// The connection must leave no earlier than since.
	since clock.Instant
	// witness says that it stands in for a probe's next connection. It lists the sessions at work, and waits for no turn.
	witness bool
}

func (q request) url() string { return q.target.Config().URL }

// dial is one new connection. Its outcome is set before done is closed.
type dial struct {
	request
	left    clock.Instant
	done    chan struct{}
	reached Reached
	err     error
}

// Redial says where a connection to a member's URL has led that left no earlier than an instant, which must have passed.
func (rs *Redials) Redial(ctx context.Context, target postgres.Target, since clock.Instant) (Reached, error) {
	return rs.serve(ctx, request{target: target, since: since})
}

func (rs *Redials) serve(ctx context.Context, q request) (Reached, error) {
	waiting, cancel := context.WithTimeout(ctx, redialTimeout)
	defer cancel()
	rs.backOff(waiting, q)
	for waiting.Err() == nil {
		d, own := rs.turn(q)
		if own {
			return rs.run(ctx, d)
		}
		select {
		case <-waiting.Done():
		case <-d.done:
			if d.err == nil && d.suits(q) {
				return d.reached, nil
			}
		}
	}
	return Reached{}, waiting.Err()
}

func (d *dial) suits(q request) bool { return d.left >= q.since && (d.witness || !q.witness) }

// backOff pauses if the URL's last dial hung or was refused.
func (rs *Redials) backOff(ctx context.Context, q request) {
	rs.mu.Lock()
	pause := rs.pauses[q.url()]
	rs.mu.Unlock()
	if pause == 0 || q.witness {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(pause/2 + rand.N(pause/2)):
	}
}

// turn returns a dial for the caller to run, or else one to wait for.
func (rs *Redials) turn(q request) (d *dial, own bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	var ahead []*dial
	for _, d := range rs.dials {
		if d.url() == q.url() {
			ahead = append(ahead, d)
		}
	}
	if i := slices.IndexFunc(ahead, func(d *dial) bool { return d.suits(q) }); i >= 0 {
		return ahead[i], false
	}
	if len(ahead) >= maxDials && !q.witness {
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
		rs.pauses = map[string]time.Duration{}
	}
	switch url := d.url(); {
	case d.err == nil:
		delete(rs.pauses, url)
	case refusal.Lasting(d.err):
		rs.pauses[url] = min(max(firstPause, 2*rs.pauses[url]), longestPause)
	case ctx.Err() == nil && dialing.Err() != nil:
		rs.pauses[url] = firstPause
	}
	return d.reached, d.err
}
