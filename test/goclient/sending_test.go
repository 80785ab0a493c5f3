package goclient_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
)

func TestARefusedReadGoesToTwoNodesAtMost(t *testing.T) {
	c := newCluster(t, 4)
	// Each of two nodes believes that it holds everything, so the key has four holders to try.
	key := keyOn(c.nodes[0])
	for _, n := range c.nodes {
		if !holds(n.topology.Load(), n.ID, []byte(key)) {
			n.topology.Store(mapOf(n))
		}
		n.behave(answerWith(cache.Refused, "the origin limit"))
	}
	client := c.connect(freshet.Options{HedgeAfter: time.Minute})
	if _, err := client.Get(t.Context(), key); !freshet.Retryable(err) || c.reads() != 2 {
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
	c := newCluster(t, 8)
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
