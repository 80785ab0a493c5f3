package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Each fault starts at once and returns, and ends by itself.

// begin notes a fault, and returns the function that notes its end.
func (w *World) begin(format string, args ...any) (end func()) {
	what := fmt.Sprintf(format, args...)
	w.logf("FAULT %s", what)
	w.counts.Faults++
	w.lasting++
	return func() {
		w.logf("ENDED %s", what)
		w.lasting--
	}
}

// last notes a fault that is undone after d.
func (w *World) last(d time.Duration, undo func(), format string, args ...any) {
	end := w.begin(format, args...)
	w.After(d, func() {
		undo()
		end()
	})
}

func (w *World) killNode(n *node, d time.Duration) {
	w.kill(n)
	w.checker.NodesAway = true
	w.expire(n, d)
	w.last(d, func() { w.start(n) }, "%s is killed", n.id)
}

// expire lets a node's registration run out, unless the node is back before that.
func (w *World) expire(n *node, away time.Duration) {
	if lifetime := w.Between(100*ms, 3*time.Second); lifetime < away {
		w.After(lifetime, func() { w.deregister(n) })
	}
}

func (w *World) restartNode(n *node, d time.Duration) {
	w.register(n, placement.Leaving)
	w.last(d, func() {
		w.killNode(n, w.Between(0, time.Second))
		w.deregister(n)
	}, "%s hands over", n.id)
}

func (w *World) pauseNode(n *node, d time.Duration) {
	n.awake.Shut()
	w.checker.NodesAway = true
	w.expire(n, d)
	w.last(d, n.awake.Open, "%s is paused", n.id)
}

func (w *World) cutFromEtcd(n *node, d time.Duration) {
	n.etcd.Shut()
	w.expire(n, d)
	w.last(d, n.etcd.Open, "%s is cut off from etcd", n.id)
}

func (w *World) cut(paths []path, d time.Duration, format string, args ...any) {
	for _, p := range paths {
		w.network.cuts[p]++
	}
	w.last(d, func() {
		for _, p := range paths {
			if w.network.cuts[p]--; w.network.cuts[p] == 0 {
				delete(w.network.cuts, p)
			}
		}
	}, format, args...)
}

func (w *World) cutFromNodes(n *node, in, out bool, d time.Duration) {
	var paths []path
	for _, other := range w.nodes {
		if in && other != n {
			paths = append(paths, path{from: other, to: n})
		}
		if out && other != n {
			paths = append(paths, path{from: n, to: other})
		}
	}
	w.checker.NodesAway = true
	w.cut(paths, d, "%s is cut off from the nodes (in: %t, out: %t)", n.id, in, out)
}

func (w *World) cutFromMembers(nodes []*node, members []*pgmodel.Member, d time.Duration) {
	var paths []path
	for _, n := range nodes {
		for _, m := range members {
			paths = append(paths, path{from: n, member: m})
		}
	}
	w.checker.NodesAway = true
	w.cut(paths, d, "%d nodes from %s on are cut off from %d members from %s on", len(nodes), nodes[0].id, len(members), members[0].Name)
}

// endSessions has a member end the sessions that hold its locks, while a node cannot notice.
func (w *World) endSessions(n *node, m *pgmodel.Member, d time.Duration) {
	m.Locks.ReleaseAll()
	w.cutFromMembers([]*node{n}, []*pgmodel.Member{m}, d)
}

func (w *World) slowQueries(n *node, m *pgmodel.Member, delay, d time.Duration) {
	p := path{from: n, member: m}
	w.network.slow[p] = delay
	w.last(d, func() { delete(w.network.slow, p) }, "%s takes up to %v each way to %s", n.id, delay, m.Name)
}

func (w *World) badWeather(chance float64, d time.Duration) {
	w.network.weather = chance
	w.last(d, func() { w.network.weather = 0 }, "%.0f%% of messages are lost, repeated or held up", 100*chance)
}

