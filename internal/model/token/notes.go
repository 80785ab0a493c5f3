package token

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// A note says when a session last had an answer from some source of one store. Package rollout goes by them.
//
// It travels as an open part of a shard and a badge that no store has, which every node and client passes on. Its incarnation
// holds the store and the source, and its LSN the time in milliseconds, so merging keeps the latest. A Session sends none to nodes.
const (
	noteShard, notePrefix = noShard - 1, prefix + "65534."
	sourceBits            = 2
	// NoteLife is how long a session keeps a note.
	NoteLife = time.Hour
)

// Source is what answered a read.
type Source uint8

// The sources.
const (
	FromCache Source = iota
	FromPrimary
	FromReplica
)

// Notes has the time of each source's last answer, or zero.
type Notes [1 << sourceBits]time.Time

// NoKey is a key of no table, as parts spell it.
const NoKey = "LQ"

// Notes returns those of a store, which is known by the badge of its first shard. The zero badge stands for any store.
func (s *Session) Notes(store keyspace.Badge) (notes Notes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return notes
	}
	for _, part := range s.held.notes {
		of, last := keyspace.Badge(part.Incarnation>>sourceBits), &notes[part.Incarnation%(1<<sourceBits)]
		if at := noteTime(part); (of == store || of == 0 || store == 0) && at.After(*last) {
			*last = at
		}
	}
	return notes
}

// Note records an answer.
func (s *Session) Note(store keyspace.Badge, from Source, at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holdings().addNotes(Part{
		Shard: noteShard, Badge: keyspace.LeastBadge, Incarnation: IncarnationOf(0) | Incarnation(store)<<sourceBits | Incarnation(from),
		Position: wal.Position{LSN: wal.LSN(at.UnixMilli())}, Key: []byte(NoKey),
	})
}

func noteTime(p Part) time.Time { return time.UnixMilli(int64(p.Position.LSN)) }

// addNotes also drops those that have expired.
func (h *holdings) addNotes(notes ...Part) {
	h.notes = Compact(slices.DeleteFunc(append(h.notes, notes...), func(p Part) bool { return time.Since(noteTime(p)).Abs() > NoteLife }))
}

// takeNotes keeps a token's notes, and returns the rest of it.
func (h *holdings) takeNotes(text string) string {
	if !strings.Contains(text, notePrefix) {
		return text
	}
	parts, err := Parse(nil, []byte(text))
	if err != nil {
		return text
	}
	h.addNotes(slices.DeleteFunc(slices.Clone(parts), func(p Part) bool { return p.Shard != noteShard })...)
	return string(Append(nil, slices.DeleteFunc(parts, func(p Part) bool { return p.Shard == noteShard })))
}

type sessionKey struct{}

// WithSession returns a context that carries a session, for the client's other packages.
func WithSession(ctx context.Context, s *Session) context.Context {
	return context.WithValue(ctx, sessionKey{}, s)
}

// SessionFrom returns the session that a context carries, or nil.
func SessionFrom(ctx context.Context) *Session {
	s, _ := ctx.Value(sessionKey{}).(*Session)
	return s
}
