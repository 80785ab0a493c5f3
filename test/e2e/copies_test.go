package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/node/admin"
)

func TestWithFullCopiesAnyNodeAnswersAnyKey(t *testing.T) {
	t.Parallel()
	const keys = 200
	l := quorum.watch()
	l.nodes, l.settings = 4, "copies: all"
	c := deploy(t, l)
	s := c.shards[0]
	// GET is sent as a client behind a plain balancer would, which cannot follow MOVED.
	readsOn := func(n *node, rev int) {
		for id := range keys {
			eventually(t, func() error {
				values, err := call(n.addr, "GET", tripKey(id))
				if isReply(err, "MOVED") {
					t.Fatalf("%s: %v", n.name, err)
				}
				return complain(err == nil && values[0] == tripRow(id, rev), "%s has %q (%v)", n.name, values, err)
			})
		}
	}
	readsOn(c.nodes[0], 0)
	before := s.originReads()
	for _, n := range c.nodes[1:] {
		readsOn(n, 0)
	}
	// The monitors read a few, and on a crowded machine an owner may be too slow to wait for.
	if again := s.originReads() - before; again > keys/2 || c.total(func(s admin.Status) uint64 { return s.Shards[0].Hops }) == 0 {
		t.Errorf("three more nodes read the same %d keys with %d origin reads", keys, again)
	}
	s.exec("UPDATE trips SET rev = 1 WHERE id < $1", keys)
	for _, n := range c.nodes {
		readsOn(n, 1)
	}
	if status := c.command("status"); !strings.Contains(status, "Each key is on 4 of 4 nodes") {
		t.Error(status)
	}

	c.settings = "copies: 2"
	c.reload()
	eventually(t, func() error {
		for id := range keys {
			if _, err := call(c.nodes[0].addr, "GET", tripKey(id)); isReply(err, "MOVED") {
				return nil
			}
		}
		return errors.New("with two copies a node still answers every key")
	})
	c.reads(c.client.Get, "trips:1", tripRow(1, 1))
}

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
