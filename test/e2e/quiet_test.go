package e2e

import "testing"

// A new segment's first page has a longer header, so the insert position lies further past the last record.
func TestASessionOnAQuietServerHitsAfterASwitchOfSegments(t *testing.T) {
	t.Parallel()
	l := solo.watch()
	l.store.Settings = map[string]string{"autovacuum": "off"}
	c := deploy(t, l)
	s := c.shards[0]
	c.warm("trips:1")
	s.exec("SELECT pg_switch_wal()")
	const reads = 200
	session, before := c.client.NewSession(), s.originReads()
	for range reads {
		c.reads(session.Get, "trips:2", tripRow(2, 0))
	}
	if cost := s.originReads() - before; cost > reads/4 {
		t.Errorf("%d reads of one unchanged row cost %d origin reads", reads, cost)
	}
}
