package feed

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// driftShare is the share of any interval by which two clocks may disagree: 2%.
	driftShare = 50
	// hiddenPause is how far a node's clock may gain on ours before we doubt our own.
	hiddenPause = 50 * time.Millisecond
)

// clockBridge translates a time on the keeper's clock into one on a node's, without comparing the two clocks.
// It is finer than arrivals and reaches further back, but a short hidden pause misleads it. So it dates no proof.
//
// Say a node sent a poll at S by its clock, and it arrived here at R by ours. An answer that was 30 ms old
// at R is then from no earlier than S - 30 ms by the node's clock, since the poll left before it arrived.
//
// That needs our clock to have counted those 30 ms. A hypervisor can freeze this machine and hide the
// pause, and an old answer would then pass for new. The node's clock gives that away by jumping ahead of ours.
type clockBridge struct {
	pairs [8]struct{ sent, received clock.Instant }
	next  int

	// lead follows how far the node's clock readings are ahead of ours, as fast as clocks can drift.
	lead    time.Duration
	notedAt clock.Instant
	// leapt is when they last gained more than that. No earlier instant can be carried over.
	leapt clock.Instant
}

func (b *clockBridge) note(sent, received clock.Instant) {
	pair := &b.pairs[b.next]
	pair.sent, pair.received = sent, received
	b.next = (b.next + 1) % len(b.pairs)

	lead, drift := sent.Sub(received), received.Sub(b.notedAt)/driftShare
	switch {
	case b.notedAt == 0:
		b.lead = lead
	case lead > b.lead+drift+hiddenPause:
		b.lead, b.leapt = lead, received
	default:
		b.lead = min(max(lead, b.lead-drift), b.lead+drift)
	}
	b.notedAt = received
}

// before returns a reading that the node's clock had reached by the keeper's instant at.
func (b *clockBridge) before(at clock.Instant) (theirs clock.Instant) {
	if at == 0 || at < b.leapt {
		return 0
	}
	for _, pair := range b.pairs {
		age := max(0, pair.received.Sub(at))
		theirs = max(theirs, pair.sent.Add(-age-age/driftShare))
	}
	return theirs
}
