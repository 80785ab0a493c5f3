package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet"
)

// withholds waits until reads of a key are refused for a reason.
func (c *tier) withholds(key, reason string) {
	c.Helper()
	eventually(c.T, func() error {
		row, err := c.client.Get(c.Context(), key)
		return complain(errors.Is(err, freshet.ErrRefused) && strings.Contains(err.Error(), reason), "%s gives %q, %v", key, row, err)
	})
}

func (c *tier) logs(text string) {
	c.Helper()
	eventually(c.T, func() error { return complain(strings.Contains(c.nodes[0].LogTail(), text), "the log lacks %q", text) })
}

func TestABucketWithTwoOwnersIsNotServed(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: "routing: {by: modulo, buckets: 8}"})
	c.prints("0-6/2", c.nodes[0], "status")
	c.warm("trips:3", "trips:5")
	c.shards[1].setRev(3, 1)
	c.follows("trips:3", tripRow(3, 1))

	c.shards[0].exec("SELECT freshet.seize('{3}', 5)")
	c.withholds("trips:3", "two shards say that they own")
	c.prints("buckets 3 are not served, since another shard also says", c.nodes[0], "status")
	c.logs(`"a shard has taken buckets" shard=0 buckets=3 epoch=6`)
	c.kept("trips:5")

	c.shards[0].release("{3}")
	c.logs(`"a shard has given up buckets" shard=0 buckets=3 epoch=7`)
	c.prints("another shard has released them since", c.nodes[0], "status")
	c.shards[1].exec("SELECT freshet.seize('{3}', 7)")
	c.follows("trips:3", tripRow(3, 1))
}

func TestASlipTakesNeitherAShardNorAPrimaryOutOfService(t *testing.T) {
	t.Parallel()
	l := async
	l.shards, l.settings = 2, "routing: {by: modulo, buckets: 2, initial_shards: 2}"
	c := deploy(t, l)
	s, n := c.shards[1], c.nodes[0]
	refuses := func(reason string, args ...string) {
		t.Helper()
		c.configure(n)
		if out, err := c.attempt(n, args...); err == nil || !strings.Contains(out, reason) {
			t.Errorf("freshet %s: %v: %s", args, err, out)
		}
	}
	primary := fmt.Sprintf("member %s answers as the primary", s.Primary().Name)
	refuses(primary, "member", "out", "1", s.Primary().Name)
	listed := s.listed
	s.listed = listed[1:]
	refuses(primary, "reload")
	s.listed = listed
	c.shards = c.shards[:1]
	refuses("no shard that stays owns buckets 1", "reload")
	c.follows("trips:1", tripRow(1, 0))

	c.shards[0].exec(s.release("{1}"))
	c.command("reload")
	c.awaitFresh()
	c.follows("trips:1", tripRow(1, 0))
}
