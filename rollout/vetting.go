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
	"github.com/freshet/freshet/internal/model/wal"
)

// A lent connection is held to the rules of a node, by what it says itself:
//
//  1. Before the query, its server shows all that the token names, and all that the staleness bound asks for. Nodes shed what that bound implies.
//  2. It is, or follows, the primary that the nodes have a proof of. With no proof, that must be an admitted one,
//     which the primary's pool leads to, and no earlier than any that the token names or a node has named.
//     It is in the database that the primary's pool leads to.
//  3. After the query, its position goes into the token, once no proof of a node's can fall short of that position.

// vetting applies those rules to one read.
type vetting struct {
	*session
	shard *lender
	key   string
	began time.Time
	// parts are all those of the token, and own those of the key's shard that name a position.
	parts, own []token.Part
	// writes and reads ask the nodes which of the session's parts they would drop. The second is nil until a primary has not shown one in time.
	writes, reads *settling
	settleBeside  func([]token.Part) *settling
}

// lentServer is a replica or a primary that has been admitted to run the query.
type lentServer interface {
	// measure asks how far the query may have seen, on the same connection.
	measure(ctx context.Context, ask Primary) error
	// vouch returns a new answer of the primary whose log the query has read, and a part for all that the query showed.
	vouch(ctx context.Context) (present run, witness token.Part, _ error)
}

// newVetting asks the nodes nothing once beside has ended. A read with no session has an empty token.
func (r *Rollout) newVetting(ctx, beside context.Context, shard *lender, key string) *vetting {
	s := &session{Rollout: r, tokens: new(token.Session)}
	if user := freshet.SessionFrom(ctx); user != nil {
		s.reader, s.tokens = user.On(r.client), token.InsidesFrom(ctx).Session
		r.insides.Noting.Note(s.tokens) // This does nothing unless the session also reads by Get or List.
	}
	s.held = s.tokens.Begin()
	s.notes, _ = s.tokens.Notes(r.primaries.shards[0].runs.last().badge, r.share.lag)
	v := &vetting{session: s, shard: shard, key: key, began: time.Now()}
	v.parts, _ = token.Parse(nil, []byte(s.held.Text)) // A session's own token is well formed.
	v.own = slices.DeleteFunc(slices.Clone(v.parts), func(part token.Part) bool { return int(part.Shard) != shard.primary.shard || part.Open() })
	v.settleBeside = func(parts []token.Part) *settling { return r.settle(beside, key, parts) }
	v.writes = v.settleBeside(slices.DeleteFunc(slices.Clone(v.parts), func(part token.Part) bool { return !part.Exact && !part.Open() }))
	return v
}

// checkOwner fails if the application has picked another shard than the one that alone has the key.
func (v *vetting) checkOwner(ctx context.Context) error {
	if len(v.primaries.shards) == 1 {
		return nil
	}
	switch owner, cached := v.primaries.owner(ctx, v.key); {
	case !cached:
		return nil
	case owner == v.shard.primary:
		return v.checkOwnerByNodes(ctx)
	case owner == nil:
		return v.primaries.whyNoOwner()
	}
	// The last answers may be from before a move.
	v.primaries.refresh(ctx, 0, bound)
	if owner, _ := v.primaries.lastOwner(v.key); owner != v.shard.primary {
		return errElsewhere
	}
	return v.checkOwnerByNodes(ctx)
}

// checkOwnerByNodes asks while some shard is silent. That one may have taken the key, though this one has been restored to before its release.
func (v *vetting) checkOwnerByNodes(ctx context.Context) error {
	if !slices.ContainsFunc(v.primaries.shards, func(p *primary) bool { return p != v.shard.primary && (p.running.failed.Load() || p.running.overdue()) }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, shortWait))
	defer cancel()
	switch owner, err := v.client.ShardOf(ctx, v.key); {
	case err == nil && owner != v.shard.primary.shard:
		return errElsewhere
	case errors.Is(err, freshet.ErrRefused) && ctx.Err() == nil:
		return fmt.Errorf("another shard is silent, and may have the key: %w", err)
	}
	return nil
}

var (
	errElsewhere  = errors.New("the key is not on that shard; pass the pools of the one that has it")
	errDeposed    = errors.New("a pool leads to a primary that has been replaced, or to its replica; stop that server")
	errUnadmitted = errors.New("the server is a copy or has been promoted, and has not been admitted; see freshet status")
	errStranger   = errors.New("a pool of replicas leads to a server or a database that the primary's pool does not, and that is no replica of it")
	errTwo        = errors.New("the nodes hear two primaries, and can prove neither; stop the old one")
	errUnproved   = errors.New("what the session wrote or saw has survived, but no node says that this server is the one that has it")
	errChanged    = errors.New("a move or a restore came between two questions")
)

// sight is what a connection says of its server.
type sight struct {
	isReplica bool
	epoch     keyspace.Epoch
	// A replica's run is the last whose note it has replayed, and its timeline is zero unless it is streaming.
	log logName
	// These two are a replica's.
	replayed, received wal.LSN
}

// logName tells one primary's log from every other, and one database in that log.
type logName struct {
	run      token.Incarnation
	timeline wal.Timeline
	catalog  databaseOID
}

// databaseOID is the same on a primary and its replicas. A connection keeps it when its database is renamed.
type databaseOID uint32

