package follow

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// PollInterval is how often a node asks each keeper for its horizon.
	PollInterval = 100 * time.Millisecond
	// feedPatience is how long a read waits for the feed to reach its token before it also asks
	// for a fill. The feed costs the origin nothing, and usually takes a millisecond or two.
	feedPatience = 6 * time.Millisecond
	// A shard whose horizon is older than behindAge, beyond one poll interval, is not waited for.
	behindAge = 400 * time.Millisecond
)

// Readers are the reads that wait on a shard.
type Readers interface {
	// Fed follows each piece of feed.
	Fed(now clock.Instant, feed *protocol.Feed, wasBehind bool)
	// AwaitFeed reports whether any waits for a position.
	AwaitFeed() bool
	// Watched reports whether clients have watches of the shard's keys on the node.
	Watched(now clock.Instant) bool
	GuardsChanged(now clock.Instant)
}

// Keepers is a node's dealings with the keepers of one shard.
type Keepers struct {
	shard   *Shard
	readers Readers
	send    func(to placement.NodeID, message protocol.Message)

	Registration protocol.Registration
	// The shard is polled pollPhase after each multiple of pollInterval.
	pollInterval, pollPhase time.Duration
	nextPoll                atomic.Int64
	links                   []*Link
	relieved                []placement.NodeID
	// source is the keeper being followed, and the guards are those that grant fills. Any may be nil.
	source, Guard, otherGuard *Link
	// unpolled is the bytes of feed since the last poll that they led to.
	unpolled int
	// heardAt is the last report. gaplessAt is the last time that it was not worth skipping ahead to another keeper's feed.
	heardAt, gaplessAt clock.Instant
	// flowedAt is the last report of a keeper whose proofs were flowing.
	flowedAt clock.Instant
	// stranded says that no keeper which is worth following can continue from the applied position.
	stranded bool
	lapse    lapse
	// The source was last asked to hurry at askedAt, for this position.
	asked   wal.LSN
	askedAt clock.Instant
	hedge   hedge
	// dialAskedAt is when a keeper was last asked for a new connection to a lone member.
	dialAskedAt clock.Instant
	// soleGuard, if set, gets every want: see chooseGuards.
	soleGuard *Link
	withheld  []withholding
	disputes  protocol.Disputes
}

// NewKeepers returns keepers that feed a shard, once they are configured. They may be ticked before that.
func NewKeepers(shard *Shard, readers Readers, send func(placement.NodeID, protocol.Message)) *Keepers {
	return &Keepers{shard: shard, readers: readers, send: send, pollInterval: PollInterval}
}

// Register asks anew for a feed, of the shard's present slots.
func (ks *Keepers) Register(registration protocol.Registration) {
	ks.Registration = registration
	for _, k := range ks.links {
		k.registered = false
		k.follow++
	}
}

// Configure takes the list of keepers, those of them that are handing over, and the number of shards in the store.
func (ks *Keepers) Configure(now clock.Instant, ids, relieved []placement.NodeID, shards int) {
	ks.pollInterval, ks.pollPhase = pollSchedule(ks.shard.id, shards)
	ks.relieved = relieved
	ks.setKeepers(now, ids)
	ks.heardAt = cmp.Or(ks.heardAt, now)
	ks.poll(now)
}

// Hear returns the keeper that sent a message, or nil if the message is to be ignored.
func (ks *Keepers) Hear(from placement.NodeID, registration protocol.Registration) *Link {
	k := ks.keeper(from)
	if k == nil || registration != ks.Registration {
		return nil
	}
	k.pulse.hear()
	return k
}

// Send sends a message to a keeper.
func (ks *Keepers) Send(to *Link, message protocol.Message) {
	message.Shard, message.Registration = ks.shard.id, ks.Registration
	ks.send(to.ID, message)
}

// PollDue needs no lock.
func (ks *Keepers) PollDue(now clock.Instant) bool { return now >= clock.Instant(ks.nextPoll.Load()) }

// Tick does what is due, given whether any read is waiting.
func (ks *Keepers) Tick(now clock.Instant, waiting bool) {
	ks.checkFeed(now)
	if ks.checkPulses(now, waiting); ks.PollDue(now) {
		ks.chooseKeepers(now)
		ks.poll(now)
		ks.shard.settle(now)
	}
}

