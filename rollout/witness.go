package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// A query gives no position, yet its session must hear if a failover discards what it showed. So the primary of the key's shard is then
// asked how far its log has got, and the token keeps that as a witness: see token.Part.Queried. A witness sends no read to another server.

var errNoOwner = errors.New("no primary that answers has this key")

// witnessed runs a query for a session. It fails if an earlier one showed what may be lost, or if nothing can say what this one showed.
func (s *session) witnessed(ctx context.Context, key string, query func() error) error {
	p, cached := s.primaries.owner(ctx, key)
	var before run
	if p != nil {
		before = p.runs.last()
	}
	if err := query(); err != nil || !cached {
		return err
	}
	earlier, _ := token.Parse(nil, []byte(s.held.Text)) // A session's own token is well formed.
	earlier = slices.DeleteFunc(earlier, func(part token.Part) bool { return !part.Queried() })
	s.drop(slices.DeleteFunc(slices.Clone(earlier), func(part token.Part) bool { return !s.primaries.outlasted(part) }))
	if p == nil {
		return s.witnessByNodes(ctx, key, earlier, errNoOwner)
	}
	earlier = slices.DeleteFunc(earlier, func(part token.Part) bool { return int(part.Shard) != p.shard || before.disowns(part) })
	present, err := p.present(ctx)
	switch {
	case err != nil:
		return s.witnessByNodes(ctx, key, earlier, fmt.Errorf("ask the primary of shard %d what the query may have shown: %w", p.shard, err))
	case !present.continues(before):
		return s.witnessed(ctx, key, query) // The answer may be from either log.
	}
	if err := s.judge(ctx, key, earlier, present); err != nil {
		return err
	}
	s.witnesses = []token.Part{present.witness(keyspace.Shard(p.shard))}
	return nil
}

// judge has the nodes say what became of the witnesses for which their primary cannot vouch.
func (s *session) judge(ctx context.Context, key string, witnesses []token.Part, present run) error {
	orphans := slices.DeleteFunc(slices.Clone(witnesses), present.has)
	if len(orphans) == 0 {
		if orphans = s.restored(ctx, key, witnesses); len(orphans) == 0 {
			return nil
		}
	}
	_, err := s.probe(ctx, key, orphans)
	switch {
	case errors.Is(err, freshet.ErrInvalid):
		return nil
	case nodesAreGone(err) && s.share.now() < Ready:
		// They may never be back. A plain restart must not fail a read of every session.
		if err = nil; slices.ContainsFunc(orphans, func(part token.Part) bool { return !present.mayHave(part) }) {
			err = unjudged(orphans[0].Shard)
		}
	case err != nil && !errors.Is(err, freshet.ErrWriteLost):
		return fmt.Errorf("rollout: %w: %w: %w", freshet.ErrRefused, errChanged, err)
	}
	if err != nil {
		s.tokens.Forget(s.held, s.without(orphans))
	}
	s.drop(orphans)
	return err
}

// witnessByNodes stands in for a primary that is not heard. A strict read's position covers all that was acknowledged before it.
func (s *session) witnessByNodes(ctx context.Context, key string, earlier []token.Part, unheard error) error {
	if s.share.now() < Ready {
		return nil // At 0 a replica's answer needs neither nodes nor its primary.
	}
	kept, err := s.probe(ctx, key, earlier)
	switch {
	case errors.Is(err, freshet.ErrWriteLost):
		s.tokens.Forget(s.held, s.without(slices.DeleteFunc(earlier, func(part token.Part) bool { return among(kept, part) })))
		return err
	case errors.Is(err, freshet.ErrInvalid):
		return nil
	case err != nil:
		return fmt.Errorf("rollout: %w: %w: %w", freshet.ErrRefused, unheard, err)
	}
	for _, part := range kept {
		if int(part.Shard) < len(s.primaries.shards) {
			part.Key, part.Database = nil, cmp.Or(part.Database, s.primaries.shards[part.Shard].runs.last().database)
			s.witnesses = append(s.witnesses, part)
		}
	}
	return nil
}

// probe reads strictly with just some parts, and returns the next token's. Unlike the session's own read, it does not put that ahead of the replicas.
func (r *Rollout) probe(ctx context.Context, key string, parts []token.Part) ([]token.Part, error) {
	probe, err := r.client.ResumeSession(string(token.Append(nil, parts)))
	if err != nil {
		return nil, err
	}
	_, err = probe.GetStrict(ctx, key)
	kept, _ := token.Parse(nil, []byte(probe.Token())) // A session's own token is well formed.
	return kept, err
}

// restored returns the parts from before this process first heard their primaries, if the nodes call one lost.
// A dump that was restored before then has left the run and the log as they were.
func (r *Rollout) restored(ctx context.Context, key string, parts []token.Part) []token.Part {
	early := slices.DeleteFunc(slices.Clone(parts), func(part token.Part) bool {
		return part.Open() || part.Position.LSN >= r.primaries.shards[part.Shard].runs.last().knownFrom
	})
	if failed := r.probeFailed.Load(); len(early) == 0 || failed != nil && time.Since(*failed) < spread {
		return nil
	}
	_, err := r.probe(ctx, key, early)
	if nodesAreGone(err) {
		r.probeFailed.Store(new(time.Now()))
	}
	if errors.Is(err, freshet.ErrWriteLost) {
		return early
	}
	return nil
}

// outlasted reports whether a primary still had a witness when the replicas must have had it too.
func (ps *primaries) outlasted(witness token.Part) bool {
	if int(witness.Shard) >= len(ps.shards) {
		return false
	}
	rs := &ps.shards[witness.Shard].runs
	first, known := rs.first(witness)
	last := rs.last()
	return known && last.has(witness) && witness.Position.LSN >= last.knownFrom && last.at.Sub(first.at) > rs.lag
}
