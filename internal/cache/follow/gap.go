package follow

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// bridgePatience is how long a node waits for a keeper's scout to name the keys of a gap. A refill takes longer.
const bridgePatience = 3 * time.Second

// remember keeps two things that a future keeper will need and could not find out for itself: where a scout
// may start reading, and by when the writers from before a table was published had ended.
func (s *Shard) remember(report *protocol.Report) {
	if s.restart.After < report.Restart.After && report.Restart.After <= cmp.Or(s.landmark.Through, s.next.Applied) {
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

// awaitsBridge reports whether a keeper may yet close the gap that following it would leave.
func (ks *Keepers) awaitsBridge(now clock.Instant, k *Link) bool {
	return ks.gap(k) != nil && !k.cannotBridge && now.Sub(ks.gaplessAt) < bridgePatience
}
