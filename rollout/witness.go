package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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
	s.drop(slices.DeleteFunc(slices.Clone(earlier), func(part token.Part) bool { return !s.outlasted(ctx, key, part) }))
	if p == nil {
		return s.witnessByNodes(ctx, key, earlier, errNoOwner)
	}
	// A shard takes a bucket at a higher epoch than its former owner had.
	former := slices.DeleteFunc(slices.Clone(earlier), func(part token.Part) bool {
		return int(part.Shard) == p.shard || part.Epoch >= before.epoch || !s.primaries.moved(part)
	})
	if s.calledLost(ctx, key, former) {
		s.tokens.Forget(s.held, s.without(former))
		return fmt.Errorf("rollout: %w: the key's bucket has changed owners", freshet.ErrWriteLost)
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
		orphans = slices.DeleteFunc(witnesses, func(part token.Part) bool { return part.Position.LSN >= present.knownFrom })
		if !s.calledLost(ctx, key, orphans) {
			return nil
		}
	}
	_, err := s.probe(ctx, key, orphans)
	switch {
	case errors.Is(err, freshet.ErrInvalid):
		return nil
	case s.share.now() < Ready && !errors.Is(err, freshet.ErrWriteLost) && len(slices.DeleteFunc(slices.Clone(orphans), present.mayHave)) == 0:
		err = nil // A plain restart must not fail a read of every session.
	case s.givesUp(err, orphans[0].Shard):
		err = unjudged(orphans[0].Shard)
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
	if _, err = probe.GetStrict(ctx, key); nodesAreGone(err) && ctx.Err() == nil {
		r.nodesGone.Store(new(time.Now()))
	} else if freshet.Retryable(err) {
		r.nodesRefused.Store(new(time.Now()))
	}
	kept, _ := token.Parse(nil, []byte(probe.Token())) // A session's own token is well formed.
	return kept, err
}

// calledLost reports whether the nodes call one of some parts lost, though their primaries vouch for them. Only nodes know of a seizure,
// or of a dump that was restored before this process began. A query must outlive Freshet, so any other outcome counts as no.
func (r *Rollout) calledLost(ctx context.Context, key string, parts []token.Part) bool {
	if len(parts) == 0 || lately(&r.nodesGone) {
		return false
	}
	if lately(&r.nodesRefused) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, shortWait)
		defer cancel()
	}
	_, err := r.probe(ctx, key, parts)
	return errors.Is(err, freshet.ErrWriteLost)
}

func lately(event *atomic.Pointer[time.Time]) bool {
	at := event.Load()
	return at != nil && time.Since(*at) < spread
}

// moved reports whether a witness's shard may have given up buckets since.
func (ps *primaries) moved(witness token.Part) bool {
	if int(witness.Shard) >= len(ps.shards) {
		return false
	}
	p := ps.shards[witness.Shard]
	last := p.runs.last()
	return !last.disowns(witness) && (last.epoch != witness.Epoch || p.running.failed.Load())
}

// outlasted reports whether a witness may leave the token. That is for the nodes to say, which are asked about one old position of each shard, for all sessions.
func (r *Rollout) outlasted(ctx context.Context, key string, witness token.Part) bool {
	if int(witness.Shard) >= len(r.primaries.shards) {
		return false
	}
	p := r.primaries.shards[witness.Shard]
	old, known := p.runs.first(witness)
	if last := p.runs.last(); !known || !last.continues(old) || last.epoch != witness.Epoch || witness.Position.LSN < last.knownFrom || last.at.Sub(old.at) <= bound {
		return false
	}
	if settled := p.settled.Load(); settled != nil && settled.has(witness) || r.share.now() < Ready && lately(&r.nodesGone) {
		return true
	}
	if !p.settling.Swap(true) {
		go func() {
			defer time.AfterFunc(time.Second, func() { p.settling.Store(false) })
			asked := old.witness(witness.Shard)
			kept, err := r.probe(context.WithoutCancel(ctx), key, []token.Part{asked})
			if err == nil && !slices.ContainsFunc(kept, func(part token.Part) bool { return part.Shard == asked.Shard && len(part.Key) == 0 }) {
				p.settled.Store(&old)
			}
		}()
	}
	return false
}