// stampede bypasses a shard while plain reads ask for three times its origin limit.
func (w *World) stampede(shard *pgmodel.Shard, d time.Duration) {
	w.membership.bypass = []keyspace.Shard{shard.Number}
	w.announce()
	keys := slices.DeleteFunc(slices.Clone(w.store.Keys), func(key *pgmodel.Key) bool { return w.store.Owner(key) != shard })
	until := w.Now() + d
	w.Until(time.Second/time.Duration(3*w.setup.OriginLimit), func() bool {
		if len(keys) > 0 {
			key := virtual.Pick(w.Loop, keys...)
			w.readOnce(w.pickNode(key), key, cache.Bounded, func(*request, cache.Answer) {})
		}
		return w.Now() >= until
	})
	w.last(d, func() {
		w.membership.bypass = nil
		w.announce()
	}, "shard %d is bypassed in a stampede", shard.Number)
}

// readOnce makes a read outside any session.
func (w *World) readOnce(n *node, key *pgmodel.Key, mode cache.Mode, then func(*request, cache.Answer)) {
	q := &request{Read: check.Read{Key: key}, mode: mode, unlucky: w.Chance(0.5)}
	q.answered = func(answer cache.Answer) {
		w.judge(q, answer)
		then(q, answer)
	}
	w.ask(n, q)
}

func (w *World) crashMember(m *pgmodel.Member, d time.Duration) {
	if w.setup.CleanStops > 0 && w.Chance(w.setup.CleanStops) {
		w.stopMember(m, d)
		return
	}
	m.Crash()
	w.last(d, m.Start, "%s crashes", m.Name)
}

func (w *World) stopMember(m *pgmodel.Member, d time.Duration) {
	m.Stop()
	w.last(d, m.Start, "%s stops", m.Name)
}

func (w *World) pauseMember(m *pgmodel.Member, d time.Duration) {
	m.Pause()
	w.last(d, m.Resume, "%s is paused", m.Name)
}

func (w *World) separateMember(m *pgmodel.Member, d time.Duration) {
	m.Separate()
	w.last(d, m.Reunite, "%s is cut off from the other members", m.Name)
}

func (w *World) stallMember(m *pgmodel.Member, d time.Duration) {
	m.Stall()
	w.last(d, m.Unstall, "%s's connections to the other members stall", m.Name)
}

func (w *World) delay(what string, setting *time.Duration, delay, d time.Duration) {
	// What is already delayed stays so when the fault ends, and must not outlast the recovery.
	delay = min(delay, 4*time.Second)
	*setting = delay
	w.last(d, func() { *setting = 0 }, "%s is %v late", what, delay)
}

// delayReplicas has every replica of a shard replay late.
func (w *World) delayReplicas(shard *pgmodel.Shard, delay, d time.Duration) {
	for _, m := range shard.Members {
		w.delay(m.Name+"'s replay", &m.ApplyDelay, delay, d)
	}
}

// failOver promotes a replica after a while, if one will do within a second. The old primary is
// left as it is for d, and then rejoins.
func (w *World) failOver(shard *pgmodel.Shard, careful bool, after, d time.Duration) {
	end := w.begin("shard %d is to fail over (careful: %t)", shard.Number, careful)
	giveUp := w.Now() + after + time.Second
	w.After(after, func() {
		w.Until(20*ms, func() bool {
			if m := virtual.Pick(w.Loop, shard.Members...); shard.Promote(m, careful) {
				w.promoted(m, d)
			} else if w.Now() < giveUp {
				return false
			}
			end()
			return true
		})
	})
}

func (w *World) promoted(primary *pgmodel.Member, d time.Duration) {
	shard := primary.Shard()
	for _, m := range shard.Members {
		w.After(w.Between(0, virtual.Pick(w.Loop, 50*ms, d)), func() { shard.Repoint(m) })
	}
	// The tier is told soon, late or, most often, never.
	if w.Chance(0.2) {
		w.After(w.Between(0, virtual.Pick(w.Loop, 10*ms, d)), func() { w.order(primary) })
	}
	w.last(d, func() {
		for _, m := range shard.Members {
			shard.Rejoin(m)
		}
	}, "%s is promoted", primary.Name)
}

