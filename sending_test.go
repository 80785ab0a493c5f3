package freshet_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/placement"
)

// withFullCopies has every node hold every slot.
func withFullCopies(c *cluster) { c.copies = placement.All }

// home returns the node that a client's reads go to.
func (c *cluster) home(client *freshet.Client) *node {
	c.t.Helper()
	var before []int64
	for _, n := range c.nodes {
		before = append(before, n.reads.Load())
	}
	const reads = 100
	for i := range reads {
		mustRead(c.t, client, fmt.Sprint("trips:", i))
	}
	for i, n := range c.nodes {
		if n.reads.Load()-before[i] > reads/2 {
			return n
		}
	}
	c.t.Fatal("no node had most of the reads")
	return nil
}

func TestWithFullCopiesEachClientStaysWithOneNode(t *testing.T) {
	c := newCluster(t, 4, withFullCopies)
	homes := map[*node]bool{}
	for range 16 {
		client := c.connect(freshet.Options{HedgeAfter: time.Minute})
		home := c.home(client)
		if homes[home] = true; c.home(client) != home {
			t.Error("a client moved")
		}
	}
	if len(homes) < 2 {
		t.Error("all clients chose one node")
	}
}

func TestWithFullCopiesAnyOneNodeIsEnough(t *testing.T) {
	for survivor := range 4 {
		c := newCluster(t, 4, withFullCopies)
		client := c.connect(freshet.Options{})
		for i, n := range c.nodes {
			if i != survivor {
				n.pause(t)
			}
		}
		mustRead(t, client, "t:1")
		if stats := client.Stats(); stats.Retries > 0 {
			t.Errorf("the read waited for a connection to be given up: %+v", stats)
		}
	}
}

func TestARefusedReadGoesToTwoNodesAtMost(t *testing.T) {
	c := newCluster(t, 4, withFullCopies)
	for _, n := range c.nodes {
		n.behave(answerWith(cache.Refused, "the origin limit"))
	}
	client := c.connect(freshet.Options{HedgeAfter: time.Minute})
	if _, err := client.Get(t.Context(), "t:1"); !freshet.Retryable(err) || c.reads() != 2 {
		t.Errorf("got %v from %d nodes", err, c.reads())
	}
}

func (c *cluster) reads() (sum int64) {
	for _, n := range c.nodes {
		sum += n.reads.Load()
	}
	return sum
}

// With an hour's Linger, a read that waited that out would never end.
func TestReadsGatherOnlyBehindARequestInFlight(t *testing.T) {
	c := newCluster(t, 1)
	client := c.connect(freshet.Options{Linger: time.Hour})
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for i := range 500 {
				mustRead(t, client, fmt.Sprint("t:", caller*500+i))
			}
		})
	}
	callers.Wait()
	if stats := client.Stats(); stats.Writes >= stats.Reads {
		t.Errorf("nothing gathered: %+v", stats)
	}
}

func TestWhenAllNodesAreSlowReadsDoNotGoToAll(t *testing.T) {
	c := newCluster(t, 8, withFullCopies)
	for _, n := range c.nodes {
		n.behave(func(*cache.Read, *cache.Answer) bool {
			time.Sleep(20 * time.Millisecond)
			return true
		})
	}
	client := c.connect(freshet.Options{})
	var before int64
	for range 2 {
		before = c.reads()
		for i := range 40 {
			mustRead(t, client, fmt.Sprint("t:", i))
		}
	}
	if gets := c.reads() - before; gets > 60 {
		t.Errorf("40 reads took %d gets", gets)
	}
}
