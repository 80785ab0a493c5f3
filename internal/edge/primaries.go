package edge

import (
	"slices"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
)

// reviewPrimaries has Go clients told when the list of primaries changes. Package rollout holds its connections against that list.
func (s *Server) reviewPrimaries(now clock.Instant) {
	if s.options.Primaries == nil {
		return
	}
	named, told := s.options.Primaries(now), s.primaries.Load()
	if told == nil || !slices.Equal(named, *told) {
		s.primaries.Store(&named)
		s.wakeAll()
	}
}

func (s *connection) announcePrimaries() {
	if named := s.server.primaries.Load(); named != s.frames.primaries {
		s.frames.primaries, s.out.Buf = named, wire.AppendPrimaries(s.out.Buf, *named)
	}
}
