package guard

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keeper/feed"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// minLeaseTime is the least that a fill gets before the key is leased again. It doubles with every third lease.
	minLeaseTime = 60 * time.Millisecond
	// MaxProofAge leaves a fill enough of the staleness bound to be worth its permit.
	MaxProofAge = protocol.Usable - 400*time.Millisecond
	// Replicas share the fills while they are within this much of each other.
	evenLag = 250 * time.Millisecond
	// A member whose probe has been out for this long gets fills only if no other can.
	slowProbe = 50 * time.Millisecond
	// ConfirmTime is how long a fill waits for the probes that release it.
	ConfirmTime = time.Second
	// proofPatience is how much of that it waits for a proof, before its own member's answer or failure decides.
	proofPatience = 150 * time.Millisecond
	// mostUnconfirmedBytes is how much of such rows a guard holds before it leases no more.
	mostUnconfirmedBytes = 16 << 20
)

// grant is one attempt to fill a demand: a permit, and a lease that names the member and the deadline.
type grant struct {
	demand *demand
	// askers are the demand's as they were at the grant.
	askers []asker
	permit *permit
	member int
	// run is the member's Started at the grant.
	run   origin.ServerTime
	lease origin.Lease
	terms protocol.Terms
	basis basis
	// The fill will reflect every write acknowledged before ownHorizonAt, on the keeper's clock.
	ownHorizonAt clock.Instant

	issuedAt, overdueAt, filledAt clock.Instant
	fill                          origin.Fill
	// end is the lowest that secureBound has found.
	end wal.LSN
	// lastCommit and unchanged are as in protocol.Result.
	lastCommit, unchanged wal.LSN
	certain               bool
	// since is as in protocol.Entry.
	since wal.LSN
}

func (gd *Guard) stepLeases(now clock.Instant) {
	ls := &gd.leases
	gd.payDebts(now)
	gd.payForPage(now)
	if gd.locked.due(now, gd.alarm.By) || ls.recheck {
		ls.recheck = false
		ls.unconfirmed = slices.DeleteFunc(ls.unconfirmed, func(g *grant) bool { return gd.confirm(now, g) })
		ls.unconfirmedBytes = 0
		for _, g := range ls.unconfirmed {
			ls.unconfirmedBytes += len(g.fill.Row)
		}
		for _, d := range ls.parked {
			if d.state == parked {
				ls.enqueue(d)
			}
		}
		ls.parked = nil
	}
	gd.grantQueued(now)
	ls.window.out = 0
	ls.running = slices.DeleteFunc(ls.running, func(g *grant) bool {
		if g.demand.current != g || g.demand.state != leased {
			return true
		}
		if g.filledAt != 0 && g.fill.Outcome != origin.Failed {
			return true // it awaits confirm, and a second fill would wait for the same probes
		}
		if now < g.overdueAt {
			if gd.alarm.By(g.overdueAt); g.filledAt == 0 {
				ls.window.out++
			}
			return false
		}
		gd.noteOverdue(now, g)
		// Try again. If the first result still comes it is used, since its bounds say how fresh it is.
		ls.enqueue(g.demand)
		gd.alarm.By(now)
		return true
	})
}

// payForPage lets the primary's next probe read a page of statuses. That goes before the fills, since many sessions wait for one page.
func (gd *Guard) payForPage(now clock.Instant) {
	if !gd.nodes.PageDue() {
		return
	}
	primary := gd.ledger.Leadership.Primary()
	if payer := gd.payer(now, 1); payer != nil {
		stretch := gd.stretch(now, primary, payer)
		payer.take(now, 1, stretch)
		gd.leases.granted++
		gd.nodes.PagePaid(now, PermitLife+stretch, gd.void(now, primary, PermitLife+stretch))
		gd.prober.Urge(now, primary)
	}
}

// void is when a permit ends by a member's clock. The member read that before its sample was received, so this errs early.
func (gd *Guard) void(now clock.Instant, member int, life time.Duration) origin.ServerTime {
	m := gd.ledger.Member(member)
	return m.Clock + origin.ServerTime((now.Sub(m.Received) + life).Microseconds())
}

// stretch is how much longer a permit lasts for a distant member. It must expire before another keeper can take the share over.
func (gd *Guard) stretch(now clock.Instant, member int, payer *share) time.Duration {
	return min(stretchFor(gd.prober.RoundTrip(member)), payer.heldUntil.Sub(now))
}

