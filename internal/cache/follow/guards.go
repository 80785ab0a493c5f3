package follow

import (
	"cmp"
	"hash/crc32"
	"math"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// A keeper that has sent nothing for pollAfter, though a read waits on it, is polled. A healthy
	// one is heard from sooner, so this costs it nothing.
	pollAfter = 6 * time.Millisecond
	// It is silent once a poll has been out for silentAfter and a few round trips.
	silentAfter = 15 * time.Millisecond
	// A node whose polls are out for backlogAge takes it that the answers wait behind other messages.
	// Each fill that it is then spared costs another origin read, so it waits until half of a proof's life is gone.
	backlogAge = 800 * time.Millisecond
	// A link is congested once its round trips take this much longer than its quickest. Long before a backlog, the
	// node then does without the fills that it can get from their homes.
	congestedBy = 40 * time.Millisecond
	// A guard is given another's wants only if it has left none unanswered for overdueMemory.
	overdueMemory = 500 * time.Millisecond
)

// pulse tells a keeper that has stopped from one that has nothing to say.
type pulse struct {
	// awaited and polled are the first request of any kind, and the first poll that is answered
	// at once, since the keeper was last heard.
	awaited, polled clock.Instant
	roundTrip       time.Duration
	silent          bool
	// delay is the mean of the last few round trips, long ones included, and quickest the least of all.
	delay, quickest time.Duration
	// answered is when the last poll that has been answered was sent.
	answered clock.Instant
	// overdueAt is when a want to it last had to be repeated.
	overdueAt clock.Instant
}

func (p *pulse) await(now clock.Instant) {
	if p.awaited == 0 {
		p.awaited = now
	}
}

func (p *pulse) poll(now clock.Instant) {
	if p.polled == 0 {
		p.polled = now
	}
}

func (p *pulse) hear() { p.awaited, p.polled, p.silent = 0, 0, false }

// measure takes the poll that a report answers. The next message of any kind would not do: a keeper
// that is followed sends one every moment, however far away it is.
func (p *pulse) measure(now, polled clock.Instant) {
	if polled != 0 {
		p.answered = max(p.answered, polled)
		p.delay += (min(now.Sub(polled), time.Second) - p.delay) / 4
		p.quickest = min(now.Sub(polled), cmp.Or(p.quickest, time.Second))
		// One answer that was held up must not slow the turn from a keeper that stops next.
		p.roundTrip += (min(now.Sub(polled), 2*p.roundTrip+time.Millisecond, PollInterval) - p.roundTrip) / 8
	}
}

// backlogged is as in protocol.Poll.
func (p *pulse) backlogged(now clock.Instant, pollInterval time.Duration) bool {
	return p.answered != 0 && now.Sub(p.answered) > pollInterval+backlogAge
}

// checkPulses turns from a keeper that has died, frozen or been cut off to the other, long before
// its locks or its registration run out. A mistake costs a few repeated fills.
func (ks *Keepers) checkPulses(now clock.Instant, waiting bool) {
	for _, k := range ks.links {
		switch p := &k.pulse; {
		case p.silent:
		case p.polled != 0:
			p.silent = now.Sub(p.polled) > silentAfter+3*p.roundTrip+ks.ownQueueing()
			if p.silent {
				ks.chooseKeepers(now)
			}
		case p.awaited != 0 && now.Sub(p.awaited) > pollAfter+p.roundTrip && waiting:
			ks.pollKeeper(now, k, 0)
		}
	}
}

// standing orders keepers by how soon they would grant a fill, worst first.
type standing uint8

const (
	noGuard standing = iota
	silentGuard
	// A newGuard has a lock, but may not spend until the permits of the last holder have run out.
	newGuard
	// A stallingGuard spends, but its process keeps stalling.
	stallingGuard
	spendingGuard
)

func (k *Link) standing() standing {
	switch {
	case !k.guard:
		return noGuard
	case k.pulse.silent:
		return silentGuard
	case k.budget.Rate == 0:
		return newGuard
	case k.stalling:
		return stallingGuard
	}
	return spendingGuard
}

