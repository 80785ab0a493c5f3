package e2e

import "testing"

// Without a primary the replicas look to their archive, and any of their rows might be of a commit from there.
func TestReplicasWithAnArchiveServeStrictMissesWhileThePrimaryIsDead(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	for _, m := range s.Replicas() {
		s.set(m, "restore_command", "false")
	}
	c.start(2)
	c.warm("trips:1")
	c.awaitWitnesses()
	check(t, s.CatchUp(t.Context()))
	check(t, s.Primary().Stop(t.Context()))
	for _, m := range s.Replicas() {
		s.await(m, "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	}
	c.reads(c.client.GetStrict, "trips:2", tripRow(2, 0))
	c.reads(c.client.Get, "trips:3", tripRow(3, 0))
}
