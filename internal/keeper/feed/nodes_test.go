package feed

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAVeryLateMessageDoesNotShutOutANodesPresentRegistration(t *testing.T) {
	ns := NewNodes(0, nil)
	now := clock.Instant(time.Hour)
	for _, step := range []struct {
		registration protocol.Registration
		sent         clock.Instant
		want         protocol.Registration
	}{{1, 10, 1}, {2, 20, 2}, {1, 15, 2}, {3, 30, 3}, {1, 12, 1}, {3, 40, 3}} {
		if ns.hear(now, "n", step.registration, step.sent); ns.byID["n"].registration != step.want {
			t.Errorf("after %+v the keeper answers registration %d", step, ns.byID["n"].registration)
		}
	}
}
