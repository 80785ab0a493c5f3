package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A position leaves tokens once the staleness bound implies it. Where the feed may pass DDL, that counts from when the DDL shows:
//
//  1. A migration's commit is flushed, and stalls for 3 s. Feeds pass it, and proofs go on.
//  2. It shows, and a session reads a new row. Its position has been durable for over 2 s, so the token leaves it out.
//  3. Another node has yet to hear of the migration, and its last proof lets it give the old row.

// settleInterval spaces the looks at the primary's locks that only tokens wait for.
const settleInterval = 500 * time.Millisecond

// settling follows, for one run of the primary, which positions tokens may leave out.
type settling struct {
	through wal.LSN
	// young are the later ones that a look has found to show, and the standbys to hold, with when it did.
	young   []look
	askedAt clock.Instant
	// asked says that the last probe was to look.
	asked    bool
	standbys standbys
	// idleSlot names a slot with no connection, if the last look found that it lacks some of the log.
	idleSlot string
}

type look struct {
	at    clock.Instant
	shown wal.LSN
}

// last returns the highest position that a look has found.
func (s *settling) last() wal.LSN {
	if n := len(s.young); n > 0 {
		return s.young[n-1].shown
	}
	return s.through
}

// AsksToSettle is called once for each probe, and reports whether it should look for the sake of tokens. An idle primary is left alone.
func (rd *Reader) AsksToSettle(now clock.Instant, member int) bool {
	s := &rd.showing.settling
	if member != rd.ledger.Leadership.Primary() {
		return false
	}
	s.asked = rd.prober.FeedMayPassDDL(now) && rd.ledger.Member(member).Held > s.last() && now.Sub(s.askedAt) >= settleInterval
	if s.asked {
		s.askedAt = now
	}
	return s.asked
}

// IdleSlot names a lone primary's slot that no standby uses, if that keeps tokens from emptying.
func (rd *Reader) IdleSlot(now clock.Instant) string {
	if !rd.prober.FeedMayPassDDL(now) {
		return ""
	}
	return rd.showing.settling.idleSlot
}

// observe takes the answer to a probe that left at sent.
func (s *settling) observe(sent, now clock.Instant, primary *origin.Sample) {
	for len(s.young) > 0 && sent.Sub(s.young[0].at) > protocol.Bound {
		s.through = s.young[0].shown
		s.young = slices.Delete(s.young, 0, 1)
	}
	s.standbys.observe(now, primary.Standbys)
	if s.asked {
		s.idleSlot = ""
		if primary.IdleSlot < primary.Held {
			s.idleSlot = primary.IdleSlotName
		}
	}
	shown := primary.Held
	if !flaw.On(flaw.UnseenStandby) {
		shown = min(shown, s.standbys.hold(), cmp.Or(primary.IdleSlot, wal.Never))
	}
	if s.asked && primary.NoDDL && shown > s.last() {
		s.young = append(s.young, look{now, shown})
	}
}
