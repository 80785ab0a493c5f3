package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary flushes a commit before it shows it, and a session may have read it from a replica meanwhile, even from one
// that is marked out by now. So a fill from a primary counts only as far as its stream, or else a look at its locks, vouches for it.

// shown is a position up to which every commit that changed a table is visible on the member.
func (k *Keeper) shown(member int, table string) wal.LSN {
	m := k.ledger.Member(member)
	if !m.Primary {
		return m.Replayed
	}
	if _, validated := k.validatingSample(); validated && k.stream.member == member {
		return k.log.checked
	}
	if factsOf(m).Version() != k.facts.Version() || k.replicaShowsNewerFacts() {
		return 0
	}
	return m.Shown[table]
}

// asksForShown reports whether nothing but a look at a primary's locks can lead to a fill.
func (k *Keeper) asksForShown(now clock.Instant, member int) bool {
	if len(k.probes.members) == 1 {
		return k.probes.leftovers.open || k.probes.leftovers.growing
	}
	streamless := k.stream.state != open && !k.anyReplica(now, k.replicaCurrent)
	return k.ledger.IsPrimary(member) && (streamless || k.replicasFailFills(now))
}

// replicaLinger is how long another keeper is taken to go on reading a removed replica, once etcd has that none does.
const replicaLinger = 6 * time.Second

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
		l.growing, l.lingers = true, sent.Add(replicaLinger)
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
