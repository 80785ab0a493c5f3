package token

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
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
	sourceBits            = 3
	// ReportLife is how long a session keeps the note of a report. It keeps the others for good, so that no clock can end one early.
	ReportLife = time.Hour
)

// Source is what answered a read.
type Source uint8

// The sources.
const (
	FromCache Source = iota
	FromPrimary
	FromReplica
	// CaughtUp is no source. It has the time of the note that the replicas are known to have caught up with,
	// and its incarnation also holds a digest of the lag that was allowed for.
	CaughtUp
)

// salt has a random number in place of a time. It tells apart two sessions whose other notes are the same.
//
// It also says that the notes tell of all the session's reads. So a node, which sees notes only from a client that makes none, spoils it.
// To drop it would not do, since an overlapping response could bring it back.
const (
	salt = reported + 1 + iota
	spoiled
)

// Notes has the time of each source's last answer, or zero.
type Notes [CaughtUp + 1]time.Time

// NoKey is a key of no table, as parts spell it.
const NoKey = "LQ"

// Notes returns those of a store, which is known by the badge of its first shard. The zero badge stands for any store.
// The mark is unique to the last answers from the cache and the primary.
func (s *Session) Notes(store keyspace.Badge, lag time.Duration) (notes Notes, mark []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return notes, nil
	}
	for _, part := range s.held.notes {
		of, at := keyspace.Badge(part.Incarnation>>sourceBits), noteTime(part)
		if part.source() == salt {
			part.Key = nil
			mark = part.appendTo(mark)
		}
		if part.source() > CaughtUp || of != store && of != 0 && store != 0 {
			continue
		}
		if at.After(notes[part.source()]) && (part.source() != CaughtUp || part.Incarnation == noteName(of, CaughtUp)|lagDigest(lag)) {
			notes[part.source()] = at
		}
		if part.source() <= FromPrimary {
			part.Key = nil
			mark = part.appendTo(mark)
		}
	}
	return notes, mark
}

// Salt returns bytes that no other session has, once this one has notes.
func (s *Session) Salt() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.past() != Noted {
		return nil
	}
	note := s.held.notes[slices.IndexFunc(s.held.notes, isSalt)]
	note.Key = nil
	return note.appendTo(nil)
}

// Past is what a session can tell of its earlier reads and writes.
type Past uint8

// The pasts.
const (
	// Unknown is also that of a session that was resumed from the empty token, which may have shed a write a moment ago.
	Unknown Past = iota
	// Unused is that of a new session.
	Unused
	Noted
)

// Past returns the session's.
func (s *Session) Past() Past {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past()
}

func (s *Session) past() Past {
	switch {
	case s.reads == 0 && s.text() == "" && (s.held == nil || len(s.held.notes) == 0):
		return Unused
	case s.held != nil && s.held.highest(salt) > s.held.highest(spoiled):
		return Noted
	}
	return Unknown
}

// Note records an answer.
func (s *Session) Note(store keyspace.Badge, from Source, at time.Time) {
	s.note(noteName(store, from), at)
}

// NoteCaughtUp records that replicas of some lag have all the answers up to that of a time.
func (s *Session) NoteCaughtUp(store keyspace.Badge, lag time.Duration, with time.Time) {
	s.note(noteName(store, CaughtUp)|lagDigest(lag), with)
}

func noteName(store keyspace.Badge, from Source) Incarnation {
	return IncarnationOf(0) | Incarnation(store)<<sourceBits | Incarnation(from)
}

// lagDigest fills the 11 bits above the store's. By a prime, no two whole numbers of seconds under half an hour have the same.
func lagDigest(lag time.Duration) Incarnation {
	return Incarnation(lag.Milliseconds()%2039) << (sourceBits + 16)
}

// Renew is for a token that may take the place of a later one, as in a slow response's cookies. For
// each note that has changed, it makes one of now, so that nobody takes the replicas to have caught up.
func (s *Session) Renew(unchanged func(note Part) bool) {
	parts, _ := Parse(nil, []byte(s.Text())) // A session's own token is well formed.
	parts = slices.DeleteFunc(parts, func(p Part) bool { return !p.IsNote() || unchanged(p) })
	for _, source := range []Source{FromPrimary, FromReplica} {
		for _, note := range parts {
			if max(note.source(), FromPrimary) == source {
				s.NoteNow(keyspace.Badge(note.Incarnation>>sourceBits), source)
			}
		}
	}
}

