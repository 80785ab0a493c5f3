package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cache"
	hub "github.com/freshet/freshet/internal/cache/watch"
	"github.com/freshet/freshet/internal/client/watch"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
)

// watchers is an application that watches keys, with the Go client's ledger and the nodes' hubs. Its calls go as a
// stock Redis client's do: one whose reply is lost is sent again.
type watchers struct {
	world  *World
	clock  virtual.Clock
	ledger watch.Ledger
	all    []*watcher
	lines  []*line
	hubs   map[*process]*hubRunner
	sets   int
	// churn is the chance, at each tick, that a watcher is replaced, and hangUps that a connection ends.
	churn, hangUps float64
	// A reply is lost by the chance loss, and takes up to delay longer.
	loss    float64
	delay   time.Duration
	stopped bool

	// These count the news that watchers have had.
	values, lapses, losses int
}

type watcher struct {
	check.Watch
	watch *watch.Watch
	woken bool
	// heardAt is when it last had news, and currentAt when it was last seen to be current.
	heardAt, currentAt virtual.Time
}

// line is a set's connection.
type line struct {
	set            *watch.Set
	node           *node
	name           hub.Name
	calls, replies uint64
	// Calls and replies keep their order.
	lastCall, lastReply virtual.Time
	heardAt             virtual.Time
	ended               bool
}

// hubRunner does for a process's hub what package edge does.
type hubRunner struct {
	*hub.Hub
	process *process
	dueAt   virtual.Time
}

// watchKeys starts so many watchers.
func (w *World) watchKeys(count int) *watchers {
	ws := &watchers{world: w, clock: virtual.NewClock(w.Loop), hubs: map[*process]*hubRunner{}}
	ws.ledger.Choose = ws.choose
	for range count {
		ws.all = append(ws.all, ws.newWatcher())
	}
	w.Until(watch.TickInterval, ws.tick)
	w.Until(10*ms, func() bool {
		for _, one := range ws.all {
			if w.checker.Silent(&one.Watch); one.Current {
				one.currentAt = w.Now()
			}
		}
		return ws.stopped
	})
	return ws
}

func (ws *watchers) now() clock.Instant { return clock.Instant(ws.clock.Read(ws.world.Now())) }

// newWatcher starts with some client's session, and often with the key that it has just written.
func (ws *watchers) newWatcher() *watcher {
	w := ws.world
	c, one := virtual.Pick(w.Loop, w.clients...), &watcher{heardAt: w.Now()}
	if one.Key = c.last; c.last == nil || w.Chance(0.3) {
		one.Key = virtual.Pick(w.Loop, w.store.Keys...)
	}
	one.Session.Adopt(&c.session, w.Now())
	one.watch = ws.ledger.Add(ws.now(), one.Key.Name, c.tokens.Text(), func() { one.woken = true })
	return one
}

func (ws *watchers) replace(i int) {
	ws.ledger.Remove(ws.all[i].watch)
	ws.all[i] = ws.newWatcher()
}

func (ws *watchers) choose(of *watch.Watch) (*watch.Set, string) {
	w, keys := ws.world, ws.world.store.Keys
	n := w.pickNode(keys[slices.IndexFunc(keys, func(key *pgmodel.Key) bool { return key.Name == of.Key })])
	if i := slices.IndexFunc(ws.lines, func(l *line) bool { return l.node == n }); i >= 0 {
		return ws.lines[i].set, ""
	}
	ws.sets++
	l := &line{set: ws.ledger.NewSet(n.id), node: n, name: hub.Name{Connection: ws.sets}, heardAt: w.Now()}
	l.set.Keep = func(row []byte, _ string) []byte { return bytes.Clone(row) }
	ws.lines = append(ws.lines, l)
	return l.set, ""
}

func (ws *watchers) tick() (done bool) {
	w := ws.world
	if ws.stopped {
		return true
	}
	if w.Chance(ws.churn) {
		ws.replace(w.IntN(len(ws.all)))
	}
	for _, l := range slices.Clone(ws.lines) {
		// It has more patience than the Go client, so that late replies are taken too.
		if w.Now()-l.heardAt > 4*time.Second || w.Chance(ws.hangUps) {
			ws.hangUp(l, "the connection ended")
		}
	}
	ws.ledger.Tick(ws.now())
	ws.settle()
	return false
}

func (ws *watchers) hangUp(l *line, reason string) {
	if !l.ended {
		l.ended, ws.lines = true, slices.DeleteFunc(ws.lines, func(other *line) bool { return other == l })
		ws.ledger.Drop(l.set, reason)
	}
}

// settle gives the woken watchers their news, and sends the calls that are due.
func (ws *watchers) settle() {
	for i, one := range ws.all {
		for one.woken {
			var news watch.News
			if news, one.woken = one.watch.Next(ws.now()); one.woken {
				ws.tell(one, news)
			}
			if news.Kind == watch.Invalid {
				one.woken = false
				ws.replace(i)
			}
		}
	}
	for _, l := range ws.lines {
		for entries, due := l.set.Call(ws.now()); due; entries, due = l.set.Call(ws.now()) {
			ws.send(l, l.calls, wire.AppendWatch(nil, entries)[wire.HeaderBytes:])
			l.calls++
		}
	}
}

