package stream

import (
	"fmt"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
)

// Problem explains why the log has not reached the newest proofs.
func (rd *Reader) Problem(now clock.Instant) string {
	const starting = "the stream is starting; an open write transaction delays that"
	switch {
	case rd.awaitsReceiver(now):
		return "no replica receives the synchronous primary's WAL, so only the keys that a scout finds unchanged are served; " +
			"repair a replica, or empty synchronous_standby_names"
	case rd.stream.state == open && rd.torn(now, rd.ledger.Member(rd.stream.member)):
		return "the primary is silent, and a replica has WAL that it has not replayed, perhaps only part of a record; " +
			"start the primary, or promote a replica"
	case rd.stream.state == open:
		return "the stream is behind"
	case rd.stream.state == opening && rd.prober.OldestWriter().XID != 0 && now.Sub(max(rd.stream.since, rd.prober.OldestWriter().Since)) > prober.LongWriter:
		return fmt.Sprintf("the stream cannot start until write transaction %d has ended on the primary; "+
			"until then, a table that an open transaction has changed can be read only from a current replica", rd.prober.OldestWriter().XID)
	case rd.stream.state == opening && rd.stream.err != nil && now.Sub(rd.stream.since) > shortLife:
		return fmt.Sprintf("%s (the stream before ended with: %v)", starting, rd.stream.err)
	case rd.stream.err != nil && rd.bestSource(now) >= 0:
		return fmt.Sprintf("no stream: %v", rd.stream.err)
	case rd.stream.state == opening:
		return starting
	}
	return "no stream: no member is safe to stream from"
}

func (rd *Reader) awaitsReceiver(now clock.Instant) bool {
	return rd.prober.PrimaryAnswers(now) && len(rd.ledger.Member(rd.ledger.Leadership.Primary()).SyncStandbys) > 0 &&
		rd.unreceived() && !rd.prober.AnyReplica(now, rd.prober.ReplicaReceives)
}
