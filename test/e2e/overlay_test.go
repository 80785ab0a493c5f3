package e2e

import "testing"

func TestARowStaysInMemoryThroughWritesThatLeaveItsLargeValue(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.with(wideSchema, ""))
	s := c.shards[0]
	c.warm("trips:1", "trips:2")
	// The marker's commit is the later one, so a node that has its row has applied the other.
	marks := 0
	write := func(sql, key, want string) {
		t.Helper()
		s.exec(sql)
		marks++
		s.exec("UPDATE trips SET rev = $1, body = '' WHERE id = 0", marks)
		c.follows("trips:0", wideRow(0, marks, 0))
		c.kept(key)
		c.follows(key, want)
	}
	write("UPDATE trips SET rev = 1 WHERE id = 1", "trips:1", wideRow(1, 1, 100000))
	write("UPDATE trips SET body = repeat('x', 5000) WHERE id = 1; UPDATE trips SET rev = 2 WHERE id = 1", "trips:1", wideRow(1, 2, 5000))
	write("UPDATE trips SET rev = 3 WHERE id = 1; UPDATE trips SET rev = 4 WHERE id = 1", "trips:1", wideRow(1, 4, 5000))

	// A row that takes another's key does not take its body.
	s.exec("DELETE FROM trips WHERE id = 2; UPDATE trips SET id = 2 WHERE id = 1")
	c.follows("trips:2", wideRow(2, 4, 5000))
}