const databaseOIDSQL = `(SELECT oid::bigint FROM pg_database WHERE datname = current_database())`

func (r run) log() logName { return logName{r.incarnation, r.end.Timeline, r.catalog} }

// With a constant argument, the planner would call pg_walfile_name on a replica too, where it fails.
const sightSQL = `SELECT id, epoch, pg_is_in_recovery(),
  coalesce(pg_last_wal_replay_lsn() - '0/0', 0)::bigint, coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint,
  CASE WHEN pg_is_in_recovery() THEN coalesce(freshet.followed_timeline(), 0) ELSE ('x' || pg_walfile_name(pg_current_wal_lsn()))::bit(32)::bigint END,
  CASE WHEN pg_is_in_recovery() THEN coalesce(pg_sequence_last_value(freshet.note_field(freshet.notes_made(), 'booted')), 0)
    ELSE (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint END,
  ` + databaseOIDSQL + `
FROM freshet.shard`

func askSight(ctx context.Context, ask Primary, want int) (s sight, _ error) {
	var shard, epoch, replayed, received, timeline, booted, catalog int64
	switch err := ask(ctx, sightSQL, &shard, &epoch, &s.isReplica, &replayed, &received, &timeline, &booted, &catalog); {
	case notSetUp(err):
		return s, fmt.Errorf("run the SQL of this release's freshet setup there: %w", err)
	case err != nil:
		return s, err
	case int(shard) != want:
		return s, errMisplaced
	}
	s.epoch, s.replayed, s.received = keyspace.Epoch(epoch), wal.LSN(replayed), wal.LSN(received)
	s.log = logName{token.IncarnationOf(origin.ServerTime(booted)), wal.Timeline(timeline), databaseOID(catalog)}
	return s, nil
}

// admit fails unless a connection's server may run the query. Any pool may lead to a primary or to a replica.
func (v *vetting) admit(ctx context.Context, ask Primary, ofReplicas bool) (lentServer, error) {
	here, err := askSight(ctx, ask, v.shard.primary.shard)
	if err != nil {
		return nil, err
	}
	if here.isReplica {
		return v.admitReplica(ctx, ask, here)
	}
	if primary, known := v.shard.primary.runs.askedSince(v.horizon()); ofReplicas && (!known || here.log != primary.log()) {
		return nil, errStranger
	}
	return v.admitPrimary(ctx, ask, here)
}

// proved reports whether nodes have a proof that a run is the shard's primary, and whether they have one for another.
func (v *vetting) proved(log logName) (this, another bool) {
	for _, p := range v.followed() {
		if p.Proved {
			this, another = this || p.Incarnation == log.run, another || p.Incarnation != log.run
		}
	}
	return this, another
}

// followed returns the last primary that each node has known, which may be down by now, as may the node.
func (v *vetting) followed() []token.Primary {
	return v.insides.Primaries(keyspace.Shard(v.shard.primary.shard))
}

// checkPrimary is the second rule.
func (v *vetting) checkPrimary(r run) error {
	this, another := v.proved(r.log())
	ofSuccessor := func(part token.Part) bool {
		return part.Position.Timeline > r.end.Timeline && !r.disowns(part) && !r.keeps(part)
	}
	// A run that this one has a note of came before it, though its timeline is higher, as at a pg_upgrade.
	isSuccessor := func(p token.Primary) bool { return p.Timeline > r.end.Timeline && r.lastNote(p.Incarnation) < 0 }
	switch {
	case another:
		return errDeposed
	case this:
		return nil
	case slices.ContainsFunc(v.own, ofSuccessor), slices.ContainsFunc(v.followed(), isSuccessor):
		return errDeposed
	case r.Unadmitted:
		return errUnadmitted
	case v.insides.Split(r.routes.shard):
		return errTwo
	}
	return nil
}

// conclude fails unless a server's answer stands, and otherwise moves the token past it.
func (v *vetting) conclude(ctx context.Context, server lentServer) error {
	present, witness, err := server.vouch(ctx)
	if err == nil {
		err = v.checkPrimary(present)
	}
	if err != nil {
		return unfitServer{err}
	}
	if place := present.routes.place(v.key); place.cached && !place.here {
		return refusal(v.shard, errElsewhere)
	}
	err = v.judge(ctx, v.key, v.parts, present)
	if errors.Is(err, freshet.ErrWriteLost) && present.has(witness) {
		// What was only in doubt may be there after all, and is then still owed.
		err = errors.Join(err, v.reader.Add(string(token.Append(nil, []token.Part{witness}))))
	}
	if err != nil {
		return err
	}
	// The nodes' verdict is about the log that they follow.
	if this, another := v.proved(present.log()); !v.keptBy(present) && (!this || another) {
		return unfitServer{errUnproved}
	}
	if v.reader == nil {
		return nil
	}
	replaceable := v.parts
	if v.unjudged {
		replaceable = nil // A part that is in doubt stays.
	}
	v.replaceWitnesses(ctx, v.key, replaceable, present, witness)
	settled, _ := v.writes.done()
	v.drop(settled)
	v.advance()
	return nil
}

// keptBy reports whether a primary can say by itself that it has all that the token names of its shard.
func (v *vetting) keptBy(r run) bool {
	return !slices.ContainsFunc(v.own, func(part token.Part) bool { return !r.disowns(part) && !r.keeps(part) })
}
