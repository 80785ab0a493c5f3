package edge

import (
	"slices"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
)

// reviewSplit has Go clients told when the list of shards with two primaries changes. Package rollout goes by it.
func (s *Server) reviewSplit(now clock.Instant) {
	if s.options.Split == nil {
		return
	}
	shards, told := s.options.Split(now), s.split.Load()
	if told == nil && len(shards) > 0 || told != nil && !slices.Equal(shards, *told) {
		s.split.Store(&shards)
		s.wakeAll()
	}
}

func (s *connection) announceSplit() {
	if shards := s.server.split.Load(); shards != s.frames.split {
		s.frames.split, s.out.Buf = shards, wire.AppendSplit(s.out.Buf, *shards)
	}
}
