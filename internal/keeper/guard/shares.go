package guard

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A shard's limit comes in two shares, and only a share's guard spends it. A keeper is that guard
// while it holds the share's advisory lock on enough of the members (see config.Shard.Locks),
// which needs no coordinator and ends by itself when the keeper dies, freezes or is cut off.
// Each keeper normally guards one share, so that misses go on while the other's changes hands.
//
// Under acks: primary, or of two members, enough is all. So while the record is seen to name one member, the lock on that one does as well.
const (
	// LockTerm is how long after sending a probe a keeper believes in a lock that it reported.
	LockTerm = 400 * time.Millisecond
	// Handover is how long a keeper holds a lock before it relies on it: by then the previous
	// holder has stopped believing in it, and its last permit is void.
	Handover = LockTerm + PermitLife + 40*time.Millisecond
	// lockRetry spaces out the attempts on a lock, which the other keeper usually has.
	lockRetry = 100 * time.Millisecond
	// Once a want has had to wait, nodes spread theirs over both guards: briefly at first, and up to busyFor if that
	// recurs. A lone burst, as when nodes turn from a keeper that stalls, must not send half of them back there for long.
	brieflyBusy, busyFor = 200 * time.Millisecond, 2 * time.Second

	// Two keepers can each get some of the members' locks, and neither enough. After shortPatience they let
	// go, and the lower one ranks the longer it stays away.
	shortPatience = 250 * time.Millisecond
	// A keeper that lacks only word from etcd keeps its locks through an election there, which takes up to 2 s.
	// To let go would add the time away, and a Handover, to the shortest such wait.
	electionPatience = 2500 * time.Millisecond
	// isolatedYield gives the other keeper time to take over from one that nodes cannot reach.
	isolatedYield = 1500 * time.Millisecond
	// A keeper with both shares offers one to the other once that has been well for offerAfter.
	// Each offer that is not taken leaves the share unspent, and so doubles that wait.
	offerAfter   = time.Second
	SlowestOffer = 10 * time.Second
	offerYield   = 400 * time.Millisecond
)

type rights struct {
	shares [origin.Shares]share
	// holding says that some share that is worth a read is held.
	holding bool
	budget  protocol.Budget
	// aside and partner are as of the last Sweep.
	aside   bool
	partner protocol.Opinion
	// dearest is the highest cost of a fill under the catalog that was last priced.
	priced  *origin.Catalog
	dearest int
	// Wants have had to wait for permits now and then from busySince on, and busyUntil follows the last time.
	busySince, busyUntil clock.Instant
	// retryAt is when each member is next asked for the locks that are not held.
	retryAt   []clock.Instant
	connected bool
	startedAt clock.Instant
	// settingsAt is the last time that another keeper may have needed other locks than this one.
	settingsAt clock.Instant
	// alone says that the keeper hears neither its partner nor half the nodes, and rivalSince since when it has been so with one share.
	alone      bool
	rivalSince clock.Instant
	// spareSince is when a share became worth offering, and offerWait how long it must stay so.
	spareSince, offeredAt clock.Instant
	offerWait             time.Duration
}

type share struct {
	allowance
	locks []lock
	// broken marks the members whose connection has failed since they last reported the lock.
	broken []bool
	// holding says that enough locks are believed in, and spending that they have been
	// for long enough.
	holding, spending bool
	// heldUntil is how long they are believed in, as far as is known.
	heldUntil clock.Instant
	// byRecord says that it has the named primary's lock, and cannot rely on the others.
	byRecord     bool
	shortSince   clock.Instant
	abstainUntil clock.Instant
}

// lock is held without a break since an instant, and believed in until another.
type lock struct{ since, until clock.Instant }

