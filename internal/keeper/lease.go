package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/proof"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

const (
	// flushPatience is how long a fill from a primary waits for some commit to flush its upper bound.
	flushPatience = 20 * time.Millisecond
	// minLeaseTime is the least that a holder gets before the key is leased again.
	minLeaseTime = 60 * time.Millisecond
	// maxVouchAge leaves a fill enough of the staleness bound to be worth its permit.
	maxVouchAge = protocol.Usable - 400*time.Millisecond
	// Replicas share the fills while they are within this much of each other.
	evenLag = 250 * time.Millisecond
	// A member whose probe has been out for this long gets fills only if no other can.
	slowProbe = 50 * time.Millisecond
	// confirmTime is how long a fill waits for the probes that release it.
	confirmTime = time.Second
)

// grant is one lease, from its issue to its result.
type grant struct {
	demand *demand
	permit *permit
	member int
	lease  origin.Lease
	terms  protocol.Terms
	// vouchedAt is on the keeper's clock.
	vouchedAt clock.Instant
	holder    placement.NodeID // empty if the keeper fills

	issuedAt, overdueAt, filledAt clock.Instant
	fill                          origin.Fill
}

func (k *Keeper) stepLeases(now clock.Instant) {
	ls := &k.leases
	if ls.recheck {
		ls.recheck = false
		ls.unconfirmed = slices.DeleteFunc(ls.unconfirmed, func(g *grant) bool { return k.confirm(now, g) })
		for _, d := range ls.parked {
			if d.state == parked {
				ls.enqueue(d)
			}
		}
		ls.parked = nil
	}
	k.grantQueued(now)
	ls.running = slices.DeleteFunc(ls.running, func(g *grant) bool {
		if g.demand.current != g || g.demand.state != leased {
			return true
		}
		if now < g.overdueAt {
			k.wakeAt(g.overdueAt)
			return false
		}
		// A late result is still taken: it is the bounds that make a fill safe, not the lease.
		ls.enqueue(g.demand)
		k.wakeAt(now)
		return true
	})
}

func (k *Keeper) grantQueued(now clock.Instant) {
	ls := &k.leases
	// With no fresh proof no fill could be served, so none is worth a permit.
	for len(ls.queue) > 0 && now.Sub(k.ledger.Newest().At) < maxVouchAge {
		payer := k.payer(now)
		if payer == nil {
			return
		}
		d := ls.queue.best(now)
		table, ok := k.facts.Table(d.key)
		if !ok || table.Problem != "" || !d.awaited(now) {
			ls.drop(d)
			continue
		}
		member, vouch, unaided := k.fillSource(now, d)
		if member < 0 {
			ls.settle(d, parked)
			ls.parked = append(ls.parked, d)
			k.probes.round = max(k.probes.round, d.since)
			continue
		}
		k.grant(now, d, payer.take(now), table, member, vouch, unaided)
	}
}

// fillSource picks a member that is known to show what the demand needs, and the proof that it
// has reached. Replicas come first, which spares a new primary. Failing all, it picks the primary
// for an unaided fill, which may or may not reach the proof.
func (k *Keeper) fillSource(now clock.Instant, d *demand) (member int, vouch proof.Proof, unaided bool) {
	member = -1
	var bestScore clock.Instant
	members := len(k.config.Spec.Members)
	for turn := range members {
		i := (k.leases.lastMember + 1 + turn) % members
		if !k.answering(now, i) || !k.ledger.OnHistory(i) {
			continue
		}
		m, shown := k.ledger.Member(i), k.shown(i)
		if m.Primary && members == 1 {
			// With no replica, nothing was ever seen anywhere that the primary does not show now.
			// That is not so if replicas are merely marked out.
			return i, proof.Proof{At: now}, false
		}
		reached := k.ledger.Within(shown)
		if now.Sub(reached.At) >= maxVouchAge || shown < d.need && reached.At < d.since {
			continue
		}
		score := reached.At
		if p := &k.probes.members[i]; m.Primary || p.inFlight && now.Sub(p.sent) > slowProbe ||
			d.current != nil && d.current.lease.Member == k.config.Spec.Members[i].FillURL {
			score = score.Add(-time.Second)
		}
		if member < 0 || score.Sub(bestScore) > evenLag {
			member, vouch, bestScore = i, reached, score
		}
	}
	if member < 0 {
		return k.lastResort(now, d), k.ledger.Newest(), true
	}
	return member, vouch, false
}

// shown is a position up to which every commit is visible on the member.
func (k *Keeper) shown(member int) wal.LSN {
	m := k.ledger.Member(member)
	if !m.Primary {
		return m.Replayed
	}
	if _, vetted := k.vettingSample(); vetted && k.stream.member == member {
		return k.log.checked
	}
	return 0
}

