package follow

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// bridgePatience is how long a node waits for a keeper's scout to name the keys of a gap. A refill takes 15 s or more.
// A scout needs dozens of round trips to start, and the misses that a gap causes make those slow. A keeper whose scout fails says so.
const bridgePatience = 8 * time.Second

// remember keeps two things that a future keeper will need and could not find out for itself: where a scout
// may start reading, and by when the writers from before a table was published had ended.
func (s *Shard) remember(report *protocol.Report) {
	// One that was taken before the node had a landmark may turn out to lie past it.
	reaches := func(r origin.Restart) bool {
		return r.From != 0 && r.After <= cmp.Or(s.landmark.Through, s.next.Applied)
	}
	if reaches(report.Restart) && (!reaches(s.restart) || s.restart.After < report.Restart.After) {
		s.restart = report.Restart
	}
	if ended := report.WritersEnded; ended != 0 && (s.writersEnded.LSN == 0 || ended < s.writersEnded.LSN || !s.next.History.Contains(s.writersEnded)) {
		s.writersEnded = wal.Position{Timeline: s.next.History.Timeline, LSN: ended}
	}
}

// gap returns what a keeper needs to continue the feed from before its log, or nil if it need not or cannot.
func (ks *Keepers) gap(k *Link) *protocol.Gap {
	s := ks.shard
	if !ks.stranded || s.restart.From == 0 || ks.continues(k) {
		return nil
	}
	gap := &protocol.Gap{From: s.restart.From, System: s.next.History.System, Timeline: s.next.History.Timeline, Booted: s.incarnation.Booted}
	if ks.trusts(k) {
		return gap
	} else if s.landmark.Stamp == 0 || s.landmark.Through < s.restart.After {
		return nil
	}
	gap.Landmark = s.landmark
	return gap
}

// continues reports whether a keeper can feed the node from its position.
func (ks *Keepers) continues(k *Link) bool {
	return k.source != nil && k.base <= ks.shard.next.Applied && ks.trusts(k)
}

// mayContinue reports whether a keeper is worth waiting for, when the freshest would leave a gap. Its stream may
// be about to catch up, or its scout to close the gap. Just after a restart or a failover, it may merely not have heard of that.
func (ks *Keepers) mayContinue(now clock.Instant, k *Link) bool {
	waited := now.Sub(ks.gaplessAt)
	covers := k.stream.head != 0 && k.stream.base <= ks.shard.next.Applied && ks.trusts(k)
	bridges := k.source != nil && now.Sub(k.provenAt) < protocol.Bound && ks.gap(k) != nil && !k.cannotBridge
	// Under a new incarnation, a replica's stream stands still until its keeper has verified that replica.
	verifies := k.source != nil && !k.source.Primary && !k.pulse.silent && now.Sub(ks.shard.next.BootedAt) <= witnessPatience
	return covers && (waited <= gapPatience || verifies) || bridges && waited < bridgePatience
}
