package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// replicaLag is how far behind its primary a replica may answer. It is less than the age at which a node may shed a part.
const replicaLag = bound * 3 / 4

var (
	errUnrelated = errors.New("the replica is not known to follow the primary's present run")
	errBehind    = errors.New("the replica is behind the session or the staleness bound")
)

// lentReplica is a replica that has a primary's log as far as a read needs. It shows all that it has replayed.
type lentReplica struct {
	*vetting
	// before is from before the query, which saw nothing past upper.
	before sight
	upper  wal.LSN
}

// horizon returns the time before which every acknowledged write must show. An open part has no position, so it asks for all that preceded it.
func (v *vetting) horizon() time.Time {
	horizon := v.began.Add(-replicaLag)
	for _, part := range v.parts {
		if !part.Open() {
			continue
		}
		if sighted := v.primaries.sightings.first(token.Append(nil, []token.Part{part})); sighted.After(horizon) {
			horizon = sighted
		}
	}
	return horizon
}

// learnBound sees to it that the primary has been asked for its position since the read's horizon, and about the tickets of its earlier runs.
func (v *vetting) learnBound(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, bound))
	defer cancel()
	p, horizon := v.shard.primary, v.horizon()
	primary, known := p.runs.askedSince(horizon)
	if !known {
		primary, err = p.running.since(ctx, horizon)
	}
	primary.learnCommits(ctx, p.ask, v.own...)
	return err
}

// admitReplica takes the note of the primary's run, on that run's timeline, as evidence that a replica's positions are in that run's log.
func (v *vetting) admitReplica(ctx context.Context, ask Primary, here sight) (lentServer, error) {
	primary, known := v.shard.primary.runs.askedSince(v.horizon())
	switch {
	case known && here.log.catalog != primary.catalog:
		return nil, errStranger
	case !known || here.log != primary.log():
		return nil, errUnrelated
	}
	if err := v.checkPrimary(primary); err != nil {
		return nil, err
	}
	lacks := func(part token.Part) bool {
		if part.IsTicket() {
			return part.Incarnation == here.log.run && part.Mark() > here.replayed
		}
		// A reader's part can have another name for the run, as after a dump's restore.
		mayBeOfRun := part.Incarnation == here.log.run || (part.Seen() && part.Position.Timeline == here.log.timeline && !primary.disowns(part))
		return mayBeOfRun && part.Asks() > here.replayed
	}
	if here.replayed < primary.flushed || slices.ContainsFunc(v.own, lacks) {
		return nil, errBehind
	}
	if err := v.checkTickets(ctx, ask, primary); err != nil {
		return nil, err
	}
	return &lentReplica{vetting: v, before: here}, nil
}

// checkTickets fails unless a replica that has the marks of the session's tickets shows their commits. One of an earlier run
// counts too, since a prepared transaction can commit in a later one.
func (v *vetting) checkTickets(ctx context.Context, ask Primary, primary run) error {
	tickets := slices.DeleteFunc(slices.Clone(v.own), func(part token.Part) bool { return !part.IsTicket() || primary.disowns(part) })
	if len(tickets) == 0 {
		return nil
	}
	said, err := askEndings(ctx, ask, tickets)
	if err == nil && slices.ContainsFunc(tickets, func(part token.Part) bool { return !said.shows(part) }) {
		return errBehind
	}
	return err
}

func (r *lentReplica) measure(ctx context.Context, ask Primary) error {
	ctx, cancel := context.WithTimeout(ctx, bound)
	defer cancel()
	after, err := askSight(ctx, ask, r.shard.primary.shard)
	if err != nil {
		return err
	}
	if !after.isReplica || after.log != r.before.log {
		return errUnrelated
	}
	r.upper = origin.ReplicaUpper(after.replayed, after.received)
	return nil
}

// vouch asks the primary, since a replica cannot tell of a move or a restore that it has yet to replay, nor whether a quorum holds its log.
func (r *lentReplica) vouch(ctx context.Context) (present run, witness token.Part, err error) {
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, bound))
	defer cancel()
	p := r.shard.primary
	present, err = p.running.since(ctx, time.Now())
	switch {
	case err != nil:
		return present, witness, fmt.Errorf("ask the primary what it has: %w", err)
	case present.log() != r.before.log || !r.keptBy(present):
		return present, witness, errUnrelated
	case present.epoch != r.before.epoch || present.floor() > r.before.replayed:
		return present, witness, errChanged
	}
	// Without a database's name the part is like a node's, which the primary may not show yet.
	witness = present.witness()
	witness.Position.LSN, witness.Incarnation, witness.Database = r.upper, present.incarnation.After(present.Mark), 0
	return present, witness, p.secure(ctx, present.at, present.incarnation)
}
