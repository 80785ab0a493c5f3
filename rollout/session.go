package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// session is what a user's session carries of this store, as one read found it.
type session struct {
	*Rollout
	reader *freshet.Session
	tokens *token.Session
	held   token.Sent
	store  keyspace.Badge
	notes  token.Notes
	mark   []byte
	past   token.Past
	// unsecured says that Freshet may not yet follow the replicas of some other shard than the key's.
	unsecured bool
	// onReplica says that one has given the answer.
	onReplica bool
	// behind says why the primary, which has given it, may not have shown all that a replica had. No replica's answer is there to compare.
	behind error
	// unjudged says that the answer stands although a doubt remains, which a new witness would hide.
	unjudged bool
	// isAnswer reports whether a row is what the query gave.
	isAnswer func(freshet.Row) bool
	// Once a query's answer stands, the token loses dropped and gains witnesses.
	dropped, witnesses []token.Part
}

// sessionOf returns nil if the read has no session, or the Rollout can only compare.
func (r *Rollout) sessionOf(ctx context.Context) *session {
	user := freshet.SessionFrom(ctx)
	if user == nil || len(r.primaries.shards) == 0 {
		return nil
	}
	tokens, store := token.InsidesFrom(ctx).Session, r.primaries.store(ctx)
	s := &session{Rollout: r, reader: user.On(r.client), tokens: tokens, store: store, past: tokens.Past()}
	if s.past != token.Unused {
		s.held = tokens.Begin()
	}
	s.notes, s.mark = tokens.Notes(store, r.share.lag)
	return s
}

func (s *session) note(from token.Source) {
	if !s.lends() {
		s.tokens.NoteNow(s.store, from)
	}
}

// needsNote reports whether an answer of the primary does. If not, the session's past is unknown from now on, even to a query that overlaps this one.
func (s *session) needsNote() bool {
	s.tokens.Begin()
	return s.tokens.Past() == token.Noted
}

// justLeftFreshet is a guess by the clocks of two processes. If it is wrong, a query runs twice or needlessly on the primary.
func (s *session) justLeftFreshet() bool {
	return time.Since(s.notes[token.FromCache]).Abs() <= s.share.lag
}

// caughtUp reports whether the replicas are known to have all that Freshet and the primary have shown the session.
// They do once some process has known of its notes for as long as they can lag.
func (s *session) caughtUp() bool {
	newest := slices.MaxFunc(s.notes[:token.FromReplica], time.Time.Compare)
	if newest.Equal(s.notes[token.CaughtUp]) {
		return true
	}
	// A note is made before its read, which may take the bound.
	if time.Since(s.primaries.sightings.first(s.mark)) <= s.share.lag+bound {
		return false
	}
	s.tokens.NoteCaughtUp(s.store, s.share.lag, newest)
	return true
}

// recent reports whether a replica may still lack what a part stands for.
func (s *session) recent(part token.Part) bool {
	return time.Since(s.primaries.logged(part)) <= s.share.lag
}

// leavesReplica reports whether a replica has answered the session since Freshet last did.
func (s *session) leavesReplica() bool {
	return s.notes[token.FromReplica].After(s.notes[token.FromCache])
}

// mayMove fails unless Freshet can follow all that the session's queries have shown of a key.
func (s *session) mayMove(ctx context.Context, key string) error {
	if s == nil || !s.leavesReplica() {
		return nil
	}
	doubts := s.primaries.secure(ctx)
	doubt := cmp.Or(doubts...)
	if doubt == nil {
		return nil
	}
	s.unsecured = true
	s.shadow.noteError(doubt)
	if p, _ := s.primaries.owner(ctx, key); p != nil {
		return doubts[p.shard]
	}
	return doubt
}

// replicaAnswered returns a time, by this process's clock, after the last answer that Get or List had from a replica.
func (s *session) replicaAnswered() (by time.Time, ever bool) {
	last := s.notes[token.FromReplica]
	if last.IsZero() {
		return by, false
	}
	return s.primaries.sightings.first(fmt.Append(s.tokens.Salt(), last.UnixMilli())), true
}

// awaitPrimary fails unless a key's primary shows all that replicas have shown the session. They show a commit while it still waits for another replica.
func (s *session) awaitPrimary(ctx context.Context, key string) error {
	answered, ever := s.replicaAnswered()
	if !ever {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*shortWait)
	defer cancel()
	var err error
	if p, cached := s.primaries.owner(ctx, key); p != nil {
		err = p.await(ctx, answered)
	} else if cached {
		err = errNoOwner
	}
	if err != nil {
		return fmt.Errorf("rollout: %w: %w", freshet.ErrRefused, err)
	}
	return nil
}

func (s *session) drop(parts []token.Part) { s.dropped = append(s.dropped, parts...) }

// advance ends a query, as its answer ends a read from Freshet.
func (s *session) advance() {
	if s.past == token.Unused && s.onReplica && len(s.witnesses) > 0 {
		s.note(token.FromReplica) // A token with no notes would send its next query to the primary.
	}
	if len(s.dropped)+len(s.witnesses) > 0 {
		s.tokens.Advance(s.held, []byte(token.Merge(string(s.without(s.dropped)), string(token.Append(nil, s.witnesses)))))
	}
}

// without returns the token that the read found, less some parts.
func (s *session) without(parts []token.Part) []byte {
	all, _ := token.Parse(nil, []byte(s.held.Text)) // A session's own token is well formed.
	return token.Append(nil, slices.DeleteFunc(all, func(part token.Part) bool { return among(parts, part) }))
}

func among(parts []token.Part, part token.Part) bool {
	return slices.ContainsFunc(parts, func(p token.Part) bool {
		return p.Shard == part.Shard && p.Badge == part.Badge && p.Incarnation == part.Incarnation && p.Epoch == part.Epoch && p.Position == part.Position &&
			p.ID == part.ID && p.Queried() == part.Queried()
	})
}