// chooseGuards picks up to two keepers to ask for fills: the first of those with the best standing, and
// another that is spending. If the choice changes, wants that went to any other keeper are sent again.
func (ks *Keepers) chooseGuards(now clock.Instant) {
	var first, second *Link
	best := noGuard
	for _, k := range ks.links {
		if standing := k.standing(); standing > best {
			second = nil
			if best == stallingGuard {
				second = first
			}
			first, best = k, standing
		} else if standing >= stallingGuard && second == nil {
			second = k
		}
	}
	// While the feed comes from the primary, replay is probably late, and fills need the primary too. Only the
	// keeper that streams from it knows which commits it shows, so that one gets all wants while it can cope.
	var sole *Link
	if second != nil && !first.budget.Busy && !second.budget.Busy {
		for _, k := range []*Link{second, first} {
			if k.source != nil && k.source.Primary && (k == ks.source || now < ks.hedge.until) {
				sole = k
			}
		}
	}
	changed := first != ks.Guard || second != ks.otherGuard || sole != nil && sole != ks.soleGuard
	ks.Guard, ks.otherGuard, ks.soleGuard = first, second, sole
	if changed {
		ks.readers.GuardsChanged(now)
	}
}

// GuardFor picks the guard to ask for a key. Nodes agree on it, so their misses make one origin
// read. It is the first, whose link is awake with the feed anyway, until one share is not enough.
func (ks *Keepers) GuardFor(key string) *Link {
	first, second := cmp.Or(ks.soleGuard, ks.Guard), ks.otherGuard
	if second != nil && (first.budget.Busy || second.budget.Busy) &&
		int(crc32.ChecksumIEEE([]byte(key))>>1)%(first.budget.Rate+second.budget.Rate) >= first.budget.Rate {
		return second
	}
	return first
}

// Overdue notes that a guard has left a want unanswered until it had to be repeated, and returns another to ask instead, or nil.
// A guard that answers polls may yet be too slow for its half of the keys, or be waiting for a member. If the
// origin limit is what they lack, both guards leave wants unanswered, and each want stays where it is.
func (ks *Keepers) Overdue(now clock.Instant, guard *Link) *Link {
	guard.pulse.overdueAt = now
	other := ks.Guard
	if other == guard {
		other = ks.otherGuard
	}
	if !ks.IsGuard(other) || (other.pulse.overdueAt != 0 && now.Sub(other.pulse.overdueAt) < overdueMemory) {
		return nil
	}
	return other
}

// IsGuard reports whether a keeper, which may be nil, is one to ask for fills.
func (ks *Keepers) IsGuard(k *Link) bool {
	return k != nil && (k == ks.soleGuard || ks.soleGuard == nil && (k == ks.Guard || k == ks.otherGuard))
}

// Busy reports whether wants have lately had to wait for this guard's permits.
func (k *Link) Busy() bool { return k.budget.Busy }

// Queueing is how much of a round trip to the keeper is spent in queues. It is zero unless the link is congested.
func (k *Link) Queueing() time.Duration {
	if excess := k.pulse.delay - k.pulse.quickest; excess >= congestedBy {
		return excess
	}
	return 0
}

// Queueing is the longest of any keeper that answers.
func (ks *Keepers) Queueing() (longest time.Duration) {
	for _, k := range ks.links {
		if !k.pulse.silent {
			longest = max(longest, k.Queueing())
		}
	}
	return longest
}

// ownQueueing is what all keepers' answers have in common, and so is spent on this node's link. It is no sign that a keeper has stopped:
//
//  1. The source's answer waits behind a large piece from the other keeper. If the source is taken for silent, the node turns to the other.
//  2. That one sends again all that the source has on the way, which holds up the next answer for longer.
func (ks *Keepers) ownQueueing() time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, k := range ks.links {
		least = min(least, k.Queueing())
	}
	return least
}

// RoundTrip is the longest usual one to a keeper that answers.
func (ks *Keepers) RoundTrip() (longest time.Duration) {
	for _, k := range ks.links {
		if !k.pulse.silent {
			longest = max(longest, k.pulse.roundTrip)
		}
	}
	return longest
}

// Await notes that a read waits for the keeper's answer.
func (k *Link) Await(now clock.Instant) { k.pulse.await(now) }
