package e2e

import (
	"testing"
	"time"
)

// A failover could promote the standby, and a session can be told of a loss only while its token has the write.
func TestAWriteStaysInTheTokenUntilALonePrimarysStandbysHaveIt(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	s.listed = s.listed[:1]
	c.start(1)
	c.sheds(c.resume(c.tokenOf(s.Primary(), 1, 1)), "trips:1", tripRow(1, 1))

	standby := s.Replicas()[0]
	standby.Kill()
	session := c.resume(c.tokenOf(s.Primary(), 1, 2))
	for end := time.Now().Add(2 * bound); time.Now().Before(end); time.Sleep(bound / 10) {
		c.reads(session.Get, "trips:1", tripRow(1, 2))
		check(t, complain(session.Token() != "", "the token is empty, though a standby lacks the write"))
	}
	check(t, standby.Start(t.Context()))
	c.sheds(session, "trips:1", tripRow(1, 2))
}
