package goclient_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge"
)

func awaitTraffic(t *testing.T, n *node) {
	t.Helper()
	before := n.reads.Load()
	await(t, "reads to reach "+string(n.ID), func() bool { return n.reads.Load() > before+200 })
}

func TestNoReadFailsWhenANodeIsKilledAndReturns(t *testing.T) {
	c := newCluster(t, 4)
	defer keepReading(t, c.connect(freshet.Options{}))()
	awaitTraffic(t, c.nodes[0])
	c.nodes[0].server.Close()
	awaitTraffic(t, c.nodes[1])
	c.start(c.nodes[0])
	awaitTraffic(t, c.nodes[0])
}

func TestASilentNodeIsAvoidedUntilItSpeaks(t *testing.T) {
	c := newCluster(t, 2)
	client := c.connect(freshet.Options{})
	key := keyOn(c.nodes[0])
	resume := c.nodes[0].pause(t)
	for range 100 {
		mustRead(t, client, key)
	}
	if hedges := client.Stats().Hedges; hedges == 0 || hedges > 50 {
		t.Errorf("%d of 100 reads were hedged; want only the first few", hedges)
	}
	resume()
	defer keepReading(t, client)()
	awaitTraffic(t, c.nodes[0])
}

func TestALateAnswerIsNeverTakenForAnotherKeys(t *testing.T) {
	c := newCluster(t, 2)
	defer keepReading(t, c.connect(freshet.Options{}))()
	for i := range 20 {
		resume := c.nodes[i%2].pause(t)
		awaitTraffic(t, c.nodes[1-i%2])
		resume()
	}
}

func TestAConnectionThatStaysSilentIsReplaced(t *testing.T) {
	c := newCluster(t, 2)
	client := c.connect(freshet.Options{})
	resume := c.nodes[0].pause(t)
	await(t, "the client to give up", func() bool { return client.Stats().Nodes == 1 })
	resume()
	await(t, "a new connection", func() bool { return client.Stats().Nodes == 2 })
}

func TestANodeThatStallsOrRefusesWhatTheOtherAnswersIsAvoided(t *testing.T) {
	for name, script := range map[string]script{"stalls": stall, "refuses": answerWith(cache.Refused, "no proof")} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			c.nodes[0].behave(script)
			client := c.connect(freshet.Options{})
			await(t, "the node to be avoided", func() bool {
				mustRead(t, client, keyOn(c.nodes[0]))
				return client.Stats().Avoided == 1 && c.nodes[0].reads.Load() > 10
			})
			c.nodes[0].script.Store(nil)
			await(t, "the node to be tried again", func() bool { return client.Stats().Avoided == 0 })
		})
	}
}

func TestOneHoldersRefusalOutlastsAHiccupOfTheOther(t *testing.T) {
	const hedgeAfter = 30 * time.Millisecond
	c := newCluster(t, 2)
	client := c.connect(freshet.Options{HedgeAfter: hedgeAfter})
	c.nodes[1].behave(answerWith(cache.Refused, "no proof"))
	resume := c.nodes[0].pause(t)
	result := make(chan error, 1)
	client.GetAsync(t.Context(), keyOn(c.nodes[0]), func(_ freshet.Row, err error) { result <- err })
	await(t, "the refusal", func() bool { return c.nodes[1].reads.Load() > 0 })
	time.Sleep(3 * hedgeAfter)
	resume()
	if err := <-result; err != nil {
		t.Error(err)
	}
}

func TestARefusalOfALargeRowDoesNotWaitOutAFrozenHolder(t *testing.T) {
	c := newCluster(t, 2)
	key, row := keyOn(c.nodes[0]), make([]byte, 100<<10)
	c.nodes[0].behave(func(_ *cache.Read, a *cache.Answer) bool {
		a.Row = row
		return true
	})
	client := c.connect(freshet.Options{Timeout: time.Minute})
	await(t, "the connection for large rows", func() bool {
		_, _ = client.Get(t.Context(), key)
		return c.nodes[0].server.Stats().Connections == 2
	})
	time.Sleep(50 * time.Millisecond) // for its greeting
	c.nodes[1].behave(answerWith(cache.Refused, "no proof"))
	c.nodes[0].pause(t)
	client.GetAsync(t.Context(), keysBeside(key, 1)[0], func(freshet.Row, error) {}) // a small read finds the silence
	if _, err := client.Get(t.Context(), key); !errors.Is(err, freshet.ErrRefused) {
		t.Errorf("got %v", err)
	}
	if client.Stats().Nodes != 2 {
		t.Error("the refusal came only when the frozen node was given up")
	}
}

func TestAStalledClientDoesNotBlameTheNodes(t *testing.T) {
	c := newCluster(t, 2)
	client := c.connect(freshet.Options{HedgeAfter: 100 * time.Millisecond})
	keys := keysBeside(keyOn(c.nodes[0]), 100)
	// A callback that breaks the rules stops this connection's answers from being handled.
	stalled := make(chan struct{})
	client.GetAsync(t.Context(), keys[0], func(freshet.Row, error) {
		close(stalled)
		time.Sleep(300 * time.Millisecond)
	})
	<-stalled
	client.GetMany(t.Context(), keys)
	if stats := client.Stats(); stats.Hedges > 0 || stats.Failed > 0 {
		t.Errorf("got %+v", stats)
	}
}

