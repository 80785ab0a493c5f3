package stream

import "github.com/freshet/freshet/internal/model/wal"

// A primary flushes a commit before it shows it, and a session may have read it from a replica meanwhile, even from one
// that is marked out by now. So a fill from a primary counts only as far as its stream, or else a look at its locks, vouches for it.

// Shown is a position up to which every commit that changed a table is visible on the member.
func (rd *Reader) Shown(member int, table string) wal.LSN {
	m := rd.ledger.Member(member)
	if !m.Primary {
		return m.Replayed
	}
	if _, validated := rd.validatingSample(); validated && rd.stream.member == member {
		return rd.log.Checked
	}
	if factsOf(m).Version() != rd.facts.Version() || rd.replicaShowsNewerFacts() {
		return 0
	}
	return m.Shown[table]
}
