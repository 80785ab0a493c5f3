package edge

import (
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

// This file has the short cut for usual hits. Whatever it declines, try answers in the same words.

// glimpse returns the read's hit, if it looks like one. The caller writes the reply, and then calls confirm.
func (s *connection) glimpse(key, sessionToken []byte, mode cache.Mode) *cache.Hits {
	h, c := &s.work.hits, s.server.options.Hits
	h.Read.Key, h.Read.Token, h.Read.Mode, h.Read.Arrived = key, sessionToken, mode, s.now
	if c != nil && c.Glimpse(h) && len(key) <= keyspace.MaxKeyBytes && s.makeRoom(len(h.Row())) {
		return h
	}
	return nil
}

// confirm reports whether the reply that begins at start stands. If not, it takes that back.
func (s *connection) confirm(h *cache.Hits, start int) bool {
	if !s.server.options.Hits.Confirm(h) {
		s.w.Buf = s.w.Buf[:start]
		return false
	}
	s.worked += workPerKey + len(h.Row())
	s.noteRow(len(h.Row()))
	s.server.options.Meter.Hit(&s.work.metered, h.Read.Key)
	return true
}

// replyWithHit returns the read's hit, if it has written one in RESP.
func (s *connection) replyWithHit(key, sessionToken []byte, mode cache.Mode, form form) *cache.Hits {
	h := s.glimpse(key, sessionToken, mode)
	if h == nil {
		return nil
	}
	start := len(s.w.Buf)
	if form.show(s.w, h.Pass.Status, h.Row(), h.Pass.Token); !s.confirm(h, start) {
		return nil
	}
	return h
}

// answerWithHit reports whether it has written the frame of a hit.
func (s *connection) answerWithHit(get *wire.Get) bool {
	h := s.glimpse(get.Key, get.Token, get.Mode)
	if h == nil || (h.Pass.Status == cache.Found && !s.frames.knowsRowOf(get.Key, s.server.options.Types())) {
		return false
	}
	start, next := len(s.out.Buf), h.Pass.Token
	if get.Mode == read.Spanned {
		next = s.spanned(&h.Pass.Span, next)
	}
	var answer wire.Answer // A literal would be copied, which stalls the processor.
	answer.ID, answer.Status, answer.Fresh, answer.Token, answer.Row = get.ID, h.Pass.Status, h.Pass.FreshUntil.Sub(s.now), next, h.Row()
	s.out.Buf = wire.AppendAnswer(s.out.Buf, &answer)
	return s.confirm(h, start)
}
