package follow

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// dispute is what a keeper has said of a deposed primary's keys.
type dispute struct {
	// Its last report that had any arrived at namedAt, and its last of all answered the poll that left at polled.
	namedAt, polled clock.Instant
	// names says that its last report had any.
	names bool
}

// noteDisputes takes a report's keys. One is served again once the horizon has passed its last mention, and the keeper
// that named it has answered a later poll. The horizon alone may be from the other, which does not reach that primary.
func (ks *Keepers) noteDisputes(now clock.Instant, k *Link, report *protocol.Report) {
	named := k.dispute.names
	k.dispute.polled, k.dispute.names = report.Polled, len(report.Disputed) > 0
	if k.dispute.names {
		k.dispute.namedAt = now
	} else if named && ks.source != nil {
		ks.pollKeeper(now, ks.source, wal.Never) // The regular proofs may take three more polls to pass the last mention.
	}
	settled := ks.shard.next.Horizon
	for _, k := range ks.links {
		if d := k.dispute; d.namedAt != 0 && d.polled <= d.namedAt {
			settled = min(settled, d.polled)
		}
	}
	if ks.disputes.Note(now, settled, report.Disputed) {
		ks.shard.next.Disputed = ks.disputes.Keys
		ks.shard.publish()
	}
}
