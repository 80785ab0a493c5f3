package node

import (
	"context"
	"errors"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/scout"
	"github.com/freshet/freshet/internal/reactor"
)

// Proofs may wait for an audit, so it is short, and one that fails is not soon repeated.
const auditTimeout, auditPause = time.Second, 10 * time.Second

// audit is one prober's scout.Audit of a run of its member.
type audit struct {
	scout.Audit
	fork    wal.LSN
	run     origin.ServerTime
	retryAt clock.Instant
}

// annotate says in a sample whether its member has written since the shard's history left it.
func (a *audit) annotate(r *runner, task *reactor.Task, member int, sample *origin.Sample, shards wal.History) {
	sample.UnwrittenSince = a.unwrittenSince(r, task, member, sample, shards)
	if sample.UnwrittenSince != 0 {
		sample.Dispute = a.Dispute
	}
	sample.Written = a.retryAt == clock.Never && a.run == sample.Started
}

func (a *audit) unwrittenSince(r *runner, task *reactor.Task, member int, sample *origin.Sample, shards wal.History) wal.LSN {
	if !sample.Primary || !shards.Descends(sample.History) || !sample.CanAcknowledge() {
		return 0
	}
	target := r.target(member)
	if fork := shards.Shared(sample.History); fork != a.fork || sample.Started != a.run {
		// Under a quorum, a write that the new primary lacks shows the declaration to be false.
		namesKeys := target.Spec.Shards[target.Shard].Acks != config.AcksQuorum
		*a = audit{Audit: scout.Audit{Fork: fork, NamesKeys: namesKeys}, fork: fork, run: sample.Started}
	}
	if clock.Now() < a.retryAt {
		return 0
	}
	task.Leave()
	ctx, cancel := context.WithTimeout(r.ctx, auditTimeout)
	defer cancel()
	target.Probed = postgres.IdentityOf(*sample)
	spare := target.SpareSender()
	err := spare.Acquire(ctx, 1)
	if err == nil {
		defer spare.Release(1)
		err = a.Extend(ctx, target, sample)
	}
	switch {
	case err == nil:
		return a.Fork
	case errors.Is(err, scout.ErrWritten):
		a.retryAt = clock.Never
	default:
		a.retryAt = clock.Now().Add(auditPause)
		r.logger.Warn("cannot tell an old primary's writes from its housekeeping", "error", err)
	}
	return 0
}
