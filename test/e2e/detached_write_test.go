package e2e

import "testing"

// The stream has such writes, since the partition stays published until the commit.
func TestAWriteToAPartitionThatItsTransactionHasDetachedIsNeverServed(t *testing.T) {
	variants(t, bothSources, func(t *testing.T, l layout) {
		c := deploy(t, l)
		s := c.shards[0]
		s.exec(partitioning)
		c.follows("trips:1", tripRow(1, 0))
		c.warm("trips:1", "trips:9999")
		s.exec("ALTER TABLE trips DETACH PARTITION part; UPDATE part SET rev = 1 WHERE id = 1; INSERT INTO part (id, rev) VALUES (9999, 1)")
		eventually(t, func() error {
			row, err := c.client.Get(t.Context(), "trips:1")
			check(t, complain(string(row) != tripRow(1, 1), "got a row that the table never had"))
			return complain(err == nil && string(row) == absent, "got %s, %v", row, err)
		})
		c.reads(c.client.GetStrict, "trips:9999", absent)
	})
}