func (k *Keeper) grant(now clock.Instant, d *demand, permit *permit, table *origin.Table, member int, vouch proof.Proof, unaided bool) {
	ls, m := &k.leases, k.ledger.Member(member)
	ls.lastID++
	ls.granted++
	ls.lastMember = member
	g := &grant{
		demand: d, permit: permit, member: member, vouchedAt: vouch.At, issuedAt: now,
		overdueAt: now.Add(min(max(minLeaseTime, 4*ls.typical)<<min(d.attempts, 4), time.Second)),
		lease: origin.Lease{
			ID: ls.lastID, Shard: k.config.Shard, Key: d.key, Bucket: d.bucket, Plan: table.Plan,
			Member: k.config.Spec.Members[member].FillURL, Booted: m.Booted, Primary: m.Primary,
			Unaided: unaided, Lifetime: permitLife,
			// The member read its clock before we received the sample, so this errs early.
			Void: m.Clock + origin.ServerTime((now.Sub(m.Received) + permitLife).Microseconds()),
		},
		terms: protocol.Terms{
			System: m.History.System, Timeline: m.History.Timeline, Fingerprint: k.facts.Catalog.Fingerprint,
			Booted: k.ledger.Run().Booted, Through: vouch.Through, Trusted: !m.Primary && k.ledger.Quorum(),
		},
	}
	if m.Primary {
		g.terms.Shown = k.shown(member)
	}
	ls.settle(d, leased)
	d.current, ls.grants[g.lease.ID], ls.running = g, g, append(ls.running, g)
	d.attempts++

	// A client gets one try. After that the keeper does the fill itself, as it does an unaided
	// one, so that clients do not all connect to the primary.
	for _, a := range d.askers {
		if n := k.nodes.byID[a.id]; n != nil && a.holder && a.deadline > now && d.attempts == 1 && !unaided {
			g.holder = n.id
			k.send(n, protocol.Message{Grant: &protocol.Grant{Lease: g.lease, Terms: g.terms,
				Vouched: n.clock.before(g.vouchedAt), Shared: len(d.askers) > 1}})
			return
		}
	}
	k.effects.Fill(g.lease)
}

// Filled takes the result of a lease.
func (k *Keeper) Filled(now clock.Instant, id origin.LeaseID, fill origin.Fill) {
	ls := &k.leases
	g := ls.grants[id]
	if g == nil {
		return
	}
	delete(ls.grants, id)
	g.fill, g.filledAt = fill, now
	if fill.Outcome != origin.Failed {
		g.permit.end(now) // a failed query may still be on its way
	}
	switch {
	case fill.Outcome == origin.Failed:
		// Another try follows at once, then ever more slowly, since each costs a permit.
		g.overdueAt = min(g.overdueAt, now.Add(time.Duration(g.demand.attempts-1)*20*time.Millisecond))
		k.fillProblem = fill.Error
		return
	case g.lease.Unaided && !k.helps(now, g):
		g.overdueAt = now
	case g.terms.Trusted:
		k.publish(now, g)
	default:
		if g.lease.Unaided {
			g.overdueAt = now.Add(confirmTime / 4) // a second fill would wait for the same probes
		}
		ls.unconfirmed = append(ls.unconfirmed, g)
		k.probes.urgeRound(now)
	}
	k.fillProblem = ""
	ls.typical += (now.Sub(g.issuedAt) - ls.typical) / 16
}

// confirm publishes a fill once later probes show that its member had not left the history,
// and that a primary's row is as durable as the shard declares. It reports whether the wait is over.
func (k *Keeper) confirm(now clock.Instant, g *grant) bool {
	if history := k.ledger.History(); history.System != g.terms.System || history.Timeline != g.terms.Timeline ||
		now.Sub(g.filledAt) > confirmTime {
		return true
	}
	durable := !g.lease.Primary || len(k.config.Spec.Members) == 1 || k.ledger.Received() >= g.fill.Upper || flaw.On(flaw.Durability)
	if m := k.ledger.Member(g.member); !durable && m.Sent >= g.filledAt && m.Held < g.fill.Upper && now.Sub(g.filledAt) > flushPatience {
		// The bound lies in log that no commit has had a reason to flush.
		k.nudgePrimary(now, nudgeInterval)
	}
	if !durable || k.ledger.Newest().At < g.filledAt || g.lease.Unaided && !k.catalogHeld(g) {
		return false
	}
	k.publish(now, g)
	return true
}

// publish gives a fill to every node that holds its key.
func (k *Keeper) publish(now clock.Instant, g *grant) {
	d := g.demand
	slot := keyspace.SlotOf([]byte(d.key))
	for _, n := range k.nodes.list {
		holds := n.slots != nil && n.slots.Has(slot) || d.askedBy(n)
		if hasIt := g.terms.Trusted && n.id == g.holder; holds && !hasIt {
			k.sendResult(n, g)
		}
	}
	if d.state != gone {
		k.leases.settle(d, served)
		d.current, g.filledAt = g, now
	}
}

func (k *Keeper) sendResult(n *node, g *grant) {
	k.send(n, protocol.Message{Result: g.terms.Result(g.lease, g.fill, n.clock.before(g.vouchedAt)), Unawaited: !g.demand.askedBy(n)})
}
