package e2e

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/node/admin"
)

// stampede has several users of every reader ask for a key at the same moment.
func (c *tier) stampede(readers []reader, key, want string) {
	var users sync.WaitGroup
	start := make(chan struct{})
	for _, read := range readers {
		for range 4 {
			users.Go(func() {
				<-start
				if row, err := read(c.Context(), key); !freshet.Retryable(err) && string(row) != want {
					c.Errorf("%s: got %s (%v), want %s", key, row, err, want)
				}
			})
		}
	}
	close(start)
	users.Wait()
}

func TestConcurrentMissesShareOneOriginRead(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum.watch())
	s := c.shards[0]
	readers := c.readers()
	for range 3 {
		readers = append(readers, c.connect().Get)
	}
	c.awaitFresh()

	// The monitors also read the origin, the more the longer this takes, and they say how often. A lease
	// that is given again because its member was slow must be the exception.
	const keys = 200
	costs := map[int]int{}
	for id := range keys {
		before := s.originReads()
		c.stampede(readers, tripKey(id), tripRow(id, 0))
		c.warm(tripKey(id))
		costs[s.originReads()-before]++
	}
	samples := int(c.total(func(s admin.Status) uint64 { return s.Compared }))
	t.Logf("keys, by the origin reads that they cost: %v, of which %d were samples", costs, samples)
	if fills := s.originReads() - samples; fills > keys+keys/6 {
		t.Errorf("%d keys cost %d origin reads", keys, fills)
	}
}

// flood reads distinct keys that are in no cache, as fast as it can, and returns the most that
// the shard was asked for in one of those seconds.
func (c *tier) flood(s *shard, firstID int) (peak int) {
	began := time.Now()
	keys := make([]string, 1000)
	for id := firstID; time.Since(began) < 3*time.Second; {
		for i := range keys {
			keys[i], id = tripKey(id), id+1
		}
		c.client.GetMany(c.Context(), keys)
	}
	for second, count := range s.audit.Reads() {
		if second > began.Unix() {
			peak = max(peak, count)
		}
	}
	return peak
}

func TestOriginLimitHoldsAndChangesWithoutARestart(t *testing.T) {
	t.Parallel()
	l := quorum.watch()
	l.settings = "origin_limit: 20"
	c := deploy(t, l)
	s := c.shards[0]
	c.warm("trips:1")
	for round, step := range []struct{ limit, above int }{{20, 0}, {300, 20}, {50, 0}} {
		c.settings = fmt.Sprint("origin_limit: ", step.limit)
		c.reload()
		c.awaitStatus(func(status admin.Status) error {
			return complain(status.Shards[0].Limit == step.limit, "the limit is %d", status.Shards[0].Limit)
		})
		if peak := c.flood(s, (round+1)*1e9); peak > step.limit || peak <= step.above {
			t.Errorf("under a limit of %d, the peak was %d", step.limit, peak)
		}
		c.kept("trips:1")
	}
}

func TestBypassSendsEveryReadToTheOrigin(t *testing.T) {
	variants(t, map[string][]string{"table": {"--table", "trips"}, "shard": {"--shard", "0"}}, func(t *testing.T, scope []string) {
		c := deploy(t, quorum.watch())
		s := c.shards[0]
		c.warm("trips:1")
		c.command(append([]string{"bypass", "on"}, scope...)...)
		c.awaitStatus(func(status admin.Status) error {
			return complain(status.Bypass.Covers("trips", 0), "bypass is off at %s", status.Node)
		})
		eventually(t, func() error { return complain(c.inMemory("trips:1") != nil, "the key is still served from memory") })
		for range 30 {
			for _, read := range c.readers() {
				before := s.originReads()
				c.reads(read, "trips:1", tripRow(1, 0))
				if s.originReads() == before {
					t.Fatal("a read was answered without the origin")
				}
			}
		}
		s.setRev(1, 1)
		c.follows("trips:1", tripRow(1, 1))

		c.command(append([]string{"bypass", "off"}, scope...)...)
		c.warm("trips:1")
		c.follows("trips:1", tripRow(1, 1))
	})
}

func TestMonitorFindsAndRemovesAWrongEntry(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, note text); INSERT INTO trips VALUES (1, 'genuine')`, ""))
	s := c.shards[0]
	var honest atomic.Bool
	c.interceptFills(s, func(reply []byte) []byte {
		if honest.Load() {
			return reply
		}
		return bytes.ReplaceAll(reply, []byte("genuine"), []byte("planted"))
	})
	c.start(1)
	c.awaitFresh()
	c.warm("trips:1")
	c.reads(c.client.Get, "trips:1", `{"id":1,"note":"planted"}`)
	c.awaitStatus(func(status admin.Status) error { return complain(status.Compared > 0, "nothing was compared") })
	mismatches := func(status admin.Status) uint64 { return status.Mismatched }
	if found := c.total(mismatches); found != 0 {
		t.Fatalf("%d mismatches while the entry and the origin agreed", found)
	}

	honest.Store(true)
	eventually(t, func() error { return complain(c.total(mismatches) == 1, "the monitor found nothing") })
	c.reads(c.client.Get, "trips:1", `{"id":1,"note":"genuine"}`)
}
