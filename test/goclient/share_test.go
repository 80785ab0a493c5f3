package goclient_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
)

var gathering = freshet.Options{Linger: time.Hour}

// inOneTurn makes a gathering client take all the reads that start makes together. It holds the connection's
// receiver and the loop in callbacks, so the node must stall the key t:stalled.
func inOneTurn(t *testing.T, c *cluster, client *freshet.Client, start func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	held, release := make(chan struct{}), make(chan struct{})
	hold := func(freshet.Row, error) {
		held <- struct{}{}
		<-release
	}
	client.GetAsync(t.Context(), "t:stalled", hold)
	answered := <-c.nodes[0].waiting
	client.GetAsync(ctx, "t:stalled", hold)
	<-c.nodes[0].waiting
	answered.Answer(cache.Answer{Status: cache.Absent})
	<-held
	cancel()
	<-held
	// Nothing can handle the reply to this read, so the next ones gather behind it.
	client.GetAsync(t.Context(), "t:stalled", func(freshet.Row, error) {})
	<-c.nodes[0].waiting
	start()
	close(release)
}

func TestIdenticalReadsShareAGetAndEachHasItsOwnRow(t *testing.T) {
	c := newCluster(t, 1)
	var gets atomic.Int64
	c.nodes[0].behave(func(read *cache.Read, _ *cache.Answer) bool {
		if string(read.Key) == "t:1" {
			gets.Add(1)
		}
		return string(read.Key) != "t:stalled"
	})
	client := c.connect(gathering)
	var reads sync.WaitGroup
	reads.Add(1000)
	inOneTurn(t, c, client, func() {
		client.GetManyAsync(t.Context(), slices.Repeat([]string{"t:1"}, 1000), func(_ int, row freshet.Row, err error) {
			defer reads.Done()
			if err != nil || string(row) != rowOf("t:1") {
				t.Errorf("got %q, %v", row, err)
			}
			clear(row)
		})
	})
	reads.Wait()
	if stats := client.Stats(); gets.Load() != 1 || stats.Shared != 999 {
		t.Errorf("the node had %d gets; %+v", gets.Load(), stats)
	}
}

func TestReadsThatDifferInKeyModeOrTokenShareNothing(t *testing.T) {
	c := newCluster(t, 1)
	describe := func(key string, mode cache.Mode, token string) string { return fmt.Sprint(key, mode, " ", token) }
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		answer.Row = []byte(describe(string(read.Key), read.Mode, string(read.Token)))
		return string(read.Key) != "t:stalled"
	})
	client := c.connect(gathering)
	var reads sync.WaitGroup
	expect := func(want string) freshet.Callback {
		reads.Add(1)
		return func(row freshet.Row, err error) {
			defer reads.Done()
			if string(row) != want {
				t.Errorf("got %q, %v; want %q", row, err, want)
			}
		}
	}
	inOneTurn(t, c, client, func() {
		// There are enough tokens for some to meet in the client's table.
		for i := range 2000 {
			key := keysBeside("t:1", 2)[i/1000]
			session := resume(t, client, fmt.Sprintf("f1.0.1.1.%x", i+1))
			session.GetAsync(t.Context(), key, expect(describe(key, cache.Session, session.Token())))
			client.GetAsync(t.Context(), key, expect(describe(key, cache.Bounded, "")))
			client.NewSession().GetAsync(t.Context(), key, expect(describe(key, cache.Session, "")))
		}
	})
	reads.Wait()
}

func TestASharedGetAdvancesEverySession(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		answer.Token = []byte(onShard1)
		return string(read.Key) != "t:stalled"
	})
	client := c.connect(gathering)
	sessions := []*freshet.Session{client.NewSession(), client.NewSession(), client.NewSession()}
	var reads sync.WaitGroup
	reads.Add(len(sessions))
	inOneTurn(t, c, client, func() {
		for _, session := range sessions {
			session.GetAsync(t.Context(), "t:1", func(freshet.Row, error) { reads.Done() })
		}
	})
	reads.Wait()
	for i, session := range sessions {
		if shared := client.Stats().Shared; session.Token() != onShard1 || shared != 2 {
			t.Errorf("session %d has %q after %d shared reads", i, session.Token(), shared)
		}
	}
}

// A get that is on its way may have been answered before the later read began.
func TestAReadNeverSharesAGetThatHasLeft(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(stall)
	client := c.connect(freshet.Options{})
	client.GetAsync(t.Context(), "t:1", func(freshet.Row, error) {})
	<-c.nodes[0].waiting
	c.nodes[0].script.Store(nil)
	mustRead(t, client, "t:1")
}

func TestReadsThatShareAGetEndByTheirOwnContexts(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(stall)
	client := c.connect(gathering)
	var cancels [3]context.CancelFunc
	var results [3]chan error
	inOneTurn(t, c, client, func() {
		for i := range results {
			var ctx context.Context
			ctx, cancels[i] = context.WithCancel(t.Context())
			results[i] = make(chan error, 1)
			client.GetAsync(ctx, "t:1", func(_ freshet.Row, err error) { results[i] <- err })
		}
	})
	await(t, "the shared get", func() bool { return client.Stats().Waited >= 6 })
	c.nodes[0].script.Store(nil)
	for _, i := range []int{1, 0} {
		cancels[i]()
		if err := <-results[i]; !errors.Is(err, context.Canceled) {
			t.Errorf("read %d was cancelled, and got %v", i, err)
		}
	}
	if err := <-results[2]; err != nil {
		t.Errorf("the last read got %v", err)
	}
}

// A node refuses a read when that read's own time is up, which says nothing of the others.
func TestARefusalOfASharedGetEndsOnlyItsOwnRead(t *testing.T) {
	c := newCluster(t, 1)
	var gets atomic.Int64
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		if string(read.Key) == "t:stalled" {
			return false
		}
		// The second get meets a hand-over, which is worth another try.
		switch gets.Add(1) {
		case 1:
			answer.Status, answer.Reason = cache.Refused, "the first read's time is up"
		case 2:
			answer.Status = cache.Elsewhere
		}
		return true
	})
	client := c.connect(gathering)
	first, second := make(chan error, 1), make(chan error, 1)
	inOneTurn(t, c, client, func() {
		client.GetManyAsync(t.Context(), []string{"t:1", "t:1"}, func(index int, _ freshet.Row, err error) {
			[]chan error{first, second}[index] <- err
		})
	})
	if err := <-first; !errors.Is(err, freshet.ErrRefused) {
		t.Errorf("the first read got %v", err)
	}
	if err := <-second; err != nil {
		t.Errorf("no node refused the second read, and it got %v", err)
	}
}

func TestSharingLeavesNoMemoryBehind(t *testing.T) {
	client := newCluster(t, 1).connect(freshet.Options{})
	keys := slices.Repeat([]string{"t:1"}, 2000)
	heapAfter := func(batches int) int64 {
		for range batches {
			client.GetMany(t.Context(), keys)
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	// Calls are reused, and take turns to lead.
	before := heapAfter(200)
	if grown := heapAfter(2000) - before; grown > 16<<20 {
		t.Errorf("the heap grew by %d MiB", grown>>20)
	}
}
