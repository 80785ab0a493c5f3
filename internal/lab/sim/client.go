package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
)

// clientPatience is how long a client waits before it goes on to its next step.
const clientPatience = 150 * ms

// client is one session of the application.
type client struct {
	world *World
	id    int
	// unlucky says that the fills which its reads cause may stall, or never end.
	unlucky bool
	// tokens is the Go client's own session code, and session what the checker expects of it.
	tokens  token.Session
	session check.Session
	// last is the key that it touched last, and is likely to touch again.
	last *pgmodel.Key
	// step numbers its steps, so that it can tell a reply that it has given up on.
	step int
	// reading counts its reads that are under way, and alarms those that were told of a loss.
	reading, alarms int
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
		c.last = w.store.Keys[min(w.IntN(len(w.store.Keys)), w.IntN(len(w.store.Keys)))]
	}
	sometimes := func() bool { return w.setup.Concurrent > 0 && w.Chance(w.setup.Concurrent) }
	s := c.begin(sometimes())
	switch {
	case w.Chance(w.setup.Writes):
		c.write(s, c.last)
	case w.setup.Snapshots > 0 && w.Chance(2*w.setup.Snapshots):
		c.readTogether(s)
	case sometimes() && w.Chance(0.2):
		c.adopt(virtual.Pick(w.Loop, w.clients...))
		s.end()
	case sometimes():
		c.read(s, cache.Session, c.last, virtual.Pick(w.Loop, w.store.Keys...), virtual.Pick(w.Loop, w.store.Keys...))
	case w.Chance(w.setup.Strict):
		c.read(s, cache.Strict, c.last)
	case w.Chance(0.7):
		c.read(s, cache.Session, c.last)
	default:
		c.read(s, cache.Bounded, c.last)
	}
}

// step is one call of a client.
type step struct {
	client *client
	number int
	// background says that the client has gone on, and takes the outcome whenever it comes.
	background bool
}

// begin starts a step. The client waits for it, but only so long, unless it is in the background.
func (c *client) begin(background bool) step {
	s := step{c, c.step, background}
	if background {
		c.think()
	} else {
		c.world.After(clientPatience, s.end)
	}
	return s
}

// wanted reports whether the client has not given up on the step.
func (s step) wanted() bool { return s.background || s.client.step == s.number }

func (s step) end() {
	if s.client.step == s.number {
		s.client.think()
	}
}

// adopt merges another client's session into this one, as when a service calls another.
func (c *client) adopt(other *client) {
	c.add(other.tokens.Text())
	c.session.Adopt(&other.session, c.world.Now())
	c.world.logf("client%d adopts the session of client%d", c.id, other.id)
}

func (c *client) add(text string) {
	if err := c.tokens.Add(text); err != nil {
		c.world.checker.Failf(check.Answers, "a session did not take the token %q: %v", text, err)
	}
}

func (c *client) write(s step, key *pgmodel.Key) {
	w := c.world
	shard := w.store.Owner(key)
	// Some of the application has not heard of the last move, or of the last promotion.
	if shard == nil || len(w.store.Shards) > 1 && w.Chance(0.1) {
		shard = virtual.Pick(w.Loop, w.store.Shards...)
	}
	m := virtual.Pick(w.Loop, shard.Members...)
	if !m.IsPrimary() || w.obedient {
		m = shard.Primary
	}
	keys := []*pgmodel.Key{key}
	if other := virtual.Pick(w.Loop, w.store.Keys...); other != key && w.store.Owner(other) == shard && w.Chance(0.3) {
		keys = append(keys, other)
	}
	if share := w.setup.Tickets.Share; share > 0 && w.Chance(share) && c.writeWithTicket(s, m, keys) {
		return
	}
	if !m.Write(keys, func(receipt pgmodel.Receipt) {
		w.counts.Writes++
		w.After(w.hop(), func() {
			if s.wanted() {
				c.committed(receipt, w.Chance(0.8) && !w.setup.WholeShards)
				s.end()
			}
		})
	}) {
		s.end()
	}
}

// committed adds a write to the session, with a token for each of its keys or for its whole shard.
func (c *client) committed(receipt pgmodel.Receipt, byKey bool) {
	var parts []token.Part
	part := token.Part{Shard: receipt.Record.Shard.Number, Epoch: receipt.Epoch, Position: receipt.Position}
	loose := receipt.Position.LSN != receipt.Record.End // No replica need have the log past the commit.
	if !c.world.setup.Unnamed {
		part.Incarnation, part.Exact = token.IncarnationOf(receipt.Booted), true
		part.Database = token.DatabaseOf(receipt.Record.System())
		if receipt.Recorded || loose {
			part.Backing = token.Recorded
		}
	}
	for _, v := range receipt.Record.Versions {
		if byKey {
			part.Key, _ = token.EncodeKey(nil, []byte(v.Key.Name))
		}
		parts = append(parts, part)
		c.session.Wrote(v, c.world.Now())
		if c.world.tracing() {
			c.world.logf("client%d wrote %s v%d at %v", c.id, v.Key.Name, v.Number, receipt.Record.Position())
		}
	}
	text := string(token.Append(nil, parts))
	if loose {
		text = token.Unrecorded(text)
	}
	c.add(text)
}

