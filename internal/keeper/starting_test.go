package keeper

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
)

func TestASlowStartIsNotBlamedOnTheEndOfTheStreamBefore(t *testing.T) {
	s := newScript(config.AcksPrimary, "a")
	s.pass(2 * time.Second)
	s.StreamEnded(s.now, s.streamID, errors.New("terminated"))
	if problem := s.problem(s.now); problem != "no stream: terminated" {
		t.Errorf("at first the problem is %q", problem)
	}
	for range 200 {
		s.pass(10 * time.Millisecond)
		s.source = -1 // the member makes no slot
	}
	if problem := s.problem(s.now); !strings.HasPrefix(problem, "the stream is starting") || !strings.Contains(problem, "terminated") {
		t.Errorf("later the problem is %q", problem)
	}
}
