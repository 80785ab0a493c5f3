package pgmodel

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Audit is one keeper's reading of a deposed primary's log, past the fork.
type Audit struct {
	run           origin.ServerTime
	fork, through wal.LSN
	dispute       *origin.Dispute
	written       bool
}

// Annotate says in a sample what the member has written since the shard's history left it.
func (a *Audit) Annotate(m *Member, s *origin.Sample, shards wal.History) {
	if !s.Primary || !shards.Descends(s.History) || !s.CanAcknowledge() {
		return
	}
	fork := shards.Shared(s.History)
	first := a.run != s.Started || a.fork != fork
	if first {
		*a = Audit{run: s.Started, fork: fork, through: min(fork, s.Held)}
	}
	for _, r := range m.log {
		if r.End <= a.through || r.End > s.Held || r.kind == runningXacts {
			continue
		}
		if a.dispute == nil {
			a.dispute = &origin.Dispute{Fingerprint: s.Catalog.Fingerprint}
		}
		a.written = a.written || !first || m.shard.Kind == Quorum || r.kind == tableCommit || !a.dispute.Add(r.Commit)
	}
	a.through, s.Written = max(a.through, s.Held), a.written
	if !a.written {
		s.UnwrittenSince, s.Dispute = fork, a.dispute
	}
}
