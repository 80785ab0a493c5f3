package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
)

// WithSnapshots is the same scenario with clients that also make snapshots and causal reads.
func (s Scenario) WithSnapshots() Scenario {
	return Scenario{Name: s.Name + ", with snapshots", Play: s.Play, Setup: func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.Snapshots = 0.35
		return setup
	}}
}

// SnapshotCounts counts the snapshots that were given, those of them that took several rounds, and those that were refused.
type SnapshotCounts struct {
	Given, Reread, Refused, MostRounds int
}

func (c *SnapshotCounts) add(other SnapshotCounts) {
	*c = SnapshotCounts{c.Given + other.Given, c.Reread + other.Reread, c.Refused + other.Refused, max(c.MostRounds, other.MostRounds)}
}

// readTogether makes a causal read or a snapshot.
func (c *client) readTogether(s step) {
	w := c.world
	if w.Chance(0.5) {
		c.read(s, read.Causal, virtual.Pick(w.Loop, w.store.Keys...))
		return
	}
	keys := []*pgmodel.Key{c.last}
	for range 1 + w.IntN(3) {
		keys = append(keys, virtual.Pick(w.Loop, w.store.Keys...))
	}
	c.snapshot(s, keys)
}

// snapshot is one under way. It has the real rounds, and sends each read to a node of its own choosing.
type snapshot struct {
	step
	keys     []*pgmodel.Key
	sent     token.Sent
	began    virtual.Time
	rounds   span.Rounds
	requests []*request
	answers  []cache.Answer
	missing  int
}

// A snapshot has snapshotWait for all its rounds, and follows so many redirections for each read.
const snapshotWait, snapshotRedirections = time.Second, 5

func (c *client) snapshot(s step, keys []*pgmodel.Key) {
	n := &snapshot{step: s, keys: keys, sent: c.tokens.Begin(), began: c.world.Now(),
		requests: make([]*request, len(keys)), answers: make([]cache.Answer, len(keys))}
	c.reading++
	n.round(n.rounds.Begin(len(keys)))
}

func (n *snapshot) round(asks []span.Ask) {
	n.missing = len(asks)
	for _, ask := range asks {
		n.discard(ask.Index)
		n.ask(ask, snapshotRedirections)
	}
}

// discard judges an answer that the session will never see.
func (n *snapshot) discard(i int) {
	if q := n.requests[i]; q != nil {
		q.Abandoned, n.requests[i] = true, nil
		n.client.world.judge(q, n.answers[i])
	}
}

func (n *snapshot) ask(ask span.Ask, redirections int) {
	c, w, key := n.client, n.client.world, n.keys[ask.Index]
	q := &request{Read: check.Read{Key: key, Session: &c.session}, mode: read.Spanned, token: []byte(n.sent.Text), demand: ask.Demand,
		unlucky: c.unlucky, wait: max(n.began+snapshotWait-w.Now(), ms)}
	q.answered = func(answer cache.Answer) {
		if answer.Status == cache.Elsewhere && redirections > 0 {
			n.ask(ask, redirections-1)
			return
		}
		if w.tracing() {
			w.logf("client%d's snapshot, round %d: %s of %s under %+v is %+v", c.id, n.rounds.Round(), answer.Row, key.Name, ask.Demand, answer.Span)
		}
		q.Began = n.began
		n.requests[ask.Index], n.answers[ask.Index], n.rounds.Spans[ask.Index] = q, answer, answer.Span
		if n.missing--; n.missing == 0 {
			n.next()
		}
	}
	w.ask(w.pickNode(key), q)
}

// next follows a round.
func (n *snapshot) next() {
	w := n.client.world
	failed := slices.ContainsFunc(n.answers, func(a cache.Answer) bool { return a.Status != cache.Found && a.Status != cache.Absent })
	if !failed {
		asks, err := n.rounds.Next(w.Now() - n.began)
		if failed = err != nil; len(asks) > 0 {
			n.round(asks)
			return
		}
	}
	if failed {
		n.fail()
	} else {
		n.give()
	}
	n.client.reading--
	n.end()
}

func (n *snapshot) fail() {
	n.client.world.counts.Snapshots.Refused++
	if lost := slices.IndexFunc(n.answers, func(a cache.Answer) bool { return a.Status == cache.Lost }); lost >= 0 && n.wanted() {
		n.client.take(n.sent, n.requests[lost], n.answers[lost])
	}
	for i, answer := range n.answers {
		if answer.Status != cache.Lost { // A snapshot raises one alarm, however many of its reads did.
			n.discard(i)
		}
	}
}

func (n *snapshot) give() {
	w := n.client.world
	values := make([]check.Value, len(n.keys))
	for i, q := range n.requests {
		q.Abandoned, values[i] = !n.wanted(), check.Value{Key: q.Key, Row: n.answers[i].Row}
		n.client.take(n.sent, q, n.answers[i])
	}
	w.checker.Snapshot(values)
	rounds := n.rounds.Round()
	w.counts.Snapshots.add(SnapshotCounts{Given: 1, Reread: min(rounds-1, 1), MostRounds: rounds})
}
