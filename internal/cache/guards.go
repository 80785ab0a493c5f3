package cache

import (
	"hash/crc32"
	"time"

	"github.com/freshet/freshet/internal/clock"
)

const (
	// A keeper that has sent nothing for pollAfter, though a read waits on it, is polled. A healthy
	// one is heard from sooner, so this costs it nothing.
	pollAfter = 6 * time.Millisecond
	// It is silent once a poll has been out for silentAfter and a few round trips.
	silentAfter = 15 * time.Millisecond
)

// pulse tells a keeper that has stopped from one that has nothing to say.
type pulse struct {
	// awaited and polled are the first request of any kind, and the first poll that is answered
	// at once, since the keeper was last heard.
	awaited, polled clock.Instant
	roundTrip       time.Duration
	silent          bool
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

func (p *pulse) hear(now clock.Instant) {
	if p.polled != 0 {
		p.roundTrip += (min(now.Sub(p.polled), PollInterval) - p.roundTrip) / 8
	}
	p.awaited, p.polled, p.silent = 0, 0, false
}

// checkPulses turns from a keeper that has died, frozen or been cut off to the other, long before
// its locks or its registration run out. A mistake costs a few repeated fills.
func (s *shard) checkPulses(now clock.Instant) {
	for _, k := range s.keepers {
		switch p := &k.pulse; {
		case p.silent:
		case p.polled != 0:
			if p.silent = now.Sub(p.polled) > silentAfter+3*p.roundTrip; p.silent {
				s.chooseKeepers(now)
			}
		case p.awaited != 0 && now.Sub(p.awaited) > pollAfter+p.roundTrip && s.waiters.Load() > 0:
			s.pollKeeper(now, k, 0)
		}
	}
}

// standing orders keepers by how soon they would grant a fill.
type standing uint8

const (
	noGuard standing = iota
	silentGuard
	// A newGuard waits out its predecessor, or is of a release that does not tell its budget.
	newGuard
	spendingGuard
)

func (k *keeperLink) standing() standing {
	switch {
	case !k.guard:
		return noGuard
	case k.pulse.silent:
		return silentGuard
	case k.budget.Rate == 0:
		return newGuard
	}
	return spendingGuard
}

// chooseGuards takes the first two keepers of the best standing, and moves the wants that any
// other has.
func (s *shard) chooseGuards(now clock.Instant) {
	var first, second *keeperLink
	best := noGuard
	for _, k := range s.keepers {
		if standing := k.standing(); standing > best {
			first, second, best = k, nil, standing
		} else if standing == spendingGuard && second == nil {
			second = k
		}
	}
	if first != s.guard || second != s.otherGuard {
		s.guard, s.otherGuard = first, second
		s.moveWants(now)
	}
}

// guardFor picks the guard to ask for a key. Nodes agree on it, so their misses make one origin
// read. It is the first, whose link is awake with the feed anyway, until one share is not enough.
func (s *shard) guardFor(key string) *keeperLink {
	first, second := s.guard, s.otherGuard
	if second != nil && (first.budget.Busy || second.budget.Busy) &&
		int(crc32.ChecksumIEEE([]byte(key))>>1)%(first.budget.Rate+second.budget.Rate) >= first.budget.Rate {
		return second
	}
	return first
}
