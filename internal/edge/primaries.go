package edge

import (
	"slices"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
)

// reviewPrimaries has Go clients told when the list of proved primaries changes. Package rollout holds its connections against that list.
func (s *Server) reviewPrimaries(now clock.Instant) {
	if s.options.Primaries == nil {
		return
	}
	proved, told := s.options.Primaries(now), s.primaries.Load()
	if told == nil || !slices.Equal(proved, *told) {
		s.primaries.Store(&proved)
		s.wakeAll()
	}
}

func (s *connection) announcePrimaries() {
	if proved := s.server.primaries.Load(); proved != s.frames.primaries {
		s.frames.primaries, s.out.Buf = proved, wire.AppendPrimaries(s.out.Buf, *proved)
	}
}
