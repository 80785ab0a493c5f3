package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// Around a failover, one member may have log that the stream's source is not going to get for seconds.
// Every proof names that log, so none is reached. It happens in two ways:
//
//  1. The primary dies, and its last commits got only as far as the other replica. No slot can be made there without a primary.
//  2. A new primary is alone, until a failover manager tells the replicas to follow it. Its commits wait for them.
//
// A scout on that member then names the keys in that log, and all others stay hits. See journal/two-streams.md.

// aheadLinger is time enough for the stream to catch up once its source receives again.
const aheadLinger = time.Second

// memberAhead is the member that such a scout reads.
type memberAhead struct {
	member int
	run    origin.ServerTime
	// probed is when it was last asked, and still had the facts. A later move of buckets changes no key.
	probed clock.Instant
}

// furthestAhead returns the member that has log which no stream can reach, or -1.
func (k *Keeper) furthestAhead(now clock.Instant) int {
	newest := k.ledger.Newest().At
	if newest.Sub(k.proven.At) <= scoutLag && k.scout.ahead == nil {
		return -1
	}
	if primary := k.ledger.Primary(); primary >= 0 && k.answering(now, primary) {
		if newest.Sub(k.ledger.Within(k.ledger.Received()).At) > scoutLag && k.speaksForScout(primary) {
			return primary
		}
		return -1
	}
	ahead, furthest := -1, k.ledger.Member(k.stream.member).Held
	for i := range k.config.Spec.Members {
		if m := k.ledger.Member(i); m.Held > furthest && !m.Primary && k.speaksForScout(i) {
			ahead, furthest = i, m.Held
		}
	}
	return ahead
}

// reachedByNodes says where a scout must start to continue from the feed, or is zero if that is not known.
func (k *Keeper) reachedByNodes() origin.Restart {
	switch restart := k.gaps.restart; {
	case !k.log.ready():
		return k.widestGap()
	case restart.After <= k.log.checked:
		return origin.Restart{From: restart.From, After: k.log.checked}
	}
	return origin.Restart{}
}

// scoutAhead runs the scout on such a member, and reports whether it does.
func (k *Keeper) scoutAhead(now clock.Instant) bool {
	s, member := &k.scout, k.furthestAhead(now)
	if s.ahead == nil {
		if member < 0 || now < s.retryAt {
			return false
		}
		from := k.reachedByNodes()
		if from.From == 0 {
			return false
		}
		if s.state != closed {
			k.closeScout()
		}
		// A primary flushes a change of the catalog before it shows it, so no probe could vouch for the log past one.
		m := k.ledger.Member(member)
		k.openScout(member, origin.ScoutRequest{Restart: from, SameCatalog: m.Primary && !flaw.On(flaw.ScoutCatalog)})
		s.ahead, s.forGap, s.neededAt = &memberAhead{member: member, run: m.Started}, false, now
		return true
	}
	needed, m := member == s.ahead.member, k.ledger.Member(s.ahead.member)
	if needed {
		s.neededAt = now
	}
	if !k.speaksForScout(s.ahead.member) || m.Started != s.ahead.run || !s.history.Equal(m.History) || s.facts != k.facts.Version() ||
		!needed && (now.Sub(s.neededAt) > aheadLinger || k.widestGap().From != 0) {
		k.closeScout()
		k.wakeAt(now)
		return false
	}
	if reached := min(s.log.head, m.Replayed); reached >= s.described {
		s.log.checked, s.ahead.probed = reached, m.Sent
	}
	return true
}