func newRights(now clock.Instant, members, rank int) rights {
	g := rights{retryAt: make([]clock.Instant, members), startedAt: now, settingsAt: now, offerWait: offerAfter}
	for i := range g.shares {
		g.shares[i].locks, g.shares[i].broken = make([]lock, members), make([]bool, members)
		if i != rank {
			g.shares[i].abstain(now, time.Duration(max(1, rank))*shortPatience)
		}
	}
	return g
}

// locksFor returns the locks that a probe of a member should keep or try for.
func (g *rights) locksFor(now clock.Instant, member int) (locks origin.Locks) {
	retry := now >= g.retryAt[member]
	if retry {
		g.retryAt[member] = now.Next(lockRetry)
	}
	for i := range g.shares {
		s := &g.shares[i]
		locks[i] = now >= s.abstainUntil && (retry || s.locks[member].since != 0)
	}
	return locks
}

func (s *share) abstain(now clock.Instant, d time.Duration) {
	s.abstainUntil = now.Add(d)
	clear(s.locks)
}

func (g *rights) observe(member int, sent, received clock.Instant, sample *origin.Sample) {
	for i := range g.shares {
		l, broken := &g.shares[i].locks[member], g.shares[i].broken[member]
		g.shares[i].broken[member] = false
		if !sample.Locked[i] || received < g.shares[i].abstainUntil {
			*l = lock{}
			continue
		}
		if sample.LockedAnew[i] || l.since == 0 || broken {
			l.since = received
		}
		l.until = sent.Add(LockTerm)
	}
}

// disconnect lets a member's locks run to the end of their terms, as a silent one's do. Whoever takes them waits out a Handover, and
// the misses under way need not wait for etcd. A keeper that has no other lock gives way at once.
func (g *rights) disconnect(now clock.Instant, member int) {
	for i := range g.shares {
		s, others := &g.shares[i], false
		s.broken[member] = true
		for j, l := range s.locks {
			others = others || now < l.until && !s.broken[j]
		}
		for j, l := range s.locks {
			if s.broken[j] && (!others || now >= l.until) {
				s.locks[j] = lock{}
			}
		}
	}
}

// lose forgets a member's locks.
func (g *rights) lose(member int) {
	for i := range g.shares {
		g.shares[i].locks[member] = lock{}
	}
}

func (g *rights) price(catalog *origin.Catalog) {
	if catalog == nil || catalog == g.priced {
		return
	}
	g.priced, g.dearest = catalog, 1
	for i := range catalog.Tables {
		g.dearest = max(g.dearest, catalog.Tables[i].Permits())
	}
}

func (gd *Guard) stepShares(now clock.Instant) {
	g := &gd.rights
	holding, budget := false, protocol.Budget{Busy: now < g.busyUntil}
	// While no replica is current, only a keeper that streams from the primary can fill.
	idle := gd.stream.OnlyPartnerReadsPrimary(now) && !gd.prober.AnyReplica(now, gd.prober.ReplicaCurrent) && len(gd.config.Spec.Members) > 1
	blind := gd.onlyPartnerProves(now)
	g.price(gd.stream.Facts().Catalog)
	for i, part := range sharesOf(gd.config.Spec.OriginLimit, g.dearest) {
		s := &g.shares[i]
		s.part, s.dearest = part, g.dearest
		if idle || blind || gd.declines(i) {
			s.abstain(now, shortPatience)
		}
		gd.stepShare(now, s)
		holding = holding || s.holding && s.limit > 0
		if s.spending {
			budget.Rate += s.limit
		}
	}
	if holding != g.holding || budget != g.budget {
		g.holding, g.budget = holding, budget
		gd.nodes.ReportToAll()
	}
}

// onlyPartnerProves reports whether the other keeper has proofs to fill by, and this one has none. Unless the reason is
// known to last, it waits as long as a proof is usable: a share that changes hands goes unspent for a Handover.
func (gd *Guard) onlyPartnerProves(now clock.Instant) bool {
	proved := gd.ledger.Newest().At
	if gd.ledger.DefersToPartner() {
		return now.Sub(proved) > prober.CurrentLag
	}
	// A new history voids all proofs, the partner's too, and the nodes take a moment to say so.
	prooflessSince := max(proved, gd.rights.startedAt, gd.prober.ForkedAt())
	return now.Sub(prooflessSince) > protocol.Usable && gd.stream.PartnerWell(now)
}

