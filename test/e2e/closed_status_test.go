package e2e

import "testing"

func TestStatusTellsOfBucketsThatAMoveHasLeftClosed(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: "routing: {by: modulo}"})
	s := c.sealed(1)
	s.exec("SELECT freshet.close('{0}')")
	c.prints("a move has closed 1 of its buckets", c.nodes[0], "status")
}