func (gd *Guard) grantQueued(now clock.Instant) {
	ls := &gd.leases
	if ls.unconfirmedBytes >= mostUnconfirmedBytes {
		return
	}
	// With no fresh proof no fill could be served, so none is worth a permit.
	for ls.queue.Len() > 0 && now.Sub(gd.ledger.Newest().At) < MaxProofAge {
		if ls.window.out >= ls.window.size {
			gd.rights.busyUntil = now.Add(busyFor) // the other guard may have room
			return
		}
		d := ls.nextDemand(now)
		table := gd.stream.Facts().Table(d.key)
		cost := 1
		if table != nil && d.awaited(now) {
			cost = table.Permits()
		}
		if d.background && !gd.canSpare(now, cost) {
			return
		}
		payer := gd.payer(now, cost)
		if payer == nil {
			// A spot check, which has no weight, must not hold up reads.
			if cost > 1 && d.weight > 0 {
				ls.saving = d
			}
			return
		}
		if table == nil || table.Problem != "" || gd.ledger.Leadership.Withholds(table) || !d.awaited(now) {
			ls.drop(d)
			continue
		}
		// The bucket comes from the same catalog as the lease's plan, since a split may have changed it since the want.
		bucket, err := table.Bucket(d.key)
		if err != nil || gd.debts.skips(table.Name, d) {
			ls.drop(d)
			continue
		}
		member, basis := gd.fillSource(now, d, table.Name)
		if owes := gd.awaitsPayment(table.Name, d.key); owes || member < 0 {
			ls.settle(d, parked)
			ls.parked = append(ls.parked, d)
			if !owes && !gd.locked.has(table.Name) {
				gd.prober.WantProof(d.since)
			}
			continue
		}
		gd.locked.try(now, table.Name, member)
		gd.grant(now, d, payer, table, bucket, member, basis)
	}
}

// basis is why a fill will be fresh.
type basis struct {
	// Proof is one that the member has reached, as far as the key goes.
	proof.Proof
	// Unless they are zero, a scout has found no change to the key from one position to the other.
	unchangedFrom, unchangedTo wal.LSN
}

// basisFor returns one on which a member can fill a demand, given how far it shows the table.
func (gd *Guard) basisFor(now clock.Instant, d *demand, member int, shown wal.LSN) (basis, bool) {
	suffices := func(shown wal.LSN, reached proof.Proof) bool {
		return now.Sub(reached.At) < MaxProofAge && (shown >= d.need || reached.At >= d.since)
	}
	if reached := gd.stream.Reached(shown); suffices(shown, reached) {
		return basis{Proof: reached}, true
	}
	through, reached := gd.stream.ShownOfKey(member, d.key, shown)
	return basis{reached, shown, through}, through != 0 && suffices(through, reached)
}

// fillSource picks a member that is known to show what the demand needs, and says
// why. Replicas come first, which spares a new primary. It returns -1 if none will do.
func (gd *Guard) fillSource(now clock.Instant, d *demand, table string) (member int, why basis) {
	member = -1
	var bestScore clock.Instant
	members := len(gd.config.Spec.Members)
	for turn := range members {
		i := (gd.leases.lastMember + 1 + turn) % members
		if !gd.prober.Answering(now, i) || !gd.ledger.Leadership.OnHistory(i) || !gd.ledger.Continuity.Verified(i) || gd.locked.bars(now, table, i) {
			continue
		}
		m, shown := gd.ledger.Member(i), gd.stream.Shown(i, table)
		if !m.Primary && members > 1 && gd.prober.FeedMayPassDDL(now) {
			continue
		}
		if m.Primary && members == 1 && !gd.prober.Leftovers().Growing {
			// A shard of one server has no write that this server lacks, so the fill is as fresh as now. That does
			// not hold if it has replicas which are marked out, or had some: a session may have read from one.
			if gd.prober.Leftovers().Hide(max(shown, m.Shown[table])) {
				continue
			}
			return i, basis{Proof: proof.Proof{At: now}}
		}
		reached, ok := gd.basisFor(now, d, i, shown)
		if !ok {
			continue
		}
		score := reached.At.Add(-4 * stretchFor(gd.prober.RoundTrip(i)))
		if m.Primary || gd.prober.Overdue(now, i, slowProbe) ||
			d.current != nil && d.current.lease.Member == gd.config.Spec.Members[i].FillURL {
			score = score.Add(-time.Second)
		}
		if protocol.Member(i+1) == d.besides {
			score = score.Add(-2 * time.Second)
		}
		// First attempts find out whether an obstacle has gone. Later ones would take turns on two replicas that fail.
		if d.attempts > 0 && gd.locked.obstructs(table, i) {
			score = score.Add(-4 * time.Second)
		}
		if member < 0 || score.Sub(bestScore) > evenLag {
			member, why, bestScore = i, reached, score
		}
	}
	return member, why
}