// read gets some keys with one token, each from a node of its own choosing.
func (c *client) read(s step, mode cache.Mode, keys ...*pgmodel.Key) {
	w, missing := c.world, len(keys)
	var sent token.Sent
	var session *check.Session
	if mode != cache.Bounded && (mode != cache.Strict || w.Chance(0.5)) {
		sent, session = c.tokens.Begin(), &c.session
	}
	for _, key := range keys {
		c.reading++
		q := &request{Read: check.Read{Key: key, Session: session}, mode: mode, token: []byte(sent.Text), unlucky: c.unlucky}
		q.answered = func(answer cache.Answer) {
			if c.reading--; !s.wanted() {
				q.Abandoned = true
			}
			c.take(sent, q, answer)
			if missing--; missing == 0 {
				s.end()
			}
		}
		w.ask(w.pickNode(key), q)
	}
}

// take has an answer judged, and gives its token to the session.
func (c *client) take(sent token.Sent, q *request, answer cache.Answer) {
	w := c.world
	w.judge(q, answer)
	switch {
	case q.Session == nil, q.Abandoned:
	case answer.Status == cache.Found || answer.Status == cache.Absent:
		c.tokens.Advance(sent, answer.Token)
		c.session.Answered(w.Now())
	case answer.Status == cache.Lost:
		c.alarms++
		c.tokens.Forget(sent, answer.Token)
		c.session.Answered(w.Now())
	}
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
	mode    cache.Mode
	token   []byte
	demand  span.Demand
	unlucky bool
	// wait, if set, is its deadline, which is otherwise drawn.
	wait time.Duration
	// answered is called when the answer reaches the client.
	answered func(cache.Answer)

	process   *process
	hit, done bool
}

func (w *World) ask(n *node, q *request) {
	if q.unlucky {
		w.unlucky[q.Key.Name] = w.Now()
	}
	q.Began, q.Strict, q.Causal = w.Now(), q.mode == cache.Strict, q.mode.IsCausal()
	p := n.process
	if p == nil {
		w.After(w.hop(), func() { q.answered(cache.Answer{Status: cache.Refused, Reason: "the node is down"}) })
		return
	}
	q.process = p
	p.after(w.hop(), func() {
		p.unanswered++
		w.unanswered++
		read := &cache.Read{Key: []byte(q.Key.Name), Token: slices.Clone(q.token), Mode: q.mode, Demand: q.demand, Arrived: p.now()}
		if w.floods > 0 {
			w.crowd(read)
		}
		var answer cache.Answer
		q.hit = p.cache.Try(read, &answer)
		if q.hit {
			if answer.Status == cache.Refused && !read.Ordered {
				w.shed++
			}
			q.Answer(answer)
		} else {
			p.cache.Await(p.now(), read, p.now().Add(cmp.Or(q.wait, virtual.Pick(w.Loop, 50*ms, 100*ms, time.Second))), q)
		}
	})
}

// audit hears of each hit that a local reader would have made too, and whether the full rules differ.
func (w *World) audit(dissent error) {
	w.counts.UsualHits++
	if dissent != nil {
		w.checker.Failf(check.Answers, "%v", dissent)
	}
}

// Answer implements cache.Caller.
func (q *request) Answer(answer cache.Answer) {
	w := q.process.world
	if q.done {
		w.checker.Failf(check.Answers, "a read of %s was answered twice", q.Key.Name)
	}
	q.done = true
	if link := &q.process.node.uplink; answer.Status == cache.Refused {
		link.occupy(w.Now(), keyShare)
	} else {
		link.occupy(w.Now(), 1)
	}
	q.process.unanswered--
	w.unanswered--
	w.After(w.hop(), func() { q.answered(answer) })
}

func (w *World) judge(q *request, answer cache.Answer) {
	if w.tracing() {
		w.logf("%s", describeAnswer(q, answer))
	}
	if len(q.token) > 0 {
		evidence := tokens{sent: q.token, returned: answer.Token, began: q.Began, transactions: w.transactions}
		q.Evidence, q.Forfeits = evidence, answer.Status == cache.Lost && evidence.forfeit(w.mayLackVerdicts(q.Began))
	}
	switch answer.Status {
	case cache.Found, cache.Absent, cache.Invalid:
		w.judgeValue(q, answer)
	case cache.Lost:
		if !q.Forfeits {
			w.counts.Lost++
		}
		before := w.checker.Needless
		if w.checker.Lost(q.Read, w.store.Shards); w.checker.Needless != before {
			w.logf("that alarm was needless")
		}
		return
	case cache.Elsewhere:
		w.counts.Redirected++
		return
	case cache.Refused:
		w.counts.Refused++
		return
	}
	w.judgeToken(q, answer)
	if q.hit {
		w.counts.Hits++
	} else {
		w.counts.Waited++
	}
}

func (w *World) judgeValue(q *request, answer cache.Answer) {
	lookup := q.Key.Query != nil
	if lookup && q.hit {
		w.counts.LookupHits++
	}
	switch {
	case lookup && saysTooLong(answer):
		w.counts.TooLong++
		w.checker.TooLong(q.Read)
	case answer.Status == cache.Invalid:
		w.checker.Failf(check.Answers, "a read of %s was called invalid: %s", q.Key.Name, answer.Reason)
	case lookup:
		w.checker.Listed(q.Read, answer.Row)
	case answer.Status == cache.Absent:
		w.checker.Absent(q.Read)
	default:
		w.checker.Found(q.Read, w.store.VersionOf(answer.Row))
	}
}

func saysTooLong(answer cache.Answer) bool {
	return answer.Status == cache.Invalid && strings.Contains(answer.Reason, "max_rows")
}
