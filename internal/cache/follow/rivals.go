package follow

import "github.com/freshet/freshet/internal/cluster/protocol"

// noteRivals keeps a keeper's list for its successors. One that has not been polled has yet to hear of its predecessors'.
func (ks *Keepers) noteRivals(report *protocol.Report) {
	if report.Registered {
		ks.rivals = report.Rivals.Lasting()
	}
}

// rivalsFor returns the latest list, with what the other keepers that answer have reported.
func (ks *Keepers) rivalsFor(k *Link) protocol.Rivals {
	rivals := ks.rivals
	for _, other := range ks.links {
		if other != k && !other.pulse.silent {
			rivals = rivals.With(other.rivals...)
		}
	}
	return rivals
}
