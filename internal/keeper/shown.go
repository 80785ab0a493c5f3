package keeper

import (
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
		return k.probes.leftovers.open
	}
	return k.ledger.IsPrimary(member) && k.stream.state != open && !k.anyReplica(now, k.replicaCurrent)
}

// leftovers follows the writers that were open when the keeper first heard from a lone primary.
// A replica that has since been removed may have shown their commits.
type leftovers struct {
	// run, held and unused are from that first sample.
	run    origin.ServerTime
	held   wal.LSN
	unused origin.XID
	open   bool
}

// observe takes the lone member's next sample. A node may have started too late to know of a removed replica,
// so it also counts that commits wait for a standby which is missing.
func (l *leftovers) observe(s *origin.Sample, hadReplicas bool) {
	if !s.Primary {
		return
	} else if l.run == 0 {
		*l = leftovers{run: s.Started, held: s.Held, unused: s.UnusedXID, open: hadReplicas || !s.CanAcknowledge()}
	}
	// A server that has restarted shows all the commits that it has.
	l.open = l.open && s.Started == l.run && s.OldestWriter != 0 && s.OldestWriter.Before(l.unused)
}

// hide reports whether a table that shows up to a position may lack a commit of theirs.
func (l *leftovers) hide(shown wal.LSN) bool { return l.open && shown < l.held }
