package follow

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// switchLead is how much fresher another keeper must be, beyond one poll interval, to be
	// followed instead. Two healthy keepers differ by less.
	switchLead = 250 * time.Millisecond
	// silentHandicap outweighs that, and the preference for a replica's stream.
	silentHandicap = 4 * switchLead
	// stallingHandicap just outweighs them, so that a stalling keeper is still better than a late one.
	stallingHandicap = 3 * switchLead
	// gapLead is how much fresher a keeper must be before it is worth losing every entry for.
	gapLead = 800 * time.Millisecond
	// gapPatience is how long that lead must last while another keeper could continue without a
	// gap. When proofs resume after a failover, whichever keeper reports first seems far ahead.
	gapPatience = 500 * time.Millisecond
)

func (ks *Keepers) chooseKeepers(now clock.Instant) {
	ks.chooseSource(now)
	ks.chooseGuards(now)
}

// chooseSource follows the freshest keeper that can continue from the applied position, and
// accepts a gap only when none can.
func (ks *Keepers) chooseSource(now clock.Instant) {
	var best, freshest *Link
	// While all is well every node follows the same keeper, and the other has little to do. That
	// is the one that streams from a replica, which spares the primary and will survive it.
	usual := max(0, slices.IndexFunc(ks.links, func(k *Link) bool { return k.source != nil && !k.source.Primary }))
	score := func(k *Link) clock.Instant {
		at := k.provenAt
		switch k {
		case ks.links[usual]:
			at = at.Add(ks.pollInterval + switchLead)
		case ks.source:
			at = at.Add(switchLead / 2)
		}
		if k.pulse.silent {
			at = at.Add(-silentHandicap)
		}
		if k.stalling {
			at = at.Add(-stallingHandicap)
		}
		if k.aside {
			at = at.Add(-stallingHandicap)
		}
		return at
	}
	reachable := ks.shard.next.Horizon
	for _, k := range ks.links {
		if k.source == nil {
			continue
		}
		if freshest == nil || k.provenAt > freshest.provenAt {
			freshest = k
		}
		if ks.continues(k) {
			reachable = max(reachable, k.provenAt)
			if best == nil || score(k) > score(best) {
				best = k
			}
		}
	}
	gapPays := freshest != nil && now.Sub(freshest.provenAt) < protocol.Bound && freshest.provenAt.Sub(reachable) > gapLead
	if !gapPays {
		ks.gaplessAt = now
	}
	// If only a silent keeper could continue, the other's scout may start while its stream does.
	ks.stranded = best == nil || best.pulse.silent || gapPays
	mustSkip := gapPays && !slices.ContainsFunc(ks.links, func(k *Link) bool { return ks.mayContinue(now, k) })
	if mustSkip && !freshest.stream.surveying {
		if freshest.source.Primary {
			ks.shard.HeardPrimary(now, freshest.head)
		}
		ks.shard.skipTo(freshest.head, ks.trusts(freshest))
		if s := ks.shard; s.next.Applied == freshest.head {
			// The first feed may yet come from the other keeper, which may have none.
			s.landmark, s.restart = freshest.stream.landmark, freshest.stream.restart
			s.gatherLandmark()
		}
		ks.trustOnly(freshest)
		ks.followKeeper(now, freshest)
	} else if best != nil && best != ks.source {
		ks.followKeeper(now, best)
	}
}

func (ks *Keepers) followKeeper(now clock.Instant, k *Link) {
	ks.source = k
	ks.askAgain(now, k)
}

func (ks *Keepers) askAgain(now clock.Instant, k *Link) {
	ks.pollKeeper(now, k, 0)
	if ks.readers.AwaitFeed() {
		ks.pollKeeper(now, k, ks.asked)
	}
}
