package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/token"
)

// A query gives no position, yet its session must hear if a failover discards what it showed. So the primary of the key's shard is then
// asked how far its log has got, and the token keeps that as a witness: see token.Part.Queried. A witness sends no read to another server.

var (
	errNoOwner  = errors.New("of the primaries that answer, none or several have this key")
	errOtherRow = errors.New("the nodes have another answer than the query")
)

// witnessed runs a query for a session, and tells it whether the replicas may have rows that the primary has lost, or lack some that have moved there.
// It fails if one of some parts may be lost, or what an earlier query showed, or if nothing can say what this one showed.
func (s *session) witnessed(ctx context.Context, key string, query func(strayReplicas bool) error) error {
	p, cached := s.primaries.owner(ctx, key)
	parts, _ := token.Parse(nil, []byte(s.held.Text)) // A session's own token is well formed.
	var before run
	if p != nil {
		before = p.runs.last()
	}
	// A session that has queried the shard since its last move was sent to the primary then.
	lackCopy := p != nil && !slices.ContainsFunc(parts, before.witnessedInEpoch) && p.runs.tookLately()
	if err := query(lackCopy || before.mayTrailReplicas(s.share.lag)); err != nil {
		return err
	}
	if !cached {
		return s.judgeUnplaced(ctx, key, parts)
	} else if p == nil {
		return s.witnessByNodes(ctx, key, parts, s.primaries.whyNoOwner())
	}
	present, err := p.present(ctx)
	switch {
	case err != nil:
		return s.witnessByNodes(ctx, key, parts, err)
	case !present.continues(before) || !present.routes.place(key).here:
		return s.witnessed(ctx, key, query) // The answer may be from either log.
	}
	if err := s.judge(ctx, key, parts, present); err != nil || s.unjudged {
		return err
	}
	securing, cancel := context.WithTimeout(ctx, spare(ctx, bound))
	defer cancel()
	if present, err = p.awaitFlush(securing, present); err == nil {
		// Nodes report no loss at a quorum's failover, which can discard a commit whose wait was cancelled.
		err = p.secure(securing, present.at, present.incarnation)
	}
	// They may have found a second primary while they were asked.
	if err = cmp.Or(err, p.alone(), s.behind); err != nil {
		return s.witnessByNodes(ctx, key, parts, err)
	}
	s.replaceWitnesses(ctx, key, parts, present, present.witness())
	if len(s.witnesses) > 0 && s.client.Stats().Nodes == 0 {
		p.record(ctx, present)
	}
	return nil
}

// isWitness reports whether a later query's witness can take a part's place. A lent connection is known to show what Freshet and replicas did, too.
func (s *session) isWitness(part token.Part) bool {
	return part.Queried() || (s.lends() && part.Seen())
}

// replaceWitnesses has the token take a new witness in place of its shard's earlier ones, and shed those of other shards that have done their job.
func (s *session) replaceWitnesses(ctx context.Context, key string, parts []token.Part, present run, witness token.Part) {
	replaced := func(part token.Part) bool { return part.Shard == present.routes.shard && !present.disowns(part) }
	crowded := len(parts) > manyParts
	for _, part := range parts {
		if !s.isWitness(part) {
			continue
		}
		// A witness of this epoch does not say that the session read before a bucket changed hands.
		if replaced(part) && s.primaries.mayHaveLostABucket(ctx, present, part.Epoch) {
			elder := part // A new position would escape the note of its report.
			if !present.has(part) {
				elder = witness
				elder.Epoch = part.Epoch
			}
			s.witnesses = append(s.witnesses, elder)
		}
		if replaced(part) || s.outlasted(ctx, key, part) || (crowded && part.Queried() && s.overstayed(part)) {
			s.dropped = append(s.dropped, part)
		}
	}
	s.witnesses = append(s.witnesses, witness)
	if present.holdsOnlyADump() {
		s.witnesses = nil
	}
}

// witnessByNodes stands in for a primary or a quorum that is not heard. A strict read that gives the query's answer has a position for it.
func (s *session) witnessByNodes(ctx context.Context, key string, parts []token.Part, unheard error) error {
	row, kept, err := s.probeRow(ctx, key, parts)
	if err == nil && !s.isAnswer(row) {
		err = errOtherRow
	}
	switch {
	case errors.Is(err, freshet.ErrWriteLost):
		return s.report(err, parts, kept)
	case errors.Is(err, freshet.ErrInvalid):
		return nil
	case err != nil:
		return fmt.Errorf("rollout: %w: %w: %w", freshet.ErrRefused, unheard, err)
	}
	for _, part := range kept {
		if int(part.Shard) < len(s.primaries.shards) && part.Seen() && !among(parts, part) {
			part.Key, part.Database = nil, s.primaries.shards[part.Shard].runs.last().witness().Database
			s.witnesses = append(s.witnesses, part)
		}
	}
	return nil
}

// outlasted reports whether a witness may leave the token. That is for the nodes to say, which are asked about one old position of each shard, for all sessions.
func (r *Rollout) outlasted(ctx context.Context, key string, witness token.Part) bool {
	if int(witness.Shard) >= len(r.primaries.shards) {
		return false
	}
	p := r.primaries.shards[witness.Shard]
	old, known := p.runs.first(witness)
	if last := p.runs.last(); !known || !last.continues(old) || last.epoch != witness.Epoch || last.at.Sub(old.at) <= bound {
		return false
	}
	if settled := p.settled.Load(); settled != nil && settled.has(witness) {
		return true
	}
	if !p.settling.Swap(true) {
		go func() {
			defer time.AfterFunc(time.Second, func() { p.settling.Store(false) })
			asked := old.witness()
			kept, err := p.nodes.ask(context.WithoutCancel(ctx), true, func(ctx context.Context) ([]token.Part, error) {
				return r.probe(ctx, key, []token.Part{asked})
			})
			if err == nil && !slices.ContainsFunc(kept, func(part token.Part) bool { return part.Shard == asked.Shard && len(part.Key) == 0 }) {
				p.settled.Store(&old)
			}
		}()
	}
	return false
}

// manyParts take about half of the headers that a proxy allows a response.
const manyParts = 32

// overstayed reports whether a witness is older than the replicas may lag, and there is no node to say more.
func (r *Rollout) overstayed(witness token.Part) bool {
	if int(witness.Shard) >= len(r.primaries.shards) {
		return false
	}
	p := r.primaries.shards[witness.Shard]
	old, known := p.runs.first(witness)
	last, failure := p.runs.last(), p.nodes.failure.Load()
	return known && last.continues(old) && last.at.Sub(old.at) > p.runs.lag && failure != nil && nodesAreGone(*failure)
}
