package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/sim/check"
	"github.com/freshet/freshet/internal/sim/pgmodel"
	"github.com/freshet/freshet/internal/sim/virtual"
	"github.com/freshet/freshet/internal/token"
)

// clientPatience is how long a client waits before it goes on to its next step.
const clientPatience = 150 * ms

// client is one session of the application.
type client struct {
	world *World
	id    int
	// fills says that it has database credentials, and so takes leases.
	fills   bool
	token   []byte
	session check.Session
	// last is the key that it touched last, and is likely to touch again.
	last *pgmodel.Key
	// step numbers its steps, so that it can tell a reply that it has given up on.
	step int
}

func (c *client) think() {
	w := c.world
	c.step++
	step, pause := c.step, time.Duration(1)
	if w.Chance(0.7) {
		pause = w.Between(1, 2*w.setup.Think)
	}
	w.After(pause, func() {
		if c.step == step {
			c.act()
		}
	})
}

func (c *client) act() {
	w := c.world
	if w.quiet {
		return
	}
	if c.last == nil || w.Chance(0.4) {
		// The lower of two draws makes some keys hotter than others.
		c.last = w.store.Keys[min(w.IntN(w.setup.Keys), w.IntN(w.setup.Keys))]
	}
	switch {
	case w.Chance(w.setup.Writes):
		c.write(c.last)
	case w.Chance(w.setup.Strict):
		c.read(c.last, cache.Strict)
	case w.Chance(0.7):
		c.read(c.last, cache.Session)
	default:
		c.read(c.last, cache.Bounded)
	}
}

// await gives the current step some time, and returns a test of whether it is still the current one.
func (c *client) await() (current func() bool) {
	step := c.step
	c.world.After(clientPatience, func() {
		if c.step == step {
			c.think()
		}
	})
	return func() bool { return c.step == step }
}

func (c *client) write(key *pgmodel.Key) {
	w := c.world
	shard := w.store.Owner(key)
	if shard == nil {
		c.think()
		return
	}
	// Some of the application has not heard of the last promotion.
	m := virtual.Pick(w.Loop, shard.Members...)
	if !m.IsPrimary() {
		m = shard.Primary
	}
	keys := []*pgmodel.Key{key}
	if other := virtual.Pick(w.Loop, w.store.Keys...); other != key && w.store.Owner(other) == shard && w.Chance(0.3) {
		keys = append(keys, other)
	}
	current := c.await()
	if !m.Write(keys, func(receipt pgmodel.Receipt) {
		w.counts.Writes++
		w.After(w.hop(), func() {
			if current() {
				c.committed(receipt, w.Chance(0.8))
				c.think()
			}
		})
	}) {
		c.think()
	}
}

// committed adds a write to the session, with a token for each of its keys or for its whole shard.
func (c *client) committed(receipt pgmodel.Receipt, byKey bool) {
	parts, _ := token.Parse(nil, c.token)
	part := token.Part{Shard: receipt.Record.Shard.Number, Epoch: receipt.Epoch, Position: receipt.Position}
	if !c.world.setup.Unnamed {
		part.Run, part.Exact = token.RunOf(receipt.Booted), true
	}
	for _, v := range receipt.Record.Versions {
		if byKey {
			part.Key, _ = token.EncodeKey(nil, []byte(v.Key.Name))
		}
		parts = append(parts, part)
		c.session.Wrote(v)
		if c.world.tracing() {
			c.world.logf("client%d wrote %s v%d at %v", c.id, v.Key.Name, v.Number, receipt.Record.Position())
		}
	}
	c.token = token.Append(nil, token.Compact(parts))
}

func (c *client) read(key *pgmodel.Key, mode cache.Mode) {
	w := c.world
	q := &request{Read: check.Read{Key: key}, mode: mode, fills: c.fills}
	if mode == cache.Session || mode == cache.Strict && w.Chance(0.5) {
		q.token, q.Session = c.token, &c.session
	}
	current := c.await()
	q.answered = func(answer cache.Answer) {
		if !current() {
			q.Session = nil
			w.judge(q, answer)
			return
		}
		w.judge(q, answer)
		if q.Session != nil && (answer.Status == cache.Found || answer.Status == cache.Absent || answer.Status == cache.Lost) {
			c.token = answer.Token
		}
		c.think()
	}
	w.ask(w.pickNode(key), q)
}