func TestNoReadFailsDuringARollingRestart(t *testing.T) {
	c := newCluster(t, 4)
	for _, zone := range zones {
		defer keepReading(t, c.connect(freshet.Options{Zone: string(zone)}))()
	}
	for i, n := range c.nodes {
		c.announce(slices.Delete(slices.Clone(c.nodes), i, i+1)...)
		n.server.Drain(t.Context())
		n.server.Close()
		c.start(n)
		c.announce(c.nodes...)
		awaitTraffic(t, n)
	}
}

func TestOneNodesOldTopologyDoesNotMisleadTheClient(t *testing.T) {
	c := newCluster(t, 3)
	client := c.connect(freshet.Options{Zone: string(zones[1])}) // where the new node will be
	stop := keepReading(t, client)
	stale, added := c.nodes[0], c.add()
	members := mapOf(c.nodes[1], c.nodes[2], added)
	for _, n := range c.nodes[1:] {
		n.topology.Store(members)
	}
	c.start(added)
	awaitTraffic(t, added)
	stop()

	// This client has only the stale node as its seed.
	stale.behave(answerWith(cache.Invalid, "a read reached the stale node"))
	client = c.connect(freshet.Options{HedgeAfter: time.Minute})
	for i := range 1000 {
		mustRead(t, client, fmt.Sprint("trips:", i))
	}
}

func TestTheClusterIsFoundAgainAfterEveryNodeWasKilled(t *testing.T) {
	for _, where := range []string{"at a node that was learnt", "at a seed that never was a node"} {
		t.Run(where, func(t *testing.T) {
			c := newCluster(t, 2)
			next := (&cluster{t: t}).add()
			next.ID = "next"
			client := c.connect(freshet.Options{Addrs: []string{next.Addr}})
			for _, n := range c.nodes {
				n.server.Close()
			}
			await(t, "the disconnections", func() bool { return client.Stats().Nodes == 0 })
			if where == "at a node that was learnt" {
				next = c.nodes[1]
			}
			next.topology.Store(mapOf(next))
			c.start(next)
			mustRead(t, client, "t:1")
		})
	}
}

func TestAHotSlotIsSpreadOverBothHolders(t *testing.T) {
	c := newCluster(t, 2)
	client := c.connect(freshet.Options{HedgeAfter: time.Minute})
	client.GetMany(t.Context(), keysBeside(keyOn(c.nodes[0]), 4000))
	if second := c.nodes[1].reads.Load(); second < 1500 || second > 2000 {
		t.Errorf("the second holder had %d of 4000 reads", second)
	}
}

func TestAReadSaysWhyNoNodeIsConnected(t *testing.T) {
	c := newCluster(t, 1)
	client := c.connect(freshet.Options{Timeout: 100 * time.Millisecond})
	c.nodes[0].server.Close()
	c.auth.Read = config.Secrets{"a new secret"}
	c.start(c.nodes[0])
	await(t, "an error that names the fix", func() bool {
		_, err := client.Get(t.Context(), "t:1")
		return errors.Is(err, freshet.ErrUnavailable) && strings.Contains(err.Error(), "Options.Password")
	})
}

func TestHedgesOfWaitingReadsAreLimited(t *testing.T) {
	c := newCluster(t, 2)
	for _, n := range c.nodes {
		n.behave(stall)
	}
	client := c.connect(freshet.Options{HedgeAfter: 500 * time.Millisecond, Timeout: 1500 * time.Millisecond})
	client.GetMany(t.Context(), keysBeside("t:1", 5000))
	if stats := client.Stats(); stats.Hedges == 0 || stats.Hedges > 1500 {
		t.Errorf("got %+v", stats)
	}
}

func TestTheReadsOfAClosedConnectionMoveWithoutWaitingToBeHedged(t *testing.T) {
	c := newCluster(t, 2)
	c.nodes[0].behave(stall)
	client := c.connect(freshet.Options{HedgeAfter: time.Hour})
	go func() { <-c.nodes[0].waiting; c.nodes[0].server.Close() }()
	mustRead(t, client, keyOn(c.nodes[0]))
}

func TestAReadIsSentAgainIfTheNodeHadNoRoomForItsRow(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.behave(stall)
	client := c.connect(freshet.Options{})
	go func() {
		caller := <-n.waiting
		n.script.Store(nil)
		// This stands for the rows of many reads.
		caller.Answer(cache.Answer{Row: make([]byte, edge.MaxReplyBytes)})
	}()
	mustRead(t, client, "t:1")
	if shed, retries := n.server.Stats().Shed, client.Stats().Retries; shed != 1 || retries != 1 {
		t.Errorf("the node shed %d reads, and the client retried %d", shed, retries)
	}
}

func TestAReadThatWaitedThroughAnOutageIsRetryableThoughANodeIsBack(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	client := c.connect(freshet.Options{HedgeAfter: 50 * time.Millisecond})
	n.server.Close()
	await(t, "the disconnection", func() bool { return client.Stats().Nodes == 0 })
	ctx, expire := context.WithCancelCause(t.Context())
	result := make(chan error, 1)
	client.GetAsync(expiring{ctx}, "t:1", func(_ freshet.Row, err error) { result <- err })
	time.Sleep(500 * time.Millisecond)

	asked := make(chan struct{})
	n.behave(func(*cache.Read, *cache.Answer) bool {
		expire(context.DeadlineExceeded)
		<-asked
		return true
	})
	defer close(asked)
	c.start(n)
	if err := <-result; !freshet.Retryable(err) || !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

// expiring is a context whose deadline passes when it is cancelled.
type expiring struct{ context.Context }

func (e expiring) Err() error                { return context.Cause(e.Context) }
func (expiring) Deadline() (time.Time, bool) { return time.Now().Add(5 * time.Second), true }