// declines reports whether the keeper leaves a share to others. One that stands aside keeps its own
// until the partner has shown that it can spend one.
func (gd *Guard) declines(share int) bool {
	if gd.config.Superseded || gd.config.Trial {
		return true
	}
	return gd.rights.aside && (share == gd.partnersShare() || gd.rights.partner.Spends)
}

func (gd *Guard) partnersShare() int { return 1 - min(gd.config.Rank, 1) }

func (gd *Guard) stepShare(now clock.Instant, s *share) {
	right, held := gd.rightByLocks(now, s)
	named, hasNamed := gd.rightByRecord(now, s)
	if len(gd.config.Spec.Members) == 1 {
		right, s.byRecord = gd.rightBehindAddress(now, right)
	} else if s.byRecord = hasNamed && !right.settled(now); s.byRecord && now < named.until {
		if now >= right.until || named.since < right.since {
			right = named
		}
	}
	if s.holding = now < right.until; s.holding || held == 0 {
		s.shortSince = now
	} else if now.Sub(s.shortSince) > gd.patience(now, s, held) {
		s.abstain(now, time.Duration(gd.config.Rank+1)*shortPatience)
	}
	if s.holding {
		s.heldUntil = right.until
	}
	if s.holding && !right.settled(now) {
		gd.alarm.By(right.since.Add(Handover))
	}
	// The time since the last step earns permits only if the share was this keeper's all along.
	was := s.spending
	s.spending = right.settled(now) && s.limit > 0
	s.refill(now, was && s.spending)
}

// patience is how long the keeper holds on to too few of a share's locks.
func (gd *Guard) patience(now clock.Instant, s *share, held int) time.Duration {
	naming, sealed := gd.ledger.Leadership.Naming()
	hasNamed := sealed && gd.recordMaySuffice() && now < s.locks[naming.Member].until
	if !gd.config.Contested && (hasNamed || held >= gd.config.Spec.Locks()) {
		return electionPatience
	}
	return shortPatience
}

// settled reports whether the lock is believed in, and any earlier holder has stopped spending.
func (l lock) settled(now clock.Instant) bool {
	return now < l.until && (now.Sub(l.since) >= Handover || flaw.On(flaw.Handover))
}

// rightByLocks returns the time for which the keeper has enough of a share's locks, and how many it has.
func (gd *Guard) rightByLocks(now clock.Instant, s *share) (_ lock, held int) {
	since, until := make([]clock.Instant, 0, 8), make([]clock.Instant, 0, 8)
	for i, l := range s.locks {
		if now < l.until && gd.config.Spec.Votes(i) {
			since, until = append(since, l.since), append(until, l.until)
		}
	}
	needed := gd.locksNeeded(now)
	if len(since) < needed {
		return lock{}, len(since)
	}
	slices.Sort(since)
	slices.Sort(until)
	return lock{since[needed-1], until[len(until)-needed]}, len(since)
}

// rightByRecord returns the time for which the named primary's lock is enough, and false unless the keeper has that.
// The record is believed for as long as a lock, so the handover also outlasts a keeper that has the former primary's.
func (gd *Guard) rightByRecord(now clock.Instant, s *share) (lock, bool) {
	naming, sealed := gd.ledger.Leadership.Naming()
	if !sealed || !gd.recordMaySuffice() || gd.config.Adrift {
		return lock{}, false
	}
	for i, l := range s.locks {
		needed := i == naming.Member || gd.config.Contested && gd.config.Spec.Votes(i) && gd.prober.Answering(now, i)
		if needed && now >= l.until {
			return lock{}, false
		}
	}
	l := s.locks[naming.Member]
	if !flaw.On(flaw.NamedLock) {
		l.since = max(l.since, naming.Since)
	}
	if !flaw.On(flaw.Acks) {
		l.since = max(l.since, gd.rights.settingsAt)
	}
	return lock{l.since, min(l.until, naming.Read.Add(LockTerm))}, true
}

