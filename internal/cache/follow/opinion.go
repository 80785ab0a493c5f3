package follow

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// A keeper is far slower than another if its answers take twice as long, and slowerMargin more.
const slowerMargin = 50 * time.Millisecond

// opinion is what a poll to one keeper says of the others.
func (ks *Keepers) opinion(now clock.Instant, to *Link) (opinion protocol.Opinion) {
	for _, other := range ks.links {
		if other == to {
			continue
		}
		opinion.Aside = opinion.Aside || other.aside
		if other.feeds(now) && !to.pulse.outpaces(&other.pulse) {
			opinion.Feeds = true
			opinion.Spends = opinion.Spends || other.budget.Rate > 0
			opinion.Outpaces = opinion.Outpaces || other.pulse.outpaces(&to.pulse)
		}
	}
	return opinion
}

// feeds reports whether a keeper could feed the nodes. A brief silence does not count against that,
// or a busy network would pass the shares back and forth.
func (k *Link) feeds(now clock.Instant) bool {
	return k.source != nil && now.Sub(k.provenAt) < gapLead
}

func (p *pulse) outpaces(other *pulse) bool { return other.delay > 2*p.delay+slowerMargin }
