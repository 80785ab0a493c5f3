package follow

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Replay can be far too late for a read of one's own write, and still too prompt for a change of
// source. So once a read has waited hedgeAfter for the feed, the other keeper is asked too. If that one answers
// first several times in a row, reads ask it in place of the source for hedgeTime. A slow read alone must not
// lead to that: where the whole store is slow it would gain nothing, and each question costs a round of probes and a second feed.
const (
	hedgeAfter = 4 * time.Millisecond
	hedgeTime  = 500 * time.Millisecond
	winsInARow = 3
	// If the source answers first all the same, reads give it twice that long for hedgeTime, up to longestLeeway.
	longestLeeway = 40 * time.Millisecond
)

// awaitedRead is what one read needs of the feed. The zero value is no read.
type awaitedRead struct {
	need wal.LSN
	// If the need is fresh.Unlisted, it waits until the feed lists a commit.
	commit origin.XID
	since  clock.Instant
}

type hedge struct {
	// One read at a time is watched. Once it is slow, the keepers race for it.
	watched, raced awaitedRead
	until          clock.Instant
	// wins counts the races that the other keeper has won, since the source last answered a read first.
	wins        int
	leeway      time.Duration
	leewayUntil clock.Instant
}

// stillWaits reports whether the feed has yet to bring what a read needs.
func (ks *Keepers) stillWaits(r awaitedRead) bool {
	v := &ks.shard.next
	listed := r.need == fresh.Unlisted && !ks.shard.awaits(r.commit)
	return r.since != 0 && v.Applied < r.need && v.Horizon < r.since && !listed
}

// watch has a read that has just asked the source watched, unless another is.
func (ks *Keepers) watch(r awaitedRead) {
	if ks.checkFeed(r.since); !ks.stillWaits(ks.hedge.watched) {
		ks.hedge.watched = r
	}
}

// checkFeed asks the other keeper if the watched read has waited for too long.
func (ks *Keepers) checkFeed(now clock.Instant) {
	h := &ks.hedge
	if now >= h.leewayUntil {
		h.leeway = 0
	}
	waits := ks.stillWaits(h.watched)
	if !waits && h.watched.since > h.until {
		h.wins = 0
	}
	if !waits || ks.source == nil || !ks.readers.AwaitFeed() {
		h.watched = awaitedRead{}
		return
	}
	// A healthy feed can take three round trips, each of which varies: to the keeper, of a probe under way, and of the next.
	if now.Sub(h.watched.since) > max(hedgeAfter+5*ks.source.pulse.roundTrip, h.leeway) {
		if !ks.stillWaits(h.raced) {
			h.raced = h.watched
		}
		h.watched = awaitedRead{}
		ks.askOthers(now)
	}
}

// judgeRace follows each piece of a keeper's feed.
func (ks *Keepers) judgeRace(now clock.Instant, k *Link) {
	h := &ks.hedge
	if h.raced.since == 0 || ks.stillWaits(h.raced) {
		return
	}
	took := now.Sub(h.raced.since)
	h.raced = awaitedRead{}
	if k == ks.source {
		h.wins, h.until = 0, min(h.until, now)
		h.leeway, h.leewayUntil = min(2*took, longestLeeway), now.Add(hedgeTime)
		return
	}
	h.wins, h.leeway = h.wins+1, 0
	if h.wins >= winsInARow {
		h.until = now.Add(hedgeTime)
	}
}

// quicker returns the keeper that a read asks first.
func (ks *Keepers) quicker(now clock.Instant) *Link {
	if i := slices.IndexFunc(ks.links, ks.isAlternative); i >= 0 && now < ks.hedge.until {
		return ks.links[i]
	}
	return ks.source
}

// isAlternative reports whether a keeper that is not the source could continue the feed. On a congested link a second feed would only make both later.
func (ks *Keepers) isAlternative(k *Link) bool {
	hasFeed := k.source != nil && k.base <= ks.shard.next.Applied
	return k != ks.source && hasFeed && !k.pulse.silent && k.Queueing() == 0
}

// askOthers asks for a new proof, which is enough for every read so far. While reads ask another keeper first, it asks the source too.
func (ks *Keepers) askOthers(now clock.Instant) {
	for _, k := range ks.links {
		if ks.isAlternative(k) || (k == ks.source && now < ks.hedge.until) {
			ks.pollKeeper(now, k, wal.Never)
		}
	}
}
