package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

// A stock client's replies are in order, so a held read of one shard would hold up the others'.
func TestAShardWithoutAProofHoldsUpNoOtherForAStockClient(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 3, shards: 2, settings: "routing: {by: modulo}"})
	c.warm(tripKey(0), tripKey(2))
	check(t, c.shards[1].Primary().Stop(t.Context()))
	c.awaitStatus(func(status admin.Status) error {
		return complain(status.Shards[1].Unproven && !status.Shards[1].Fresh, "%s has a proof", status.Node)
	})
	var waits []time.Duration
	for id := 1; id < 400; id += 4 {
		// The node holds some of these keys, and would forward the others.
		began := time.Now()
		replies := pipelined(c.nodes[0].addr, [][]string{{"MGET", tripKey(id), tripKey(id + 2)}, {"MGET", tripKey(0), tripKey(2)}})
		waits = append(waits, time.Since(began))
		if !isReply(replies[0].err, "TRYAGAIN") || len(replies[1].values) != 2 {
			t.Fatalf("got %+v", replies)
		}
	}
	slices.Sort(waits)
	t.Logf("the healthy shard's reads took %v at the median, and %v at p99, with a new connection each", waits[len(waits)/2], waits[len(waits)*99/100-1])
	if waits[len(waits)*19/20] > 900*time.Millisecond {
		t.Error("they were held up for the second that a read may wait")
	}
}