func (gd *Guard) grant(now clock.Instant, d *demand, payer *share, table *origin.Table, bucket keyspace.Bucket, member int, basis basis) {
	ls, m := &gd.leases, gd.ledger.Member(member)
	ls.lastID++
	ls.lastMember, ls.unanswered[member] = member, cmp.Or(ls.unanswered[member], now)
	stretch := gd.stretch(now, member, payer)
	life := PermitLife + stretch
	g := &grant{
		demand: d, askers: slices.Clone(d.askers), permit: payer.take(now, table.Permits(), stretch), member: member, run: m.Started, ownHorizonAt: basis.At, issuedAt: now,
		overdueAt: now.Add(min(max(minLeaseTime+stretch, 4*ls.typical)<<min(d.attempts/3, 4), time.Second)),
		lease: origin.Lease{
			ID: ls.lastID, Shard: gd.config.Shard, Key: d.key, Bucket: bucket, Plan: table.Plan,
			Member: gd.config.Spec.Members[member].FillURL, Booted: m.Booted, Database: m.Database, Primary: m.Primary,
			Lifetime: life, Void: gd.void(now, member, life),
		},
		terms: protocol.Terms{
			Member: protocol.Member(member + 1), System: m.History.System, Timeline: m.History.Timeline, Fingerprint: gd.stream.Facts().Catalog.FingerprintOf(table.Name),
			Booted: gd.ledger.Incarnation().Booted, Through: basis.Through, Trusted: gd.ledger.Durability.Suffices(member),
		},
	}
	if g.basis = basis; m.Primary {
		g.terms.Shown = max(gd.stream.Shown(member, table.Name), basis.unchangedTo)
	}
	ls.settle(d, leased)
	d.current, ls.grants[g.lease.ID], ls.running = g, g, append(ls.running, g)
	d.attempts++
	ls.granted += uint64(g.permit.cost)
	ls.window.out++
	gd.effects.Fill(g.lease)
}

// Filled takes the result of a lease.
func (gd *Guard) Filled(now clock.Instant, id origin.LeaseID, fill origin.Fill) {
	ls := &gd.leases
	g := ls.grants[id]
	if g == nil {
		return
	}
	delete(ls.grants, id)
	g.fill, g.filledAt = fill, now
	if !g.lease.Primary && fill.Lower >= g.basis.unchangedFrom {
		g.terms.Shown = g.basis.unchangedTo
	}
	if g.demand.current == g && g.demand.state == leased {
		ls.window.out--
	}
	ls.window.note(now, g, fill.Outcome == origin.Failed, gd.prober.RoundTrip(g.member))
	// A fill that failed for being late may never have asked for its table's lock.
	late := fill.Outcome == origin.Failed && !fill.Locked && fill.Obstacle == origin.NoObstacle && now.Sub(g.issuedAt) >= g.lease.Lifetime
	table, _ := keyspace.TableName(g.lease.Key)
	if !late {
		delete(ls.unanswered, g.member)
		ls.recheck = gd.locked.note(now, table, g.member, fill) || ls.recheck
	}
	gd.noteCost(table, g)
	if fill.Outcome != origin.Failed {
		g.permit.end(now) // a failed query may still be on its way
	}
	switch {
	case fill.Outcome == origin.Failed:
		// Another try follows at once, then ever more slowly, since each costs a permit.
		g.overdueAt = min(g.overdueAt, now.Add(time.Duration(g.demand.attempts-1)*20*time.Millisecond))
		gd.fillProblem = fill.Error
		return
	case !fill.Archived && !gd.awaitsCertainty(now, g) && gd.releases(g):
		gd.publish(now, g)
	default:
		ls.unconfirmed, ls.unconfirmedBytes = append(ls.unconfirmed, g), ls.unconfirmedBytes+len(fill.Row)
		gd.prober.UrgeRound(now)
	}
	gd.fillProblem = ""
	// One fill that stalled must not make the next ones wait longer for their second lease.
	ls.typical += (min(now.Sub(g.issuedAt), 2*ls.typical+minLeaseTime/4) - ls.typical) / 16
}