// recordMaySuffice reports whether every other keeper needs the named primary's lock too.
func (gd *Guard) recordMaySuffice() bool {
	otherRules := gd.config.otherRules() && !flaw.On(flaw.Acks)
	return gd.config.Spec.NeedsAllLocks() && !otherRules
}

// locksNeeded is how many members' locks make this keeper a guard.
func (gd *Guard) locksNeeded(now clock.Instant) int {
	cautious := 0
	for i := range gd.config.Spec.Members {
		if gd.config.Spec.Votes(i) && (gd.config.Adrift || gd.config.Contested && gd.prober.Answering(now, i)) {
			cautious++
		}
	}
	return max(gd.config.Spec.Locks(), cautious)
}

// payer returns a share that can pay for a fill now, and otherwise arranges to look again.
func (gd *Guard) payer(now clock.Instant, cost int) *share {
	g := &gd.rights
	for i := range g.shares {
		if s := &g.shares[i]; s.spending && (s.wait(now, cost) == 0 || flaw.On(flaw.Limit)) {
			return s
		}
	}
	for i := range g.shares {
		if s := &g.shares[i]; s.spending {
			g.noteWait(now)
			gd.alarm.By(now.Add(max(time.Millisecond, s.wait(now, cost))))
		}
	}
	return nil
}

func (g *rights) noteWait(now clock.Instant) {
	if now.Sub(g.busyUntil) > busyFor {
		g.busySince = now
	}
	g.busyUntil = now.Add(min(busyFor, brieflyBusy+2*now.Sub(g.busySince)))
}

// offerShare has a keeper that holds both shares let one go for a moment, so that the other keeper can take it.
// It does so even under overload, which is when losing both with one node would cost most. A keeper that is
// alone offers one too, which is how it finds out whether another lives.
func (gd *Guard) offerShare(now clock.Instant) {
	g := &gd.rights
	both := g.shares[0].holding && g.shares[1].holding
	if !both && now.Sub(g.offeredAt) > offerAfter {
		g.offerWait = offerAfter // the last offer was taken, or the share would be back by now
	}
	wanted := gd.stream.PartnerWell(now) && !g.partner.Aside
	if !both || !wanted && !g.alone {
		g.spareSince = now
	} else if now.Sub(g.spareSince) >= g.offerWait {
		g.offeredAt, g.offerWait = now, min(2*g.offerWait, SlowestOffer)
		g.shares[gd.partnersShare()].abstain(now, offerYield)
	}
}

// yieldIfIsolated lets go of the locks when most nodes fall silent, and again whenever another keeper then turns
// out to have a share. If they are dead rather than out of reach, nobody takes over and this keeper carries on.
func (gd *Guard) yieldIfIsolated(now clock.Instant) {
	heard := 0
	for _, n := range gd.nodes.All() {
		if now.Sub(n.Heard()) < prober.AnswerAge {
			heard++
		}
	}
	connected := 2*heard >= gd.config.Nodes
	g := &gd.rights
	g.alone = heard > 0 && !connected && !gd.stream.PartnerWell(now)
	if !g.alone || g.shares[0].holding == g.shares[1].holding {
		g.rivalSince = now
	}
	// A keeper that hears not even its own node has been stalled, not cut off.
	if heard == 0 {
		g.connected = false
		return
	}
	if g.connected && !connected || now.Sub(g.rivalSince) > offerAfter {
		for i := range g.shares {
			g.shares[i].abstain(now, isolatedYield)
		}
	}
	g.connected = connected
}