// Hurry asks the keeper that feeds this node to send what a read needs at once, unless it has just been asked for as
// much. It reports whether the feed is worth waiting for.
func (ks *Keepers) Hurry(now, arrived clock.Instant, need wal.LSN) bool {
	if need <= ks.shard.next.Applied || ks.source == nil || ks.Behind(now) {
		return false
	}
	if covered := ks.askedAt >= arrived && ks.asked >= need || ks.asked == need && need != wal.Never && now.Sub(ks.askedAt) < ks.FeedPatience(); !covered {
		ks.asked, ks.askedAt = need, now
		ks.pollKeeper(now, ks.quicker(now), need)
	}
	ks.watch(awaitedRead{need: need, since: now})
	return true
}

// AskForDial is for a shard of one url, which a managed failover may have pointed at another server. It has a keeper
// connect to it anew, unless that has been asked since the read arrived.
func (ks *Keepers) AskForDial(now, arrived clock.Instant) {
	if k := cmp.Or(ks.Guard, ks.source); k != nil && ks.dialAskedAt < arrived {
		ks.dialAskedAt = now
		poll := ks.newPoll(now, k, 0)
		poll.Dial = true
		ks.Send(k, protocol.Message{Poll: poll})
	}
}

// FeedPatience is how long a read should wait for the feed before it also asks for a fill. The feed
// takes a round trip to the keeper, and one from there to a member. A store that makes the feed slow would make a fill slow too.
func (ks *Keepers) FeedPatience() time.Duration {
	if ks.source == nil {
		return feedPatience
	}
	return feedPatience + 3*ks.source.pulse.roundTrip + ks.hedge.leeway
}

// Behind reports whether the feed is too late to wait for.
func (ks *Keepers) Behind(now clock.Instant) bool {
	return now.Sub(ks.shard.next.Horizon) > ks.pollInterval+behindAge
}

// Fresh reports whether the feed's proofs let the node serve.
func (ks *Keepers) Fresh(now clock.Instant) bool {
	return now.Sub(ks.shard.next.Horizon) < protocol.Usable
}

// Silent reports whether no keeper has been heard for a second.
func (ks *Keepers) Silent(now clock.Instant) bool { return now.Sub(ks.heardAt) > time.Second }

// TwoPrimaries reports whether a keeper has said so in the last second.
func (ks *Keepers) TwoPrimaries(now clock.Instant) bool {
	return slices.ContainsFunc(ks.links, func(k *Link) bool { return k.twoPrimaries && now.Sub(k.reportedAt) <= time.Second })
}

// InTouch reports whether some keeper has lately reported.
func (ks *Keepers) InTouch(now clock.Instant) bool {
	return !ks.Silent(now) && slices.ContainsFunc(ks.links, func(k *Link) bool { return k.registered })
}

// Proofs is the best that any keeper which answers says of its proofs.
func (ks *Keepers) Proofs() protocol.Proofs {
	best, heard := protocol.Expired, false
	for _, k := range ks.links {
		if !k.pulse.silent && k.reportedAt != 0 {
			best, heard = min(best, k.proofs), true
		}
	}
	if !heard {
		return protocol.Flowing // Silent will tell, if this node was not merely paused
	}
	return best
}

// Link is what a node knows of one keeper.
type Link struct {
	ID placement.NodeID
	// Heard is as in protocol.Want.
	Heard      clock.Instant
	reportedAt clock.Instant
	registered bool
	follow     protocol.Follow
	pulse      pulse
	stalling   bool
	aside      bool
	guard      bool
	budget     protocol.Budget
	problem    string
	proofs     protocol.Proofs
	drops      protocol.Drops
	doubts     []origin.Doubt
	told       telling
	stream     streamSeen
	dispute    dispute
	// scoutAskedAt is the poll that asked for a scout's piece, until that or a later one is answered. If every
	// poll asked, a node that is slow to take a piece would be sent the same keys again and again.
	scoutAskedAt clock.Instant
	twoPrimaries bool
	tickets      protocol.TicketSupport
	// looksBack says that its last report was of the run that a Lookback asks about, and had no answer yet.
	looksBack bool

	// source is nil unless the keeper can feed on this node's history, from base to head.
	source       *protocol.Source
	base, head   wal.LSN
	cannotBridge bool
	// provenAt is roughly its horizon. It chooses between keepers, and proves nothing.
	provenAt clock.Instant
}

func (ks *Keepers) keeper(id placement.NodeID) *Link {
	if i := slices.IndexFunc(ks.links, func(k *Link) bool { return k.ID == id }); i >= 0 {
		return ks.links[i]
	}
	return nil
}