// pickNode usually picks a holder. Now and then it picks any node, as a client with an old map would.
func (w *World) pickNode(key *pgmodel.Key) *node {
	if holders := w.holders(key); len(holders) > 0 && w.Chance(0.85) {
		return virtual.Pick(w.Loop, holders...)
	}
	return virtual.Pick(w.Loop, w.nodes...)
}

func (w *World) holders(key *pgmodel.Key) (holders []*node) {
	view := w.membership.view()
	for _, i := range view.Serving(keyspace.SlotOf([]byte(key.Name))) {
		holders = append(holders, w.network.nodes[view.Nodes[i].ID])
	}
	return holders
}

// request is one read, and the cache's Caller for it.
type request struct {
	check.Read
	mode  cache.Mode
	token []byte
	fills bool
	// answered is called when the answer reaches the client.
	answered func(cache.Answer)

	process   *process
	hit, done bool
}

func (w *World) ask(n *node, q *request) {
	q.Began, q.Strict = w.Now(), q.mode == cache.Strict
	p := n.process
	if p == nil {
		w.After(w.hop(), func() { q.answered(cache.Answer{Status: cache.Refused, Reason: "the node is down"}) })
		return
	}
	q.process = p
	p.after(w.hop(), func() {
		p.unanswered++
		w.unanswered++
		read := &cache.Read{Key: []byte(q.Key.Name), Token: slices.Clone(q.token), Mode: q.mode, Arrived: p.now()}
		var answer cache.Answer
		if q.hit = p.cache.Try(read, &answer); q.hit {
			q.Answer(answer)
		} else {
			p.cache.Await(p.now(), read, p.now().Add(virtual.Pick(w.Loop, 50*ms, 100*ms, time.Second)), q)
		}
	})
}

// Answer implements cache.Caller.
func (q *request) Answer(answer cache.Answer) {
	w := q.process.world
	if q.done {
		w.checker.Failf(check.Answers, "a read of %s was answered twice", q.Key.Name)
	}
	q.done = true
	q.process.unanswered--
	w.unanswered--
	w.After(w.hop(), func() { q.answered(answer) })
}

// Fills implements cache.Caller.
func (q *request) Fills() bool { return q.fills }

// Lease implements cache.Caller. Some holders die, and some stall before or after their query.
func (q *request) Lease(lease origin.Lease) {
	p, w := q.process, q.process.world
	leg := func() time.Duration {
		if w.Chance(0.08) {
			return w.Between(0, virtual.Pick(w.Loop, 2*lease.Lifetime, 300*ms, 3*time.Second))
		}
		return 2 * w.hop()
	}
	if w.Chance(0.03) {
		return
	}
	w.After(leg(), func() {
		w.store.Shards[lease.Shard].Member(lease.Member).Fill(lease, func(fill origin.Fill) {
			p.after(leg(), func() {
				if w.tracing() {
					w.logf("%s <- client fill of %s from %s %s", p.node.id, lease.Key, lease.Member, describeFill(fill))
				}
				p.cache.Store(p.now(), lease, fill)
			})
		})
	})
}

func (w *World) judge(q *request, answer cache.Answer) {
	if w.tracing() {
		w.logf("%s", describeAnswer(q, answer))
	}
	switch answer.Status {
	case cache.Found:
		w.checker.Found(q.Read, w.store.VersionOf(answer.Row))
	case cache.Absent:
		w.checker.Absent(q.Read)
	case cache.Lost:
		w.counts.Lost++
		w.checker.Lost(q.Read, w.store.Shards)
		return
	case cache.Invalid:
		w.checker.Failf(check.Answers, "a read of %s was called invalid: %s", q.Key.Name, answer.Reason)
	case cache.Refused, cache.Elsewhere:
		w.counts.Refused++
		return
	}
	if q.hit {
		w.counts.Hits++
	} else {
		w.counts.Waited++
	}
}
