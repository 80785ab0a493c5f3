package keeper

import (
	"github.com/freshet/freshet/internal/model/clock"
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
	return len(k.probes.members) > 1 && k.ledger.IsPrimary(member) && k.stream.state != open && !k.anyReplica(now, k.replicaCurrent)
}
