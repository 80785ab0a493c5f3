package follow

import (
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Replay can be far too late for a read of one's own write, and still too prompt for a change of
// source. So once a read has waited hedgeAfter for the feed, the other keeper is asked too. If that
// happens several times in a row, reads ask both from the start for hedgeTime. One slow read must not
// lead to that: any network has some, and each question costs a round of probes and a second feed.
const (
	hedgeAfter = 4 * time.Millisecond
	hedgeTime  = 500 * time.Millisecond
	slowInARow = 3
)

type hedge struct {
	// One read at a time is watched, from since until the feed reaches its need.
	need wal.LSN
	// If the need is fresh.Unlisted, it is until the feed lists a commit.
	commit origin.XID
	since  clock.Instant
	until  clock.Instant
	// slow counts the watched reads that were, since the last that the source alone answered in time.
	slow int
}

// watching reports whether the watched read is still waiting.
func (ks *Keepers) watching() bool {
	v, h := &ks.shard.next, &ks.hedge
	listed := h.need == fresh.Unlisted && !ks.shard.awaits(h.commit)
	return h.since != 0 && v.Applied < h.need && v.Horizon < h.since && !listed
}

// checkFeed starts to hedge if the watched read has waited for too long.
func (ks *Keepers) checkFeed(now clock.Instant) {
	h := &ks.hedge
	if !ks.watching() || ks.source == nil || !ks.readers.AwaitFeed() {
		if h.since > h.until && !ks.watching() {
			h.slow = 0
		}
		h.since = 0
	} else if now.Sub(h.since) > hedgeAfter+5*ks.source.pulse.roundTrip {
		// A healthy feed can take three round trips, each of which varies: to the keeper, of a probe under way, and of the next.
		if h.since, h.slow = 0, h.slow+1; h.slow >= slowInARow {
			h.until = now.Add(hedgeTime)
		}
		ks.askOthers(now, wal.Never) // a new proof is enough for every read so far
		ks.chooseGuards(now)
	}
}

// alternatives yields each keeper but the source that could continue the feed. On a congested link a second feed would only make both later.
func (ks *Keepers) alternatives(yield func(*Link) bool) {
	for _, k := range ks.links {
		usable := k.source != nil && !k.pulse.silent && k.Queueing() == 0 && k.base <= ks.shard.next.Applied
		if k != ks.source && usable && !yield(k) {
			return
		}
	}
}

func (ks *Keepers) askOthers(now clock.Instant, need wal.LSN) {
	for k := range ks.alternatives {
		ks.pollKeeper(now, k, need)
	}
}