// releases reports whether a fill may be served on its replica's word. None may while keepers have different lists:
//
//  1. B is taken off the list, but the primary still waits for it. The first keeper tells the nodes that there is no quorum.
//  2. B is promoted, and C follows it. The second keeper, with the former list, releases a fill from C before it probes C again.
//  3. The session's token lies past the fork, under the old timeline. With no quorum to excuse that, it is told of a loss.
func (gd *Guard) releases(g *grant) bool {
	if len(gd.config.FormerLists) > 0 || g.lease.Primary {
		return false
	}
	if !gd.ledger.Durability.Secures() {
		return gd.fromItsPrimary(g) && gd.ledger.Durability.ReleaseUnsecured(g.member, g.fill.Upper)
	}
	return g.terms.Trusted && gd.ofItsRun(g) && gd.ledger.Durability.Release(g.member, g.fill.Upper)
}

// fromItsPrimary reports whether a replica's fill itself shows what the probes after it would: that its log is of the run and
// timeline which the terms name. A receiver has one connection for life, and a primary keeps its timeline for its whole run.
func (gd *Guard) fromItsPrimary(g *grant) bool {
	c, history := &gd.ledger.Continuity, gd.ledger.Leadership.History()
	sameLog := g.terms.System == history.System && g.terms.Timeline == history.Timeline && g.terms.Booted == gd.ledger.Incarnation().Booted
	sameReplica := gd.ledger.Member(g.member).Started == g.run && c.Verified(g.member)
	direct := c.Accounts(g.member, g.fill.Receiver) || flaw.On(flaw.AnyReceiver)
	return g.terms.Booted != 0 && sameLog && sameReplica && direct && gd.ledger.Problem() == ""
}

// ofItsRun reports whether a fill is known to be of no later run of the primary than its terms name.
func (gd *Guard) ofItsRun(g *grant) bool {
	c := &gd.ledger.Continuity
	return g.lease.Primary || !gd.outlivedItsRun(g) && (c.Accounts(g.member, g.fill.Receiver) || origin.LastWhole(g.fill.Upper) <= c.Owned())
}

func (gd *Guard) outlivedItsRun(g *grant) bool {
	return g.terms.Booted != 0 && g.terms.Booted != gd.ledger.Incarnation().Booted
}

// confirm publishes a fill once later probes show that its member had not left the history,
// and that its row is as durable as the shard declares. It reports whether the wait is over.
func (gd *Guard) confirm(now clock.Instant, g *grant) bool {
	m := gd.ledger.Member(g.member)
	// A primary that has crashed may have lost what it showed, and written other log in its place.
	if history := gd.ledger.Leadership.History(); history.System != g.terms.System || history.Timeline != g.terms.Timeline ||
		g.lease.Primary && m.Started != g.run || gd.outlivedItsRun(g) || now.Sub(g.filledAt) > ConfirmTime {
		gd.discard(g)
		return true
	}
	if gd.awaitsBound(g) || gd.awaitsCertainty(now, g) {
		return false
	} else if gd.releases(g) {
		gd.publish(now, g)
		return true
	} else if gd.outrunsPrimary(g) || gd.proofOverdue(now, g) && m.Sent < g.filledAt && gd.prober.Err(g.member) != nil {
		gd.discard(g)
		return true
	}
	// A replica may already have log of the primary's next run, so the run that gave the fill must be seen to have flushed it.
	kept, upper := min(gd.ledger.Continuity.Received(), m.Held), g.fill.Upper
	if len(gd.config.Spec.Members) == 1 {
		kept = m.Held
	}
	var lastCommit wal.LSN
	if q := &gd.quiet; q.run == g.run && q.since != 0 && m.Sent >= g.filledAt {
		lastCommit, upper = q.since, min(upper, q.since)
	}
	replicated := !g.lease.Primary || kept >= upper || m.Held >= upper && gd.stream.UnchangedSince(kept, g.lease.Key, upper)
	durable := replicated && gd.stream.UnchangedSince(gd.ledger.Durability.Secure(), g.lease.Key, gd.secureBound(g)) || g.lease.Primary && flaw.On(flaw.Durability)
	if !durable && g.lease.Primary && m.Sent >= g.filledAt && m.Held < upper && now.Sub(g.filledAt) > prober.FlushPatience {
		// The bound lies in log that no commit has had a reason to flush.
		gd.prober.ForceRecordAtMostEvery(now, prober.ForceInterval)
	}
	if !durable || !gd.ofItsRun(g) || gd.ledger.Newest().At < g.filledAt && !gd.replicaVouches(now, g) {
		return false
	}
	if g.lease.Primary && gd.prober.FeedMayPassDDL(now) && !flaw.UncheckedFills() {
		// Its position does not tell whether it shows a migration, and a node would store it beside rows from before that.
		if m.Sent < g.filledAt {
			return false
		} else if table, _ := keyspace.TableName(g.lease.Key); m.Catalog.FingerprintOf(table) != g.terms.Fingerprint {
			gd.discard(g)
			return true
		}
	}
	if g.lastCommit = lastCommit; g.lease.Primary && kept < upper {
		g.unchanged = kept
	}
	gd.publish(now, g)
	return true
}

