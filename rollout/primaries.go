package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

// shortWait is how long a read waits for a primary's answer if it has a safe way on without one.
const shortWait = 250 * time.Millisecond

// primaries holds the parts of sessions' tokens against what a store's primaries show.
type primaries struct {
	shards    []*primary
	sightings sightings
}

func newPrimaries(all []Primary, lag time.Duration) *primaries {
	ps := new(primaries)
	for shard, ask := range all {
		p := &primary{shard: shard, ask: ask, lookout: newLookout(shard), runs: runs{lag: lag}}
		p.together = func(_ context.Context, statements func(Primary) error) error { return statements(ask) }
		p.running = inquiry[run]{ask: p.askRun, timeout: bound}
		p.securing = inquiry[quorum]{ask: p.askQuorum, timeout: quorumTimeout}
		p.flushing = inquiry[flush]{ask: p.askFlush, timeout: quorumTimeout}
		p.nudging = inquiry[bool]{ask: p.askNudge, timeout: bound}
		p.recording = inquiry[token.Part]{ask: p.askRecord, timeout: quorumTimeout}
		ps.shards = append(ps.shards, p)
	}
	return ps
}

// store names the store in a session's notes. Until its first shard has answered, it is any store.
func (ps *primaries) store(ctx context.Context) keyspace.Badge {
	first := ps.shards[0]
	known := first.runs.last()
	if recently := time.Now().Add(-spread); known.at.Before(recently) {
		first.running.join(ctx, recently)
	}
	return known.badge
}

// own returns the parts of a token that are not known to be another store's, and are no witnesses.
func (ps *primaries) own(ctx context.Context, held string) []token.Part {
	if held == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shortWait)
	defer cancel()
	parts, _ := token.Parse(nil, []byte(held)) // A session's own token is well formed.
	return slices.DeleteFunc(parts, func(part token.Part) bool {
		if int(part.Shard) >= len(ps.shards) || part.Queried() {
			return true
		}
		p := ps.shards[part.Shard]
		if part.Badge != 0 && part.Badge != p.runs.last().badge && !p.running.overdue() {
			_, _ = p.running.since(ctx, time.Now().Add(-bound)) // Without an answer, the last one stands.
		}
		if part.IsTicket() {
			p.askIfUnended(ctx, part)
		}
		return p.runs.last().disowns(part)
	})
}

// logged returns a time before which all that a part stands for was logged.
func (ps *primaries) logged(part token.Part) time.Time {
	if part.IsTicket() {
		ended, _ := ps.shards[part.Shard].runs.ended(part)
		return ended
	}
	sighted := ps.sightings.first(token.Append(nil, []token.Part{part}))
	if known, ok := ps.shards[part.Shard].runs.first(part); ok && known.at.Before(sighted) {
		return known.at
	}
	return sighted
}

// unshown reports whether a part is of a read from Freshet whose row the primary is not yet known to show.
func (ps *primaries) unshown(part token.Part) bool {
	return part.Seen() && !ps.shards[part.Shard].shows(ps.logged(part))
}

// await asks until no part is unshown.
func (ps *primaries) await(ctx context.Context, parts []token.Part) error {
	for _, part := range slices.DeleteFunc(slices.Clone(parts), func(part token.Part) bool { return !ps.unshown(part) }) {
		if err := ps.shards[part.Shard].await(ctx, ps.logged(part)); err != nil {
			return fmt.Errorf("rollout: %w: %w", freshet.ErrRefused, err)
		}
	}
	return nil
}

// Freshet may not follow a replica's answer at once:
//
//  1. A commit reaches a replica that is no member, and the query shows it.
//  2. The synchronous replica has stalled. So the commit is not acknowledged, and under a quorum no read from Freshet waits for it.
const quorumSQL = `SELECT quorum, CASE WHEN quorum AND current_setting('synchronous_standby_names') <> ''
  THEN freshet.await_quorum(pg_current_wal_flush_lsn()) ELSE true END,
  (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint FROM freshet.shard`

// quorumTimeout is a little longer than that function waits.
const quorumTimeout = 12 * time.Second

// quorum says whether a run has one.
type quorum struct {
	declared    bool
	incarnation token.Incarnation
}

// askQuorum answers once a quorum, if there is one, holds all of the log.
func askQuorum(ctx context.Context, ask Primary) (q quorum, err error) {
	var (
		holds  bool
		booted int64
	)
	if err = ask(ctx, quorumSQL, &q.declared, &holds, &booted); err == nil && q.declared && !holds {
		err = errors.New("its synchronous replicas lack some of its log")
	}
	q.incarnation = token.IncarnationOf(origin.ServerTime(booted))
	return q, err
}

func (p *primary) askQuorum(ctx context.Context) (quorum, error) {
	q, err := askQuorum(ctx, p.ask)
	if err == nil || q.declared {
		p.noQuorum.Store(!q.declared)
	}
	return q, err
}

// secure returns, for each shard, why a strict read from Freshet may lack what a replica has shown so far.
func (ps *primaries) secure(ctx context.Context) []error {
	ctx, cancel := context.WithTimeout(ctx, shortWait)
	defer cancel()
	now, doubts := time.Now(), make([]error, len(ps.shards))
	var asking sync.WaitGroup
	for i, p := range ps.shards {
		asking.Go(func() { doubts[i] = p.secure(ctx, now, 0) })
	}
	asking.Wait()
	return doubts
}

// secure waits for the quorum to hold what a run had logged by some time. The zero run is whichever answers.
func (p *primary) secure(ctx context.Context, now time.Time, of token.Incarnation) error {
	q, err := quorum{}, context.DeadlineExceeded
	if !p.securing.overdue() {
		q, err = p.securing.since(ctx, now.Add(-bound))
	}
	if q.declared || err != nil && !p.noQuorum.Load() && !p.securing.overdue() {
		q, err = p.securing.since(ctx, now)
	}
	if err == nil && of != 0 && q.incarnation != of {
		err = errRestarted // A successor speaks only for its own log.
	}
	if err != nil && !p.noQuorum.Load() {
		return fmt.Errorf("wait for the quorum of shard %d to hold what a query may have shown: %w", p.shard, err)
	}
	return nil
}
