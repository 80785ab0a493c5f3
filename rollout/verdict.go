package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

// A query's answer stands only if all that the session wrote or saw of its key has survived.
//
//  1. The primaries vouch for what they can. That needs no node, though one that answers promptly may know better.
//  2. The rest is in doubt, and needs the nodes' verdict.
//  3. With no verdict the read is refused. At a share of 0 there may never be one, so there a doubt counts as a loss.

// standing is what the primaries can say of a part, for a read of one key.
type standing uint8

const (
	unrelated standing = iota
	vouched
	doubted
)

var errDoubted = errors.New("a restart, a failover, a restore or a seizure may have undone what the session wrote or saw, and no node says whether it did")

// standing is given a new answer of the key's primary.
func (ps *primaries) standing(ctx context.Context, part token.Part, key string, owner run) standing {
	claim := owner.routes.place(key).claim
	if part.Open() {
		return unrelated
	} else if int(part.Shard) >= len(ps.shards) {
		return ofStranger(claim)
	}
	p := ps.shards[part.Shard]
	if part.Shard == owner.routes.shard {
		owner.learnCommits(ctx, p.ask, part)
	}
	switch {
	case part.Shard != owner.routes.shard:
	case owner.disowns(part):
		return ofStranger(claim)
	case owner.keeps(part) && !ps.returnedWithout(ctx, part, key, owner):
		return vouched
	default:
		return doubted
	}
	// What a shard has once said of a move stays true.
	last := p.runs.last()
	known := last.handedOver(part, key, claim)
	if known == doubted {
		present, err := p.present(ctx)
		if err != nil && last.neverHad(key, claim) && !last.disowns(part) {
			return unrelated // A silent shard must not stop its writers' reads of all the others.
		} else if err != nil {
			return doubted
		}
		present.learnCommits(ctx, p.ask, part)
		known = present.handedOver(part, key, claim)
	}
	if known == vouched && ps.leftByMove(ctx, claim.Bucket, part.Shard, part.Epoch, owner) {
		return doubted
	}
	return known
}

// returnedWithout reports whether a key's bucket has come to a part's shard since the part, and may have come without the part's write.
func (ps *primaries) returnedWithout(ctx context.Context, part token.Part, key string, owner run) bool {
	claim := owner.routes.place(key).claim
	return claim.Epoch > part.Epoch && (ps.everSeized(ctx, owner, []origin.Claim{claim}) || ps.leftByMove(ctx, claim.Bucket, part.Shard, part.Epoch, owner))
}

// mayHaveLostABucket reports whether one that has left or reached a shard since an epoch may have been seized or moved without its writes, or still awaits its take.
func (ps *primaries) mayHaveLostABucket(ctx context.Context, r run, since keyspace.Epoch) bool {
	if since >= r.epoch {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, shortWait))
	defer cancel()
	moved := slices.DeleteFunc(slices.Clone(r.routes.moves.Claims), func(c origin.Claim) bool { return c.Epoch <= since })
	return ps.everSeized(ctx, r, moved) || slices.ContainsFunc(moved, func(c origin.Claim) bool {
		untaken := !slices.ContainsFunc(ps.shards, func(p *primary) bool { return p.runs.last().routes.placeOf(c.Bucket).here })
		return untaken || since < ps.behind(c.Bucket, r.routes.shard, r)
	})
}

// everSeized reports whether some shard may ever have seized the bucket of one of a shard's claims.
func (ps *primaries) everSeized(ctx context.Context, owner run, claims []origin.Claim) bool {
	return slices.ContainsFunc(ps.shards, func(p *primary) bool {
		known, err := p.runs.last(), error(nil)
		// Only a word from after the owner's can rule that out.
		if p.shard != int(owner.routes.shard) && known.at.Before(owner.routes.at) {
			known, err = p.present(ctx)
		}
		return err != nil || slices.ContainsFunc(claims, func(c origin.Claim) bool { return slices.Contains(known.routes.seized, c.Bucket) })
	})
}

// ofStranger is the standing of a part that is of another store, or of a shard that is gone.
func ofStranger(claim origin.Claim) standing {
	if claim.Seized {
		return doubted
	}
	return unrelated
}

// neverHad reports whether a key seems never to have moved, and to be another shard's.
func (r run) neverHad(key string, taken origin.Claim) bool {
	return r.routes.place(key).claim.Epoch == 0 && taken.Epoch <= origin.FirstEpoch
}