func (gd *Guard) proofOverdue(now clock.Instant, g *grant) bool {
	return gd.ledger.Newest().At < g.filledAt && now.Sub(g.filledAt) >= proofPatience
}

// replicaVouches reports whether a replica's own later answer may confirm its fill, now that the proof is overdue. That may need
// a dead primary, or an election in etcd. The fill is as fresh as its basis either way, and the answer shows whose log it is of.
func (gd *Guard) replicaVouches(now clock.Instant, g *grant) bool {
	m, c := gd.ledger.Member(g.member), &gd.ledger.Continuity
	if !gd.proofOverdue(now, g) || m.Sent < g.filledAt || m.Started != g.run || len(gd.config.FormerLists) > 0 {
		return false
	}
	follows := gd.ledger.Leadership.IsReplica(g.member) && m.History.Equal(gd.ledger.Leadership.History()) && c.Verified(g.member) && !c.Adrift(g.member)
	return follows && origin.LastWhole(g.fill.Upper) <= c.Owned() && gd.ledger.Problem() == ""
}

// outrunsPrimary reports whether a replica's fill is of log that the primary did not have even afterwards:
//
//  1. A server is promoted out of the keeper's sight, and the replica follows it.
//  2. The fill is leased under the old timeline. Proofs go on, since the record still names the old primary.
//  3. The reader's token lies past the fork, so it would get LOST though nothing was.
func (gd *Guard) outrunsPrimary(g *grant) bool {
	i := gd.ledger.Leadership.Primary()
	if g.lease.Primary || i < 0 {
		return false
	}
	primary := gd.ledger.Member(i)
	return primary.Sent >= g.filledAt && primary.Held < g.fill.Upper
}

// discard has a fill's key leased again, unless it already has been.
func (gd *Guard) discard(g *grant) {
	if d := g.demand; d.current == g && d.state == leased {
		gd.leases.enqueue(d)
	}
}

// AwaitsFlush reports whether a fill is held back until a primary has flushed more.
func (gd *Guard) AwaitsFlush(member int, held wal.LSN) bool {
	return slices.ContainsFunc(gd.leases.unconfirmed, func(g *grant) bool { return g.member == member && g.lease.Primary && held < g.fill.Upper })
}

// publish gives a fill to the nodes, and lets it linger for late wants.
func (gd *Guard) publish(now clock.Instant, g *grant) {
	d := g.demand
	g.filledAt, g.certain, g.since = now, gd.certain(g), gd.ended.since(now, g)
	gd.distribute(now, g)
	if d.state != gone {
		gd.leases.settle(d, served)
		d.current = g
	}
}

func (gd *Guard) sendResult(n *feed.Node, g *grant) {
	if gd.ledger.Disputed().Has(g.lease.Key) {
		return // The report that says so may not have reached the node.
	}
	result := g.terms.Result(g.lease, g.fill, n.ClockBy(g.ownHorizonAt))
	result.Published, result.LastCommit, result.Certain = g.filledAt, g.lastCommit, g.certain
	result.Entry.Since, result.ByReplicas = g.since, g.ownHorizonAt <= gd.ledger.ByReplicas()
	if unchanged := cmp.Or(g.unchanged, g.fill.Upper); unchanged < result.Entry.Upper {
		result.Unchanged = unchanged
	}
	if i := indexOfAsker(g.askers, n); i >= 0 {
		result.Asked = g.askers[i].sent
		if n.ClockBy(g.ownHorizonAt) == 0 {
			// The member was last seen behind every proof since the node registered. The node may ask again, and needs a newer one.
			gd.prober.WantProof(g.filledAt)
		}
	}
	gd.nodes.Send(n, protocol.Message{Result: result, Unawaited: !g.demand.askedBy(n)})
}
