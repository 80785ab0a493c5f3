package stream

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Around a failover, one member may have log that the stream's source is not going to get for seconds.
// Every proof names that log, so none is reached. It happens in two ways:
//
//  1. The primary dies, and its last commits got only as far as the other replica. No slot can be made there without a primary.
//  2. A new primary is alone, until a failover manager tells the replicas to follow it. Its commits wait for them.
//
// A scout on that member then names the keys in that log, and all others stay hits. See journal/two-streams.md.
// The same scout serves a primary that has no replica, when its decoding is late.

// aheadLinger is time enough for the stream to catch up once its source receives again.
const aheadLinger = time.Second

// memberAhead is the member that such a scout reads.
type memberAhead struct {
	member int
	run    origin.ServerTime
	// probed is when it was last asked, and still had the facts. A later move of buckets changes no key.
	probed clock.Instant
	// caughtUp is when the scout's word began to count.
	caughtUp clock.Instant
}

// furthestAhead returns the member that has log which no stream can reach, or -1.
func (rd *Reader) furthestAhead(now clock.Instant) int {
	newest := rd.ledger.Newest().At
	if newest.Sub(rd.proven.At) <= scoutLag && rd.scout.ahead == nil {
		return -1
	}
	if primary := rd.ledger.Leadership.Primary(); primary >= 0 && rd.prober.Answering(now, primary) {
		if (rd.unreceived() || rd.lateAlone()) && rd.speaksForScout(primary) && rd.continuesFrom(primary, rd.reachedByNodes().After) {
			return primary
		}
		return -1
	}
	ahead, furthest := -1, rd.ledger.Member(rd.stream.member).Held
	for i := range rd.config.Spec.Members {
		if m := rd.ledger.Member(i); m.Held > furthest && !m.Primary && rd.speaksForScout(i) {
			ahead, furthest = i, m.Held
		}
	}
	return ahead
}

// unreceived reports whether proofs have for a while named log that no replica has.
func (rd *Reader) unreceived() bool {
	return rd.ledger.Newest().At.Sub(rd.ledger.Within(rd.ledger.Continuity.Received()).At) > scoutLag
}

// lateAlone reports whether decoding is late on a shard that has no replica for a scout to read.
func (rd *Reader) lateAlone() bool {
	for i, m := range rd.config.Spec.Members {
		if i != rd.stream.member && !m.Out {
			return false
		}
	}
	return rd.stream.state == open && rd.log.Ready() && rd.proven.At != 0 && rd.ledger.Newest().At.Sub(rd.proven.At) > scoutLag
}

// continuesFrom reports whether the primary's log is known to go on from a position of the stream's. It need not:
//
//  1. The primary's machine alone is rolled back, and writes as much again. The replicas are stuck with the lost log.
//  2. A scout on the primary goes on from the stream's position, and does not name the keys in which the two logs differ.
func (rd *Reader) continuesFrom(primary int, reached wal.LSN) bool {
	return reached <= rd.ledger.Leadership.History().Began() || reached >= rd.members[primary].firstHeld
}

// reachedByNodes says where a scout must start to continue from the feed, or is zero if that is not known.
func (rd *Reader) reachedByNodes() origin.Restart {
	switch restart := rd.gaps.restart; {
	case !rd.log.Ready():
		return rd.widestGap()
	case restart.After <= rd.log.Checked:
		return origin.Restart{From: restart.From, After: rd.log.Checked}
	}
	return origin.Restart{}
}

// aheadStart says where a scout on a member must start, or is zero if that is not known. Once the keeper has no log, its fills need
// one on the primary from what it has itself seen a replica hold and the primary show. The other keeper may have taken the nodes further, or still feed them.
func (rd *Reader) aheadStart(member int) origin.Restart {
	start, own := rd.reachedByNodes(), rd.gaps.restart
	if rd.log.Ready() || !rd.ledger.Member(member).Primary || own.From == 0 || rd.gaps.booted != rd.ledger.Incarnation().Booted {
		return start
	}
	own.After = max(own.After, min(rd.ledger.Continuity.Received(), rd.showing.through))
	if (start.From == 0 || own.After < start.After) && rd.continuesFrom(member, own.After) {
		return own
	}
	return start
}

// bridging reports whether the scout is closing a gap in front of the log. Nodes that have the gap could not use
// what a scout found beyond the log, and each new start brings them nearer to dropping their entries.
func (rd *Reader) bridging() bool {
	return rd.scout.state != closed && rd.scout.forGap && rd.log.Ready()
}

// scoutAhead runs the scout on such a member, and reports whether it does.
func (rd *Reader) scoutAhead(now clock.Instant) bool {
	s, member := &rd.scout, rd.furthestAhead(now)
	if s.ahead == nil {
		if member < 0 || now < s.retryAt || rd.bridging() {
			return false
		}
		from := rd.aheadStart(member)
		if from.From == 0 {
			return false
		}
		if s.state != closed {
			rd.closeScout()
		}
		// A primary flushes a change of the catalog before it shows it, so no probe could vouch for the log past one.
		m := rd.ledger.Member(member)
		rd.openScout(now, member, origin.ScoutRequest{Restart: from, SameCatalog: m.Primary && !flaw.On(flaw.ScoutCatalog)})
		s.ahead, s.forGap, s.neededAt = &memberAhead{member: member, run: m.Started}, false, now
		return true
	}
	needed, m := member == s.ahead.member, rd.ledger.Member(s.ahead.member)
	if needed {
		s.neededAt = now
	}
	if !rd.speaksForScout(s.ahead.member) || m.Started != s.ahead.run || !s.history.Equal(m.History) || s.facts != rd.facts.Version() ||
		!needed && (now.Sub(s.neededAt) > aheadLinger || rd.widestGap().From != 0) {
		rd.closeScout()
		rd.alarm.By(now)
		return false
	}
	if reached := min(s.log.Head, m.Replayed); reached >= s.described {
		s.log.Checked, s.ahead.probed, s.ahead.caughtUp = reached, m.Sent, cmp.Or(s.ahead.caughtUp, now)
		// One that fails at the same record each time never gets here, and its pauses go on growing.
		if now.Sub(s.ahead.caughtUp) >= aheadLinger {
			s.pause = 0
		}
	}
	return true
}
