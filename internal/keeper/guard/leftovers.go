package guard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// AsksForShown reports whether nothing but a look at a primary's locks can lead to a fill.
func (gd *Guard) AsksForShown(now clock.Instant, member int) bool {
	if len(gd.config.Spec.Members) == 1 {
		return gd.leftovers.open || gd.leftovers.growing
	}
	streamless := !gd.stream.Open() && !gd.prober.AnyReplica(now, gd.prober.ReplicaCurrent)
	// A replica that is not known to have the primary's log neither fills nor validates a stream.
	// The other keeper must be well on the primary, which may otherwise be a deposed one whose readers would be told of a loss.
	usable := func(now clock.Instant, i int) bool {
		return gd.prober.Answering(now, i) && gd.ledger.Leadership.IsReplica(i) && gd.ledger.Continuity.Verified(i)
	}
	unverified := gd.stream.Late(now) && gd.stream.OnlyPartnerReadsPrimary(now) && !gd.prober.AnyReplica(now, usable)
	return gd.ledger.Leadership.IsPrimary(member) && (streamless || unverified || gd.replicasFailFills(now))
}

// ReplicaLinger is how long another keeper is taken to go on reading a removed replica, once etcd has that none does.
const ReplicaLinger = 6 * time.Second

// leftovers follows the writers that were open on a lone primary when this keeper began, or when the last one stopped reading
// from its replicas. A replica that this keeper never knew may have shown their commits.
type leftovers struct {
	// growing says that a replica may still be read, as it may until lingers. The primary then counts as one that has replicas.
	growing bool
	lingers clock.Instant
	// run, held and unused are from the first sample after that.
	run    origin.ServerTime
	held   wal.LSN
	unused origin.XID
	// open says that one of them may have a commit up to held that does not show.
	open bool
}

// observe takes the lone member's next sample.
func (l *leftovers) observe(sent clock.Instant, s *origin.Sample, config *Config) {
	if !s.Primary {
		return
	}
	if slices.ContainsFunc(config.FormerLists, func(servers []string) bool { return len(servers) > 1 }) {
		l.growing, l.lingers = true, sent.Add(ReplicaLinger)
	}
	if l.run == 0 || l.growing {
		l.run, l.held, l.unused, l.open = s.Started, s.Held, s.UnusedXID, true
		l.growing = sent < l.lingers
	}
	// A server that has restarted shows all the commits that it has.
	running := s.Started == l.run && s.OldestWriter != 0 && s.OldestWriter.Before(l.unused)
	allShown := len(s.Shown) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(s.Shown)), l.hide)
	l.open = l.open && running && !allShown
}

// hide reports whether a table that shows up to a position may lack a commit of theirs.
func (l *leftovers) hide(shown wal.LSN) bool { return l.open && shown < l.held }

// LeftoverProblem names such a writer once it has held up fills for long, and is otherwise empty.
func (gd *Guard) LeftoverProblem(now clock.Instant) string {
	if gd.leftovers.open && now.Sub(gd.prober.OldestWriter().Since) > prober.LongWriter {
		return fmt.Sprintf("a transaction that is open on the primary may have stalled in its commit, which a former replica may have shown; "+
			"until write transaction %d has ended or is seen to be doing something else, the tables that it has changed cannot be read", gd.prober.OldestWriter().XID)
	}
	return ""
}