func (w *World) breakStreams(members ...*pgmodel.Member) {
	w.begin("the streams of %d members from %s on break", len(members), members[0].Name)()
	for _, m := range members {
		for _, stream := range m.Streams() {
			stream.Break()
		}
	}
}

// rewriteTable has a client alter or truncate a shard's table, and carry the token for that.
func (w *World) rewriteTable(shard *pgmodel.Shard, truncate bool) {
	c, rewrite := virtual.Pick(w.Loop, w.clients...), shard.Primary.Alter
	if truncate {
		rewrite = shard.Primary.Truncate
	}
	if rewrite(func(receipt pgmodel.Receipt) { c.committed(receipt, false) }) {
		w.begin("shard %d's table is rewritten (truncated: %t)", shard.Number, truncate)()
	}
}

// straddle alters a shard's table while a client's write to it is open.
func (w *World) straddle(shard *pgmodel.Shard, d time.Duration) {
	open := shard.Primary.Begin()
	if open == nil {
		return
	}
	end, commitAt := w.begin("a write to shard %d stays open", shard.Number), w.Now()+d
	w.After(w.Between(0, d), func() { w.rewriteTable(shard, false) })
	w.Until(10*ms, func() bool {
		if w.Now() < commitAt || !open.Commit(w.store.Keys, func(pgmodel.Receipt) {}) {
			return false
		}
		end()
		return true
	})
}

func (w *World) writeHugely(shard *pgmodel.Shard, d time.Duration) {
	shard.Huge = true
	w.last(d, func() { shard.Huge = false }, "shard %d takes huge transactions", shard.Number)
}

func (w *World) undoDDL(shard *pgmodel.Shard) {
	w.begin("shard %d is written under DDL that is undone", shard.Number)()
	shard.Primary.WriteUnderUndoneDDL(w.store.Keys, func(pgmodel.Receipt) {})
}

// writeInBulk commits tens of megabytes at a time, enough to overrun a keeper's log.
func (w *World) writeInBulk(shard *pgmodel.Shard) {
	w.begin("shard %d takes bulk writes", shard.Number)()
	for _, key := range w.store.Keys[:1+w.IntN(4)] {
		if w.store.Owner(key) == shard {
			shard.Primary.WriteInBulk([]*pgmodel.Key{key}, 100+w.IntN(1000), func(pgmodel.Receipt) {})
		}
	}
}

// forgeTokens reads with tokens that no store has issued. Others must not suffer for it.
func (w *World) forgeTokens(d time.Duration) {
	end, until := w.begin("tokens are forged"), w.Now()+d
	w.Until(20*ms, func() bool {
		key := virtual.Pick(w.Loop, w.store.Keys...)
		q := &request{Read: check.Read{Key: key}, mode: cache.Session, token: token.Append(nil, []token.Part{{
			Shard: keyspace.Shard(w.IntN(3)), Epoch: virtual.Pick[keyspace.Epoch](w.Loop, 0, 1, math.MaxUint64),
			Position: wal.Position{Timeline: wal.Timeline(w.IntN(4)), LSN: virtual.Pick(w.Loop, 0, 1<<40, wal.Never-1, wal.Never)},
		}})}
		q.answered = func(answer cache.Answer) {
			if answer.Status != cache.Lost {
				w.judge(q, answer)
			}
		}
		w.ask(w.pickNode(key), q)
		if w.Now() >= until {
			end()
		}
		return w.Now() >= until
	})
}

// moveRange moves a bucket, and may then move it back.
func (w *World) moveRange(key *pgmodel.Key, to *pgmodel.Shard, andBack bool) {
	from := w.store.Owner(key)
	var end func()
	if w.store.Move(key.Bucket, to, func() {
		if andBack {
			w.last(w.Between(0, time.Second), func() { w.moveRange(key, from, false) }, "bucket %d is to move back", key.Bucket)
		}
		end()
	}) {
		end = w.begin("bucket %d moves from shard %d to %d", key.Bucket, from.Number, to.Number)
	}
}