func (s *Session) note(name Incarnation, at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if past := s.past(); past != Noted {
		s.holdings().addNotes(newNote(noteName(0, salt), time.UnixMilli(int64(s.holdings().highest(spoiled))+1+rand.Int64N(1<<30))))
		if past == Unknown {
			s.held.addNotes(newNote(noteName(0, FromPrimary), at))
		}
	}
	s.held.addNotes(newNote(name, at))
}

// NoteNow is Note for an answer that is about to be given. It becomes the latest, even if another process's clock is ahead.
func (s *Session) NoteNow(store keyspace.Badge, from Source) {
	at := time.Now()
	s.mu.Lock()
	for _, part := range s.holdings().notes {
		if next := noteTime(part).Add(time.Millisecond); part.source() <= CaughtUp && next.After(at) {
			at = next
		}
	}
	s.mu.Unlock()
	s.Note(store, from, at)
}

// Noting belongs to a client. Once that has a rollout, all its sessions' reads and writes leave notes, and not only those through the rollout.
type Noting struct {
	store atomic.Pointer[func() keyspace.Badge]
}

// Start is given what names the store.
func (n *Noting) Start(store func() keyspace.Badge) {
	if n != nil {
		n.store.Store(&store)
	}
}

// Note notes a read or a write, if noting has started or another client's rollout goes by the session's notes.
func (n *Noting) Note(s *Session) {
	if n != nil && n.store.Load() != nil {
		s.NoteNow((*n.store.Load())(), FromPrimary)
	} else if s.Past() == Noted {
		s.NoteNow(0, FromPrimary)
	}
}

// IsSalt reports whether a part is the note that makes a session's past known.
func (p *Part) IsSalt() bool { return isSalt(*p) }

func isSalt(p Part) bool { return p.IsNote() && p.source() == salt }

// SpoilSalt makes a salt the note that it vouches for nothing, and reports whether the part was one.
func (p *Part) SpoilSalt() bool {
	was := isSalt(*p)
	if was {
		p.Incarnation = noteName(0, spoiled)
	}
	return was
}

// highest returns the number of the salt, or of the last that was spoiled.
func (h *holdings) highest(of Source) (number wal.LSN) {
	for _, note := range h.notes {
		if note.source() == of {
			number = max(number, note.Position.LSN)
		}
	}
	return number
}

func newNote(name Incarnation, at time.Time) Part {
	return Part{Kind: Note, Shard: noteShard, Badge: keyspace.LeastBadge, Incarnation: name, Position: wal.Position{LSN: wal.LSN(at.UnixMilli())}, Key: []byte(NoKey)}
}

// IsNote reports whether a part is a note.
func (p *Part) IsNote() bool { return p.Kind == Note }

func (p *Part) source() Source { return Source(p.Incarnation % (1 << sourceBits)) }

func noteTime(p Part) time.Time { return time.UnixMilli(int64(p.Position.LSN)) }

// addNotes also drops those that have expired.
func (h *holdings) addNotes(notes ...Part) {
	h.notes = Compact(slices.DeleteFunc(append(h.notes, notes...), func(p Part) bool { return isReport(p) && time.Since(noteTime(p)).Abs() > ReportLife }))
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
	h.addNotes(slices.DeleteFunc(slices.Clone(parts), func(p Part) bool { return !p.IsNote() })...)
	return string(Append(nil, slices.DeleteFunc(parts, func(p Part) bool { return p.IsNote() })))
}

// Insides are what the client's other packages need of one of its sessions.
type Insides struct {
	Session *Session
	Noting  *Noting
	// Split reports whether a node says that a shard has two primaries.
	Split func(keyspace.Shard) bool
	// Primaries returns what nodes have last said of a shard's primary.
	Primaries func(keyspace.Shard) []Primary
}

type insidesKey struct{}

// WithInsides returns a context that carries them.
func WithInsides(ctx context.Context, insides Insides) context.Context {
	return context.WithValue(ctx, insidesKey{}, insides)
}

// InsidesFrom returns those that a context carries.
func InsidesFrom(ctx context.Context) Insides {
	insides, _ := ctx.Value(insidesKey{}).(Insides)
	return insides
}