func (ks *Keepers) setKeepers(now clock.Instant, ids []placement.NodeID) {
	keepers := make([]*Link, len(ids))
	for i, id := range ids {
		keepers[i] = ks.keeper(id)
		if keepers[i] == nil {
			keepers[i] = &Link{ID: id, follow: 1}
		}
	}
	ks.links = keepers
	if !slices.Contains(keepers, ks.source) {
		ks.source = nil
	}
	ks.chooseGuards(now)
}

func (ks *Keepers) poll(now clock.Instant) {
	ks.nextPoll.Store(int64(now.Add(-ks.pollPhase).Next(ks.pollInterval).Add(ks.pollPhase)))
	for _, k := range ks.links {
		ks.pollKeeper(now, k, 0)
	}
}

func (ks *Keepers) pollKeeper(now clock.Instant, k *Link, need wal.LSN) {
	ks.Send(k, protocol.Message{Poll: ks.newPoll(now, k, need)})
}

func (ks *Keepers) newPoll(now clock.Instant, k *Link, need wal.LSN) *protocol.Poll {
	poll := &protocol.Poll{Sent: now, Facts: ks.shard.Facts.Version(), Drops: ks.shard.drops, Applied: ks.shard.next.Applied, Need: need, Prove: ks.shard.next.ByPrimary}
	if need == 0 && k.scoutAskedAt == 0 {
		poll.ScoutFrom, k.scoutAskedAt = ks.shard.next.ScoutFrom(), now
	}
	poll.Astray, poll.Alone = ks.shard.incarnation.Astray, ks.shard.incarnation.Alone()
	poll.Noted = ks.shard.next.Lineage.Noted()
	poll.Lookback, poll.Changed = ks.shard.lookback.asked, ks.changedAsk(now, k)
	poll.Gap, poll.WritersEnded = ks.gap(k), ks.shard.writersEnded
	if k.pulse.await(now); need == 0 {
		k.pulse.poll(now)
	}
	if !k.registered {
		poll.Slots = &ks.shard.slots.Set
	}
	poll.Lineage = ks.shard.lineageFor(now, k)
	poll.Follow, poll.Listens = k.follow, k != ks.source
	poll.Backlogged = k.pulse.backlogged(now, ks.pollInterval)
	poll.Shares, poll.Congested = true, k.Queueing() > 0
	poll.Watched = ks.readers.Watched(now)
	poll.Partner, poll.Opinion = ks.partner(now, k), ks.opinion(now, k)
	ks.addTickets(k, poll)
	return poll
}

// partner returns the source that a keeper's own should differ from. In a handover that is the one which stays: the
// newcomer then takes the other's place, and can copy its slot while that lasts.
func (ks *Keepers) partner(now clock.Instant, k *Link) (source *protocol.Source) {
	for _, other := range ks.links {
		if other != k && other.source != nil && !other.pulse.silent && now.Sub(other.provenAt) < gapLead {
			if !slices.Contains(ks.relieved, other.ID) {
				return other.source
			}
			source = cmp.Or(source, other.source)
		}
	}
	return source
}

// Problem explains a refusal.
func (ks *Keepers) Problem(now clock.Instant) string {
	switch {
	case ks.Silent(now):
		return "this node cannot reach the shard's keepers"
	case ks.Guard != nil && !ks.Guard.pulse.silent:
		return ks.Guard.problem
	}
	// What a silent keeper said last may be long past.
	for _, silent := range []bool{false, true} {
		for _, k := range ks.links {
			if k.problem != "" && k.pulse.silent == silent {
				return k.problem
			}
		}
	}
	if ks.Guard != nil {
		return ""
	}
	return "no keeper holds the origin budget"
}

// News is what a node has heard from a shard's keepers.
type News struct {
	// Stalled says that keepers answer, and none has proofs. FlowedAt is the last time that one said that it had.
	Stalled  bool
	FlowedAt clock.Instant
	// Answering lists those that have reported in the last second, and Feeding those that have a stream which is keeping up.
	Answering, Feeding []placement.NodeID
}

// News sums up the keepers' reports.
func (ks *Keepers) News(now clock.Instant) News {
	news := News{Stalled: ks.Proofs() != protocol.Flowing, FlowedAt: ks.flowedAt}
	for _, k := range ks.links {
		if k.reportedAt != 0 && now.Sub(k.reportedAt) < time.Second {
			news.Answering = append(news.Answering, k.ID)
		}
		if k.source != nil && now.Sub(k.provenAt) < gapLead {
			news.Feeding = append(news.Feeding, k.ID)
		}
	}
	return news
}
