package cache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wal"
)

// session is one read's token, taken apart.
//
// A token's demand can be met in two ways: by a value that has reached its position, or by one
// that is fresh as of the read's own arrival. The second way asks nothing of the token, so it
// also settles strict reads, positions of unknown runs, and positions that no log will ever reach.
type session struct {
	read  *Read
	parts []token.Part
	// changed says that parts is no longer what the read's token spells.
	changed bool
	// key is the read's key as parts spell it, once spelling has been called.
	key []byte
}

var sessions = sync.Pool{New: func() any { return new(session) }}

func openSession(read *Read) (t *session, err error) {
	t, _ = sessions.Get().(*session)
	t.read, t.changed, t.key = read, false, t.key[:0]
	t.parts, err = token.Parse(t.parts[:0], read.Token)
	return t, err
}

func (t *session) close() {
	t.read = nil
	clear(t.parts)
	sessions.Put(t)
}

// spelling returns the read's key as parts spell it, or nothing if it is too long for one.
func (t *session) spelling() []byte {
	if len(t.key) == 0 {
		t.key, _ = token.EncodeKey(t.key, t.read.Key)
	}
	return t.key
}

// covers reports whether a part names the read's key, or no key.
func (t *session) covers(part *token.Part) bool {
	return len(part.Key) == 0 || bytes.Equal(part.Key, t.spelling())
}

// concerns reports whether a part speaks for the read's key. A writer's misspelt key might mean
// any key, so it stands for its whole shard.
func (t *session) concerns(l *layout, part *token.Part) bool {
	if t.covers(part) {
		return true
	}
	key, _ := token.DecodeKey(nil, part.Key)
	_, err := l.bucket(string(key))
	return err != nil
}

// unheardOf reports whether a part names a run that the node does not know. Any read of its shard
// then settles it, or it would stay in the token until its own key is read.
func unheardOf(part *token.Part, f fate) bool { return f == foreign && part.Run != 0 }

// need returns the position that the token demands of the key's shard, given that a value
// reaches have: Never if no position will do, and zero if have is enough.
func (t *session) need(l *layout, s *shard, v *view, have wal.LSN) (need wal.LSN) {
	if flaw.On(flaw.Token) {
		return 0
	}
	for i := range t.parts {
		part := &t.parts[i]
		asks := part.Position.LSN
		if part.Shard != s.id {
			// That shard may have taken the key, in a move that this node has not heard of.
			if asks = wal.Never; part.Epoch <= l.epoch(part.Shard) || flaw.On(flaw.Epoch) {
				continue
			}
		} else if f, _ := v.judge(part, t.read.Arrived); unheardOf(part, f) {
			return wal.Never
		} else if f != familiar {
			asks = wal.Never
		} else if v.byPrimary && asks != wal.Never {
			// The part may stand for a catalog change. Its position was read once that showed, so
			// only a probe that found a higher one is sure to have seen it.
			asks++
		}
		if asks > max(have, need) && t.concerns(l, part) {
			need = asks
		}
	}
	return need
}

// settledBy reports whether a value is fresh as of the read's arrival, and so has all that any
// session or strict read can have seen.
func (t *session) settledBy(l *layout, s *shard, v *view, e evidence) bool {
	if fresh := e.fresh >= t.read.Arrived; !fresh || !v.solo || e.vouched >= t.read.Arrived {
		return fresh
	}
	// A horizon covers what was flushed. A lone primary's fills also show commits with
	// synchronous_commit off, which only another fill is sure to show again.
	ahead := func(part token.Part) bool {
		f, _ := v.judge(&part, t.read.Arrived)
		return part.Shard == s.id && part.Position.LSN > e.through && (unheardOf(&part, f) || t.concerns(l, &part))
	}
	return t.read.Mode != Strict && !slices.ContainsFunc(t.parts, ahead)
}

// settle brings odd parts onto the node's log, given a position that has all they could rightly ask.
func (t *session) settle(l *layout, s *shard, v *view, covered wal.LSN) {
	for i := range t.parts {
		part := &t.parts[i]
		if part.Shard != s.id {
			continue
		}
		f, _ := v.judge(part, t.read.Arrived)
		at := part.Position
		if !v.history.Contains(at) {
			at = wal.Position{Timeline: v.history.Timeline, LSN: covered}
		}
		at.LSN = min(at.LSN, covered)
		if f == familiar && at == part.Position || !unheardOf(part, f) && !t.concerns(l, part) {
			continue
		}
		if t.changed = true; f == familiar && at.Timeline == part.Position.Timeline {
			part.Position = at
		} else {
			v.place(part, at)
		}
	}
}

// remember keeps the session from going back behind the value that it is about to see.
func (t *session) remember(l *layout, s *shard, v *view, version wal.Position) {
	if version.LSN <= v.settled {
		return
	}
	seen := token.Part{Shard: s.id, Epoch: l.epoch(s.id), Key: t.spelling()}
	v.place(&seen, version)
	for i := range t.parts {
		if p := &t.parts[i]; p.Shard == s.id && p.Run == seen.Run && p.Epoch >= seen.Epoch &&
			p.Position.Timeline == seen.Position.Timeline && p.Position.LSN >= version.LSN && t.covers(p) {
			return
		}
	}
	t.parts, t.changed = append(t.parts, seen), true
}

func (l *layout) satisfySession(s *shard, v *view, e evidence, read *Read, answer *Answer) bool {
	t, err := openSession(read)
	defer t.close()
	if err != nil || t.meets(l, s, doubtful) {
		return false // Await says why
	}
	if t.settledBy(l, s, v, e) {
		t.settle(l, s, v, max(e.through, e.version.LSN))
	} else if read.Mode == Strict || t.need(l, s, v, e.through) != 0 {
		return false
	}
	t.remember(l, s, v, e.version)
	answer.Token = t.text(l, answer.Token[:0])
	return true
}

// text writes the token out, less the parts that the staleness bound now implies.
func (t *session) text(l *layout, dst []byte) []byte {
	kept := t.parts[:0]
	for i := range t.parts {
		part := &t.parts[i]
		if s := l.shard(part.Shard); s == nil || !s.view.Load().implies(part, t.read.Arrived) {
			kept = append(kept, *part)
		}
	}
	kept = token.Compact(kept)
	if !t.changed && len(kept) == len(t.parts) && len(kept) > 0 && len(t.read.Token) <= token.CompactBytes {
		return append(dst, t.read.Token...)
	}
	return token.Append(dst, kept)
}
