package goclient_test

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

// The node takes 200 µs or more for a read, so in a read's 4 s it can serve under half of those offered.
func TestAnOverloadedNodeIsSentOnlyWhatItAnswersInTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.behave(func(*cache.Read, *cache.Answer) bool {
		time.Sleep(200 * time.Microsecond)
		return true
	})
	client := c.connect(freshet.Options{Timeout: 4 * time.Second})
	var answered, shed int64
	for _, result := range client.GetMany(t.Context(), keysBeside("t:1", 50_000)) {
		switch {
		case result.Err == nil:
			answered++
		case errors.Is(result.Err, freshet.ErrOverloaded):
			shed++
		case !freshet.Retryable(result.Err):
			t.Fatal(result.Err)
		}
	}
	n.script.Store(nil)
	mustRead(t, client, "t:2")
	if served := n.reads.Load(); answered < served*8/10 || shed == 0 {
		t.Errorf("the node served %d reads, of which %d were in time, and %d were shed", served, answered, shed)
	}
	await(t, "the node to hear what was shed", func() bool { return n.server.Stats().Shed >= uint64(shed)*9/10 })
}

func TestReadsThatWaitOnOneShardCrowdOutNoOthers(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.behave(stall)
	client := c.connect(freshet.Options{Timeout: time.Minute})
	const sick = 20_000
	client.GetManyAsync(t.Context(), keysBeside("sick:1", sick), func(int, freshet.Row, error) {})
	await(t, "the sick shard's reads", func() bool { return client.Stats().Waited == sick })
	for len(n.waiting) > 0 {
		<-n.waiting
	}
	go func() {
		select {
		case caller := <-n.waiting:
			caller.Answer(cache.Answer{Row: []byte(rowOf("healthy:1"))})
		case <-t.Context().Done():
		}
	}()
	mustRead(t, client, "healthy:1")
}

func TestRefusalsAreAskedAgainOnlyWhileThatHelps(t *testing.T) {
	c := newCluster(t, 2)
	for _, n := range c.nodes {
		n.behave(func(read *cache.Read, answer *cache.Answer) bool {
			if strings.HasSuffix(string(read.Key), "!") || n == c.nodes[0] {
				answer.Status = cache.Refused
			}
			return true
		})
	}
	client := c.connect(freshet.Options{HedgeAfter: time.Minute})
	const reads = 10_000
	var callers sync.WaitGroup
	for caller := range 10 {
		callers.Go(func() {
			for i := range reads / 10 {
				_, _ = client.Get(t.Context(), fmt.Sprint("t:", caller, ":", i, "!"))
			}
		})
	}
	callers.Wait()
	if retries := client.Stats().Retries; retries > reads/4 {
		t.Errorf("%d of %d hopeless reads were sent twice", retries, reads)
	}
	failed := 0
	for range 200 {
		if _, err := client.Get(t.Context(), keyOn(c.nodes[0])); err != nil {
			failed++
		}
	}
	if failed > 10 {
		t.Errorf("%d of 200 reads failed that the other holder would have answered", failed)
	}
}

func TestRedialsBackOffAndWaitForASlowHandshake(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		accepted func(net.Conn)
		most     int64
	}{
		"turned away": {func(conn net.Conn) { _ = conn.Close() }, 13},
		"ignored":     {func(conn net.Conn) { t.Cleanup(func() { _ = conn.Close() }) }, 1},
	} {
		c := newCluster(t, 2)
		client := c.connect(freshet.Options{Timeout: time.Second})
		c.nodes[1].server.Close()
		listener, err := ports.Listen(c.nodes[1].Addr)
		check(t, err)
		var dials atomic.Int64
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				dials.Add(1)
				test.accepted(conn)
			}
		}()
		await(t, "a dial", func() bool { return dials.Load() > 0 })
		time.Sleep(3 * time.Second)
		if got := dials.Load(); got > test.most {
			t.Errorf("%s: %d dials in 3 s", name, got)
		}
		client.Close()
		_ = listener.Close()
	}
}
