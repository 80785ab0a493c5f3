package e2e

import (
	"strings"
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

func TestStatusNamesTheSlotThatKeepsTokensFromEmptying(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	awaitNamed := func(want bool) {
		eventually(t, func() error {
			said := c.command("status")
			return complain(strings.Contains(said, `slot "abandoned"`) == want, "the status is:\n%s", said)
		})
	}
	s.exec("SELECT pg_create_physical_replication_slot('abandoned', true)")
	session := c.resume(c.tokenOf(s.Primary(), 1, 1))
	awaitNamed(true)
	s.exec("SELECT pg_drop_replication_slot('abandoned')")
	awaitNamed(false)
	c.sheds(session, "trips:1", tripRow(1, 1))
}
