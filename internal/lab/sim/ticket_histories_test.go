package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Chance finds these histories too seldom. In each, one session does only what it is told, and every node has every row.
func ticketHistory(name string, shards []pgmodel.Kind, play func(w *World, c *client, a, b, idle *pgmodel.Key)) Scenario {
	setup := func(l *virtual.Loop) Setup {
		s := busy(shards...)(l)
		s.Copies, s.WholeShards = placement.All, true
		return s
	}
	return Scenario{name, setup, func(w *World) {
		w.quiet = true
		w.pass(300 * ms)
		w.warmAll()
		w.pass(2500 * ms)
		c := &client{world: w, id: len(w.clients)}
		w.clients = append(w.clients, c)
		keys := slices.DeleteFunc(slices.Clone(w.store.Keys), func(k *pgmodel.Key) bool { return w.store.Owner(k) != w.store.Shards[0] })
		play(w, c, keys[0], keys[1], keys[2])
	}}
}

func (w *World) warmAll() {
	for _, n := range w.nodes {
		w.readAll(cache.Bounded, func(*pgmodel.Key) *node { return n })
	}
}

// takeTicket begins a transaction that will write a key.
func (c *client) takeTicket(shard *pgmodel.Shard, key *pgmodel.Key) *ticketedWrite {
	t := &ticketedWrite{client: c, step: c.aside(), shard: shard, open: shard.Primary.BeginTicketed(), keys: []*pgmodel.Key{key}, order: c.tokens.BeginWrite()}
	t.open.Ticket(t.take)
	return t
}

func (t *ticketedWrite) prepare() {
	t.prepared = true
	t.open.Prepare()
	t.world.pass(50 * ms)
}

func (t *ticketedWrite) commit() {
	if t.prepared {
		t.open.CommitPrepared(t.keys, t.acknowledge)
	} else {
		t.open.Commit(t.keys, t.acknowledge)
	}
	t.world.pass(20 * ms)
}

func (c *client) readNow(key *pgmodel.Key) {
	c.read(c.aside(), cache.Session, key)
	c.world.pass(120 * ms)
}

// isolateANode leaves one that is no keeper with the rows and the proofs that it has.
func (w *World) isolateANode() {
	spare := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != w.keeper(0) && n != w.keeper(1) })]
	w.cutFromNodes(spare, true, true, 2*second)
	spare.ownersLateUntil = w.Now() + 2*second
	for _, shard := range w.store.Shards {
		w.cutFromMembers([]*node{spare}, shard.Members, 2*second)
	}
}

// loseTheLast fails over to a replica that has none of what some steps write.
func (w *World) loseTheLast(shard *pgmodel.Shard, steps func()) {
	w.separateMember(shard.Primary, second)
	w.pass(10 * ms)
	steps()
	w.crashMember(shard.Primary, second)
	w.failOver(shard, true, ms, 100*ms)
	w.pass(500 * ms)
}

var (
	onlyAsync = []pgmodel.Kind{pgmodel.Async}

	replacedByALostTicket = ticketHistory("a lost ticket has replaced one that survives", onlyAsync, func(w *World, c *client, a, b, _ *pgmodel.Key) {
		shard := w.store.Shards[0]
		w.isolateANode()
		c.takeTicket(shard, a).commit()
		w.loseTheLast(shard, func() { c.takeTicket(shard, b).commit() })
		for range 3 {
			c.readNow(a)
		}
	})

	takeAfterTheTicket = ticketHistory("a take comes between a ticket and its write", slices.Repeat(onlyAsync, 2), func(w *World, c *client, a, _, _ *pgmodel.Key) {
		to := w.store.Shards[1]
		t := c.takeTicket(to, a)
		w.isolateANode()
		w.moveRange(a, to, false)
		w.pass(600 * ms)
		t.commit()
		c.readNow(a)
	})

	committedAgain = ticketHistory("a prepared transaction is committed again", onlyAsync, func(w *World, c *client, a, b, idle *pgmodel.Key) {
		shard := w.store.Shards[0]
		plain, prepared := c.takeTicket(shard, a), c.takeTicket(shard, b)
		prepared.prepare()
		w.loseTheLast(shard, func() {
			for range 50 {
				shard.Primary.WriteElsewhere()
			}
			plain.commit()
			prepared.commit()
			c.readNow(idle)
			c.readNow(idle)
		})
		w.awaitWrites(recoveryTime)
		prepared.commit()
		c.readNow(a)
	})

	committedAgainDuringARead = ticketHistory("it is committed again during a read", onlyAsync, func(w *World, c *client, a, _, _ *pgmodel.Key) {
		shard := w.store.Shards[0]
		t := c.takeTicket(shard, a)
		t.prepare()
		w.loseTheLast(shard, t.commit)
		w.awaitCalm()
		w.await(recoveryTime, w.unhealthy)
		w.warmAll()
		w.network.watch = func(_, _ placement.NodeID, message protocol.Message) {
			if message.Poll != nil {
				message.Poll.Page = nil
			}
		}
		c.readNow(a)
		w.pass(200 * ms)
		w.delay("the decoding", &shard.StreamDelay, 500*ms, second)
		t.commit()
		w.network.watch = nil
	})

	committedAgainAfterAClose = ticketHistory("it is committed again after its bucket is closed", slices.Repeat(onlyAsync, 2), func(w *World, c *client, a, _, _ *pgmodel.Key) {
		shard := w.store.Shards[0]
		t := c.takeTicket(shard, a)
		t.prepare()
		w.loseTheLast(shard, t.commit)
		w.awaitWrites(recoveryTime)
		w.moveRange(a, w.store.Shards[1], false)
		w.pass(second)
		t.commit()
		w.pass(second)
		c.readNow(a)
	})

	ticketOfDDL = ticketHistory("a ticket's transaction runs DDL", []pgmodel.Kind{pgmodel.Solo}, func(w *World, c *client, _, b, _ *pgmodel.Key) {
		shard := w.store.Shards[0]
		w.delay("the showing of commits", &shard.ShowDelay, 5*ms, 5*second)
		for range 8 {
			t := c.takeTicket(shard, b)
			t.open.CommitWithDDL(func(r *pgmodel.Record) {
				t.acknowledge(r)
				w.After(5*w.network.latency, func() { c.read(c.aside(), cache.Session, b) })
			})
			w.pass(300 * ms)
			for _, n := range w.nodes {
				w.readOnce(n, b, cache.Bounded, func(*request, cache.Answer) {})
			}
			w.pass(300 * ms)
		}
	})

	commitDuringAProbe = ticketHistory("a commit comes during a probe", onlyAsync, func(w *World, c *client, a, _, idle *pgmodel.Key) {
		shard := w.store.Shards[0]
		w.delay("the decoding", &shard.StreamDelay, 200*ms, 5*second)
		for range 8 {
			t := c.takeTicket(shard, a)
			w.pass(500 * ms)
			w.readOnce(w.keeper(0), idle, cache.Strict, func(*request, cache.Answer) {})
			w.pass(w.Between(0, 4*w.network.latency))
			t.commit()
			w.pass(w.Between(0, 100*ms))
			c.readNow(a)
		}
	})
)

func TestHistoriesOfTickets(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{replacedByALostTicket, takeAfterTheTicket, committedAgain, committedAgainDuringARead, committedAgainAfterAClose, ticketOfDDL, commitDuringAProbe} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromisesWithin(t, check.Alarms{check.Failover: slack}, s, 20)
		})
	}
}
