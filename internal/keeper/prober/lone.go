package prober

import (
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A primary flushes DDL before it shows it, and the stream does not mention it. With replicas, the feed waits until one of them,
// or a look at the primary's locks, rules such DDL out. A lone primary's feed cannot, since it would stop for as long as a migration runs.
//
// So a feed may pass DDL that does not show only while no replica can show it to anyone, and its position then says nothing of the catalog.
// Keepers take up a new list of members one after the other, so each goes by the former lists too.

// ReplicaLinger is how long another keeper is taken to go on reading a removed replica, once etcd has that none does.
const ReplicaLinger = 6 * time.Second

// FeedMayPassDDL reports whether some node may rely on a feed that has passed DDL which does not show.
// Rows must then come from the primary, and only its probes tell which catalog they are of.
func (pr *Prober) FeedMayPassDDL(now clock.Instant) bool {
	return len(pr.config.Spec.Members) == 1 || (pr.wasLone() || now < pr.loneUntil) && !flaw.On(flaw.FormerLone)
}

// wasLone cannot tell such a list from one whose other members were marked out, since a former list names only those in service.
func (pr *Prober) wasLone() bool {
	return slices.ContainsFunc(pr.config.FormerLists, func(servers []string) bool { return len(servers) == 1 })
}

// noteLoneEnd comes before the settings change. A lone keeper's last proofs outlast its list by the staleness bound.
func (pr *Prober) noteLoneEnd(now clock.Instant) {
	if pr.wasLone() {
		pr.loneUntil = now.Add(protocol.Bound)
	}
}

// Leftovers follows the writers that were open on a lone primary when this keeper began, or when the last one stopped reading
// from its replicas. A replica that this keeper never knew may have shown their commits.
type Leftovers struct {
	// Growing says that a replica may still be read, as it may until lingers. The primary then counts as one that has replicas.
	Growing bool
	lingers clock.Instant
	// run, held and unused are from the first sample after that.
	run    origin.ServerTime
	held   wal.LSN
	unused origin.XID
	// Open says that one of them may have a commit up to held that does not show.
	Open bool
	// lastAt is when the last probe left whose answer had either.
	lastAt clock.Instant
}

// Leftovers has none on a shard of several members.
func (pr *Prober) Leftovers() *Leftovers { return &pr.leftovers }

// observe takes the lone member's next sample.
func (l *Leftovers) observe(sent clock.Instant, s *origin.Sample, formerLists [][]string) {
	if !s.Primary {
		return
	}
	if slices.ContainsFunc(formerLists, func(servers []string) bool { return len(servers) > 1 }) {
		l.Growing, l.lingers = true, sent.Add(ReplicaLinger)
	}
	if l.run == 0 || l.Growing {
		l.run, l.held, l.unused, l.Open = s.Started, s.Held, s.UnusedXID, true
		l.Growing = sent < l.lingers
	}
	// A server that has restarted shows all the commits that it has.
	running := s.Started == l.run && s.OldestWriter != 0 && s.OldestWriter.Before(l.unused)
	allShown := len(s.Shown) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(s.Shown)), l.Hide)
	if l.Open = l.Open && running && !allShown; l.Any() {
		l.lastAt = sent
	}
}

// Any reports whether there are such writers, or may yet be.
func (l *Leftovers) Any() bool { return l.Open || l.Growing }

// Hide reports whether a table that shows up to a position may lack a commit of theirs.
func (l *Leftovers) Hide(shown wal.LSN) bool { return l.Open && shown < l.held }

// ReplicaMayShow reports whether a replica may show, or have shown, a commit that the primary hid from a probe that left at sent.
func (pr *Prober) ReplicaMayShow(sent clock.Instant) bool {
	return len(pr.config.Spec.Members) > 1 || sent <= pr.leftovers.lastAt && !flaw.On(flaw.FormerReplicas)
}
