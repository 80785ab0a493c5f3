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
	s.notes, s.mark = tokens.Notes(store)
	return s
}

func (s *session) note(from token.Source) { s.tokens.NoteNow(s.store, from) }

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
	s.tokens.Note(s.store, token.CaughtUp, newest)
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

// mayMove reports whether Freshet can follow all that the session's queries have shown.
func (s *session) mayMove(ctx context.Context) bool {
	if !s.leavesReplica() {
		return true
	}
	err := s.primaries.secure(ctx)
	if err != nil {
		s.shadow.noteError(err)
	}
	return err == nil
}

// drop takes parts out of the token, as the answer to a read would.
func (s *session) drop(parts []token.Part) {
	if len(parts) == 0 {
		return
	}
	all, _ := token.Parse(nil, []byte(s.held.Text)) // The parts came from it.
	s.tokens.Advance(s.held, token.Append(nil, slices.DeleteFunc(all, func(part token.Part) bool {
		return slices.ContainsFunc(parts, func(gone token.Part) bool {
			return gone.Shard == part.Shard && gone.Badge == part.Badge && gone.Incarnation == part.Incarnation && gone.Position == part.Position
		})
	})))
}

// confirm is called after a query, and fails unless what the session wrote or saw has outlasted that.
// A primary can vouch only for its own run. What became of an earlier one is for the nodes to say.
func (s *session) confirm(ctx context.Context, key string, parts []token.Part) error {
	orphans, unanswered := s.primaries.orphans(ctx, parts)
	if len(orphans) == 0 && unanswered == nil {
		return nil
	}
	// The nodes may now drop a part that a replica still lacks.
	s.note(token.FromPrimary)
	_, err := s.reader.GetStrict(ctx, key)
	switch gone := errors.Is(err, freshet.ErrUnavailable) || errors.Is(err, freshet.ErrClosed); {
	case err == nil || errors.Is(err, freshet.ErrWriteLost):
		return err
	case errors.Is(err, freshet.ErrInvalid):
		return nil // Nodes promise nothing of this key. The parts stay, for the read of another.
	case gone && unanswered == nil && s.share.now() < Ready:
		// At 0 the nodes may never be back, and the session has to go on.
		s.drop(orphans)
		return fmt.Errorf("rollout: %w: the primary of shard %d has restarted or changed, and no node says what it kept", freshet.ErrWriteLost, orphans[0].Shard)
	}
	cause := cmp.Or(unanswered, errors.New("a primary has restarted or changed, and no node says what it kept"))
	return fmt.Errorf("rollout: %w: %w: %w", freshet.ErrRefused, cause, err)
}
