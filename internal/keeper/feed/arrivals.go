package feed

import (
	"sort"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// arrivals dates proofs on a node's clock by the order of events alone.
//
// If a message that the node sent at S had arrived here when a probe left, that probe left after S. No interval is
// measured, so this holds even if a hypervisor has hidden a pause from either clock. A strict read, whose
// horizon must not be earlier than its own arrival, therefore rests on probes that left after it came.
type arrivals []arrival

// arrival says that the node's clock had reached sent by the keeper's instant received. Both only grow.
type arrival struct{ sent, received clock.Instant }

func (as *arrivals) note(sent, received clock.Instant) {
	list := *as
	if len(list) == 0 || sent > list[len(list)-1].sent {
		list = append(list, arrival{sent, received})
	}
	// A proof from before the bound is of no use.
	for len(list) > 1 && received.Sub(list[1].received) > protocol.Bound {
		list = list[1:]
	}
	*as = list
}

// before returns a reading that the node's clock had reached by the keeper's instant at, or zero.
func (as arrivals) before(at clock.Instant) clock.Instant {
	if n := sort.Search(len(as), func(i int) bool { return as[i].received > at }); n > 0 {
		return as[n-1].sent
	}
	return 0
}

// reached returns the first instant of the keeper's by which the node's clock is known to have reached a reading. It is zero for zero.
func (as arrivals) reached(sent clock.Instant) clock.Instant {
	if sent == 0 {
		return 0
	} else if i := sort.Search(len(as), func(i int) bool { return as[i].sent >= sent }); i < len(as) {
		return as[i].received
	}
	return clock.Never
}