// handedOver is the standing of one of this shard's parts, for a key that another shard has by some claim.
func (r run) handedOver(part token.Part, key string, taken origin.Claim) standing {
	own := r.routes.place(key).claim
	switch {
	case r.disowns(part):
		return ofStranger(taken)
	case r.neverHad(key, taken):
		// Both shards may have been restored to before a move.
		if taken.Epoch == origin.FirstEpoch && part.Epoch > origin.FirstEpoch && !r.keeps(part) {
			return doubted
		}
		return unrelated
	case !r.keeps(part), part.Epoch > r.epoch, own.Owned:
		return doubted
	case own.Epoch <= part.Epoch:
		return unrelated
	case taken.Seized, taken.Epoch != own.Epoch+1, taken.Rows != 0 && own.Rows != 0 && taken.Rows != own.Rows:
		return doubted
	}
	return vouched
}

// judge fails unless some parts have survived, as far as they bear on a key of a primary that has just answered.
func (s *session) judge(ctx context.Context, key string, parts []token.Part, owner run) error {
	var related []token.Part
	worst := unrelated
	for _, part := range parts {
		if s.isWitness(part) && part.Shard == owner.routes.shard {
			// To ask about these too would send Freshet every read, at any share.
			if owner.has(part) && owner.routes.place(key).claim.Epoch <= part.Epoch {
				continue
			}
			part.Key = nil // This read's witness will replace it, so the verdict must hold for its own key too.
		}
		if standing := s.primaries.standing(ctx, part, key, owner); standing != unrelated {
			related, worst = append(related, part), max(worst, standing)
		}
	}
	return s.decide(ctx, key, related, worst, owner)
}

// judgeUnplaced is judge for a key that no set-up is known to have. Any shard may have its row.
func (s *session) judgeUnplaced(ctx context.Context, key string, parts []token.Part) error {
	for _, p := range s.primaries.shards {
		isSetUp := p.runs.last().incarnation != 0
		own := slices.DeleteFunc(slices.Clone(parts), func(part token.Part) bool { return int(part.Shard) != p.shard || part.Open() })
		if !slices.ContainsFunc(own, func(part token.Part) bool { return !part.Queried() || !isSetUp }) {
			continue
		}
		present, err := p.present(ctx)
		if err != nil {
			return s.witnessByNodes(ctx, key, parts, err)
		}
		own, worst := slices.DeleteFunc(own, present.disowns), vouched
		present.learnCommits(ctx, p.ask, own...)
		if slices.ContainsFunc(own, func(part token.Part) bool { return !present.keeps(part) }) {
			worst = doubted
		}
		if err := s.decide(ctx, key, own, worst, present); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) decide(ctx context.Context, key string, parts []token.Part, worst standing, present run) error {
	if len(parts) == 0 {
		return nil
	}
	kept, err := s.primaries.shards[present.routes.shard].nodes.ask(ctx, worst == doubted, func(ctx context.Context) ([]token.Part, error) {
		return s.probe(ctx, key, parts)
	})
	switch {
	case errors.Is(err, freshet.ErrWriteLost):
		return s.report(err, parts, kept)
	case err == nil, worst == vouched:
		return nil
	case errors.Is(err, freshet.ErrInvalid): // Nodes promise nothing of a key that they do not serve.
		s.unjudged = true
		return nil
	case s.givesUp(err, present):
		kept = slices.DeleteFunc(slices.Clone(parts), func(part token.Part) bool {
			return part.Shard != present.routes.shard || !present.keeps(part) || s.primaries.returnedWithout(ctx, part, key, present)
		})
		return s.report(fmt.Errorf("rollout: %w: %w", freshet.ErrWriteLost, errDoubted), parts, kept)
	}
	return fmt.Errorf("rollout: %w: %w: %w", freshet.ErrRefused, errDoubted, err)
}

// givesUp reports whether a doubt counts as a loss. Nodes refuse for a moment after any restart or failover, so a young primary's are waited for.
func (s *session) givesUp(err error, present run) bool {
	return s.share.now() < Ready && (nodesAreGone(err) || freshet.Retryable(err) && time.Since(present.began) > spread)
}

func nodesAreGone(err error) bool {
	return errors.Is(err, freshet.ErrUnavailable) || errors.Is(err, freshet.ErrClosed)
}

// report returns a loss among some parts, and leaves the token with those that are kept.
func (s *session) report(loss error, parts, kept []token.Part) error {
	gone := slices.DeleteFunc(slices.Clone(parts), func(part token.Part) bool { return among(kept, part) })
	s.tokens.Forget(s.held, s.without(gone))
	// What was only in doubt may be there after all, and is then still owed.
	s.note(token.FromPrimary)
	// Nodes have moved these onto the present log. In place of a witness, one would pass for a read from Freshet.
	moved := slices.DeleteFunc(slices.Clone(kept), func(part token.Part) bool {
		return !slices.ContainsFunc(gone, func(old token.Part) bool { return old.Shard == part.Shard && !old.Queried() })
	})
	return errors.Join(loss, s.reader.Add(token.Merge(string(token.Append(nil, moved)), token.AfterDirectRead(s.reader.Token(), time.Now()))))
}