func (ws *watchers) tell(one *watcher, news watch.News) {
	w := ws.world
	w.logf("a watcher of %s has news %d: %.20s %q %s", one.Key.Name, news.Kind, news.Row, news.Token, news.Reason)
	one.Current = news.Kind == watch.Value
	switch news.Kind {
	case watch.Value:
		ws.values++
		if one.Row = news.Row; one.Key.Query == nil && news.Row != nil {
			one.Version = w.store.VersionOf(news.Row)
		}
		w.checker.Told(&one.Watch)
		one.heardAt = w.Now()
	case watch.NotCurrent:
		ws.lapses++
	case watch.Lost:
		ws.losses++
		// The node's read began at some time since the watcher's last value.
		q := &request{Read: check.Read{Key: one.Key, Began: one.heardAt, Session: &one.Session}, token: []byte(news.Before)}
		w.judge(q, cache.Answer{Status: cache.Lost, Token: []byte(news.Token)})
	case watch.Invalid:
		if !strings.Contains(news.Reason, "max_rows") {
			w.checker.Failf(check.Answers, "a watch of %s was called invalid: %s", one.Key.Name, news.Reason)
		}
	}
}

func (ws *watchers) send(l *line, sequence uint64, body []byte) {
	w, p := ws.world, l.node.process
	if p == nil {
		w.After(w.hop(), func() { ws.hangUp(l, "the node is down") })
		return
	}
	l.lastCall = max(l.lastCall, w.Now()+w.hop())
	p.after(l.lastCall-w.Now(), func() {
		arrived := p.now()
		entries, _ := wire.ParseWatch(body)
		ws.hubOf(p).Call(&hub.Call{Set: l.name, Sequence: sequence, Entries: entries, Encode: wire.AppendEvent, Reply: func(reply hub.Reply) {
			if isOnlyCall := sequence+1 == l.calls; isOnlyCall && w.Chance(ws.loss) {
				w.After(w.hop(), func() { ws.send(l, sequence, body) })
				return
			}
			l.lastReply = max(l.lastReply, w.Now()+w.hop()+w.Between(0, ws.delay))
			w.At(l.lastReply, func() { ws.receive(l, sequence, reply, arrived) })
		}})
	})
}

func (ws *watchers) receive(l *line, sequence uint64, reply hub.Reply, arrived clock.Instant) {
	if l.ended || ws.stopped {
		return
	}
	if reply.Refusal != "" || sequence != l.replies {
		ws.hangUp(l, reply.Refusal)
		return
	}
	lease, events, err := wire.ParseChanges(wire.AppendChanges(nil, reply.Lease.Sub(arrived), reply.Events)[wire.HeaderBytes:], nil)
	if err != nil {
		ws.world.checker.Failf(check.Answers, "%v", err)
	}
	l.heardAt, l.replies = ws.world.Now(), l.replies+1
	ws.ledger.Take(ws.now(), l.set, lease, events)
	ws.settle()
}

func (ws *watchers) hubOf(p *process) *hubRunner {
	r := ws.hubs[p]
	if r == nil {
		r = &hubRunner{process: p}
		r.Hub = hub.New(hub.Options{Cache: p.cache, Reader: r, Wake: func() { r.stepAfter(ws.world.Around(ms / 10)) }})
		ws.hubs[p] = r
	}
	return r
}

// Try implements cache.Reader.
func (r *hubRunner) Try(read *cache.Read, answer *cache.Answer) bool {
	return r.process.cache.Try(read, answer)
}

// Await implements cache.Reader. A real hub has a thread of its own, and goes on reading while an answer waits for its next step.
func (r *hubRunner) Await(now clock.Instant, read *cache.Read, deadline clock.Instant, caller cache.Caller) {
	r.process.cache.Await(now, read, deadline, lateCaller{caller, r.process})
}

type lateCaller struct {
	cache.Caller
	process *process
}

func (c lateCaller) Answer(answer cache.Answer) {
	c.process.after(c.process.world.Around(2*ms), func() { c.Caller.Answer(answer) })
}

func (r *hubRunner) stepAfter(d time.Duration) {
	p, at := r.process, r.process.world.Now()+d
	if r.dueAt != 0 && r.dueAt <= at {
		return
	}
	r.dueAt = at
	p.after(d, func() {
		if r.dueAt != at {
			return
		}
		r.dueAt = 0
		if next := r.Step(p.now()); next != clock.Never {
			r.stepAfter(p.clock.Takes(max(next.Sub(p.now()), 0)))
		}
	})
}

// awaitCurrent demands that every watcher be current again, and then that the nodes free all that the watchers held.
func (ws *watchers) awaitCurrent() {
	w, since := ws.world, ws.world.Now()
	ws.churn, ws.hangUps, ws.loss, ws.delay = 0, 0, 0, 0
	w.await(recoveryTime, func() string {
		for _, one := range ws.all {
			if one.currentAt <= since {
				return "a watcher of " + one.Key.Name + " is not current"
			}
		}
		return ""
	})
	ws.all, ws.stopped = nil, true
	w.await(recoveryTime, func() string {
		for _, n := range w.nodes {
			if r := ws.hubs[n.process]; r != nil {
				if watches, bytes := r.Size(); watches != 0 || bytes != 0 {
					return string(n.id) + " still has memory for watches"
				}
			}
		}
		return ""
	})
}
