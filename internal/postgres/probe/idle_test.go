package probe

import (
	"net"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

// starved is a caller that stalls once on each connection, after the login.
type starved struct {
	postgres.Loop
	due bool
}

func (s *starved) Adopt(conn net.Conn) (net.Conn, error) {
	s.due = true
	return s.Loop.Adopt(conn)
}

func (s *starved) Leave() {
	if s.due {
		s.due = false
		time.Sleep(LockLifetime * 3 / 2)
	}
}

func TestACallerThatTakesNoLockMayStallForLongerThanOneLasts(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target := shard.Target(shard.Primary())
	target.Loop = &starved{Loop: target.Caller()}
	_, err := Once(t.Context(), target)
	shardtest.Must(t, err)
}
