package probe

import (
	"bytes"
	"net"
	"sync"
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

// plodding is a caller that needs longer than a lock lasts to take in a whole catalog, as if that were very large.
type plodding struct{ postgres.Loop }

func (p plodding) Adopt(conn net.Conn) (net.Conn, error) { return &ploddingConn{Conn: conn}, nil }

type ploddingConn struct {
	net.Conn
	stall sync.Once
}

// Write holds back the first statement that is made from the catalog.
func (c *ploddingConn) Write(message []byte) (int, error) {
	if bytes.Contains(message, []byte("PREPARE freshet_sign")) {
		c.stall.Do(func() { time.Sleep(LockLifetime * 3 / 2) })
	}
	return c.Conn.Write(message)
}

func TestASessionOutlastsItsFirstReadingOfTheCatalog(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target := shard.Target(shard.Primary())
	target.Loop = plodding{target.Caller()}
	p := testProber{New(target), t}
	defer p.Close()
	if locked := p.take(both).Locked; locked != both {
		t.Errorf("it has the locks %v", locked)
	}
}
