package stream

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// A zone that had one keeper and the other's source would take both streams with it. So where members have zones,
// a keeper avoids those in its partner's. See journal/zones.md.

// exposedGrace is how long a source is kept whose only fault is its zone. Keepers change when a zone is lost or
// returns, and the members have enough to do just then.
const exposedGrace = 4 * time.Second

// liesIn reports whether a member is known to be in the zone of just one of the keepers.
func (rd *Reader) liesIn(member int, zone placement.Zone) bool {
	zones := rd.config.Zones
	return zone != "" && zones.Own != zones.Partner && rd.config.Spec.Members[member].Zone == zone
}

// primaryByZones reports whether the primary's stream falls to this keeper, if only one division lets a stream outlive either zone.
func (rd *Reader) primaryByZones(now clock.Instant) (ours, decided bool) {
	outside := func(zone placement.Zone, primary bool) bool {
		for i := range rd.config.Spec.Members {
			if rd.prober.Answering(now, i) && rd.ledger.Member(i).Primary == primary && !rd.liesIn(i, zone) {
				return true
			}
		}
		return false
	}
	zones := rd.config.Zones
	ours = outside(zones.Partner, true) && outside(zones.Own, false)
	theirs := outside(zones.Own, true) && outside(zones.Partner, false)
	return ours, ours != theirs
}

// givesWay reports whether it is for this keeper to move, when both read the same kind of member.
func (rd *Reader) givesWay(now clock.Instant) bool {
	if ours, decided := rd.primaryByZones(now); decided {
		return ours != rd.FromPrimary()
	}
	return rd.config.Rank != 0
}
