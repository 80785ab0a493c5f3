package freshet_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/origin"
)

// floodable is a client's dispatcher, with a notion of a flood that a slow machine can meet.
type floodable struct {
	*dispatch.Dispatcher
	*cluster
	asked atomic.Uint64
}

func (c *cluster) floodable(configure ...func(*dispatch.Options)) *floodable {
	options := dispatch.Options{
		Seeds: []string{c.nodes[0].Addr}, Timeout: 10 * time.Second, HedgeAfter: 3 * time.Millisecond,
		Linger: 300 * time.Microsecond, MaxReads: 1 << 17, FloodReads: 100, LaneIdle: 200 * time.Millisecond,
	}
	for _, f := range configure {
		f(&options)
	}
	d, err := dispatch.Start(c.t.Context(), options)
	check(c.t, err)
	c.t.Cleanup(d.Close)
	await(c.t, "connections", func() bool { return d.Stats().Nodes == len(c.nodes) })
	return &floodable{Dispatcher: d, cluster: c}
}

func lastingLane(o *dispatch.Options) { o.LaneIdle = time.Hour }

type receiverFunc func(index int, row []byte, err error)

func (f receiverFunc) Receive(index int, row []byte, err error) { f(index, row, err) }

// read checks that each key gets its row. A second result for one would upset the count.
func (f *floodable) read(keys ...string) {
	var reads sync.WaitGroup
	reads.Add(len(keys))
	f.asked.Add(uint64(len(keys)))
	f.Submit(context.Background(), dispatch.Request{}, receiverFunc(func(i int, row []byte, err error) {
		if err != nil || string(row) != rowOf(keys[i]) {
			f.t.Errorf("%s: got %s, %v", keys[i], row, err)
		}
		reads.Done()
	}), keys...)
	reads.Wait()
}

// start begins a read, whose error goes to the result.
func (f *floodable) start(key string) chan error {
	result := make(chan error, 2)
	f.Submit(context.Background(), dispatch.Request{}, receiverFunc(func(_ int, _ []byte, err error) { result <- err }), key)
	return result
}

// flood reads a key, alone and among others, until the result is called.
func (f *floodable) flood(key string) (stop func()) {
	var stopped atomic.Bool
	var readers sync.WaitGroup
	for reader := range 8 {
		keys := []string{key}
		if reader%2 == 0 {
			keys = slices.Concat(keysBeside(key, 50), []string{fmt.Sprint("other:", reader), key})
		}
		readers.Go(func() {
			for !stopped.Load() && !f.t.Failed() {
				f.read(keys...)
			}
		})
	}
	stop = func() {
		stopped.Store(true)
		readers.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// awaitLane returns once a key's reads go to a lane. It tells by the goroutine that ends a read
// which has timed out: that is a loop, and only a lane's is started by runLane.
func (f *floodable) awaitLane(key string) {
	f.t.Helper()
	await(f.t, "the lane", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Millisecond)
		defer cancel()
		ender := make(chan string, 1)
		f.Submit(ctx, dispatch.Request{}, receiverFunc(func(int, []byte, error) { ender <- stacks(false) }), "{"+key+"}stalled")
		_, creator, _ := strings.Cut(<-ender, "created by sync.(*WaitGroup).Go in ")
		creator, _, _ = strings.Cut(creator, "\n")
		return slices.ContainsFunc(strings.Split(stacks(true), "\n\n"), func(stack string) bool {
			return strings.HasPrefix(stack, creator+" [") && strings.Contains(stack, ".runLane(")
		})
	})
}

func stacks(all bool) string {
	buffer := make([]byte, 1<<20)
	return string(buffer[:runtime.Stack(buffer, all)])
}

func laneRuns() bool { return strings.Contains(stacks(true), ".runLane(") }

// stallingCluster holds the reads of keys that end in "stalled".
func stallingCluster(t *testing.T, size int) *cluster {
	c := newCluster(t, size)
	for _, n := range c.nodes {
		n.behave(func(read *cache.Read, _ *cache.Answer) bool { return !strings.HasSuffix(string(read.Key), "stalled") })
	}
	return c
}

// hold starts a read that the only node does not answer, and returns both its ends.
func (f *floodable) hold(key string) (cache.Caller, chan error) {
	n := f.nodes[0]
	f.read(key) // Earlier gets on this connection have now arrived.
	for len(n.waiting) > 0 {
		<-n.waiting
	}
	result := f.start("{" + key + "}stalled")
	return <-n.waiting, result
}

func (c *cluster) awaitConnections(each int) {
	c.t.Helper()
	await(c.t, fmt.Sprint(each, " connections to each node"), func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.server.Stats().Connections != each })
	})
}

func TestOnlyAFloodStartsALane(t *testing.T) {
	c := newCluster(t, 2)
	f := c.floodable(lastingLane)
	for i := range 3000 {
		f.read(fmt.Sprint("trips:", i))
	}
	f.read(keysBeside("t:1", 150)...)
	if time.Sleep(100 * time.Millisecond); laneRuns() {
		t.Error("a lane started")
	}
	c.awaitConnections(1)
}

func TestLanesStartAndEndUnderReadsAndLeaveNothingBehind(t *testing.T) {
	c := newCluster(t, 2)
	// Such a lane ends between two notes of a flood that goes on, and the next starts at once.
	f := c.floodable(func(o *dispatch.Options) { o.LaneIdle = 35 * time.Millisecond })
	stop := f.flood("t:1")
	var before uint64
	for range 20 {
		for _, running := range []bool{true, false} {
			await(t, "a lane to start or end", func() bool { return laneRuns() == running })
			reads := f.Stats().Reads
			if reads < before {
				t.Errorf("Stats.Reads fell from %d to %d", before, reads)
			}
			before = reads
		}
	}
	stop()
	if got := f.Stats(); got.Reads != f.asked.Load() || got.Failed > 0 || got.Nodes != 2 {
		t.Errorf("after %d reads: %+v", f.asked.Load(), got)
	}
	await(t, "the lane to end", func() bool { return !laneRuns() })
	c.awaitConnections(1)
	if got := f.Stats(); got.Reads != f.asked.Load() {
		t.Errorf("after %d reads and the lane's end: %+v", f.asked.Load(), got)
	}
}

func TestALaneFollowsTheFloodToAnotherSlot(t *testing.T) {
	f := stallingCluster(t, 2).floodable(lastingLane)
	for _, key := range []string{"t:1", "t:2"} {
		stop := f.flood(key)
		f.awaitLane(key)
		stop()
	}
	f.awaitConnections(2)
}

func TestALaneEndsOnlyAfterItsReads(t *testing.T) {
	f := stallingCluster(t, 1).floodable()
	stop := f.flood("t:1")
	f.awaitLane("t:1")
	caller, result := f.hold("t:1")
	stop()
	time.Sleep(600 * time.Millisecond)
	f.read("t:1")
	f.awaitConnections(2)
	caller.Answer(cache.Answer{Status: cache.Absent})
	check(t, <-result)
	f.awaitConnections(1)
}

func TestALanesReadsCountTowardsMaxReadsAndCloseEndsThem(t *testing.T) {
	const limit = 1000
	f := stallingCluster(t, 1).floodable(lastingLane, func(o *dispatch.Options) { o.MaxReads = limit })
	stop := f.flood("t:1")
	f.awaitLane("t:1")
	stop()
	var results []chan error
	before := f.Stats().Reads
	for i := range uint64(limit) {
		// Too few go to the other slot to flood it.
		key := "{t:1}stalled"
		if i%20 == 0 {
			key = "t:stalled"
		}
		results = append(results, f.start(key))
	}
	await(t, "the reads to wait", func() bool { return f.Stats().Reads == before+limit })
	for _, key := range []string{"t:1", "t:2"} {
		if err := <-f.start(key); !errors.Is(err, freshet.ErrOverloaded) {
			t.Errorf("%s, past the limit: %v", key, err)
		}
	}
	f.Close()
	for _, result := range append(results, f.start("t:1")) {
		if len(result) != 1 || !errors.Is(<-result, freshet.ErrClosed) {
			t.Fatal("a read did not end once, with ErrClosed")
		}
	}
	if laneRuns() {
		t.Error("the lane outlived Close")
	}
	f.awaitConnections(0)
}

func TestReadsDoNotWaitForALaneThatCannotConnect(t *testing.T) {
	c := newCluster(t, 2)
	f := c.floodable(func(o *dispatch.Options) { o.Timeout = time.Minute })
	for _, n := range c.nodes {
		n.turnsAway.Store(true)
	}
	stop := f.flood("t:1")
	await(t, "the lane to start", laneRuns)
	for range 10 {
		awaitTraffic(t, c.nodes[0])
		time.Sleep(20 * time.Millisecond)
	}
	stop()
	await(t, "the lane to give up", func() bool { return !laneRuns() })
}

func TestALaneSurvivesAKilledAndAPausedHolder(t *testing.T) {
	c := stallingCluster(t, 2)
	f := c.floodable(lastingLane)
	// The lane has to start without the seed.
	c.nodes[0].server.Close()
	defer f.flood("t:1")()
	f.awaitLane("t:1")
	c.start(c.nodes[0])
	c.awaitConnections(2)

	c.nodes[1].server.Close()
	awaitTraffic(t, c.nodes[0])
	f.awaitLane("t:1")
	c.start(c.nodes[1])
	c.awaitConnections(2)

	resume := c.nodes[0].pause(t)
	await(t, "the client to give up", func() bool { return f.Stats().Nodes == 1 })
	awaitTraffic(t, c.nodes[1])
	f.awaitLane("t:1")
	resume()
	awaitTraffic(t, c.nodes[0])
}

type countingFiller struct{ fills atomic.Int64 }

func (f *countingFiller) Fill(_ origin.Lease, done func(origin.Fill)) {
	f.fills.Add(1)
	done(origin.Fill{Outcome: origin.Failed, Error: "no database"})
}

func TestALaneFillsThroughTheClientsOneFiller(t *testing.T) {
	filler := new(countingFiller)
	f := stallingCluster(t, 1).floodable(lastingLane, func(o *dispatch.Options) { o.Filler = filler })
	defer f.flood("t:1")()
	f.awaitLane("t:1")
	caller, _ := f.hold("t:1")
	caller.Lease(origin.Lease{Key: "t:1"})
	<-f.nodes[0].stored
	if got := f.Stats(); filler.fills.Load() != 1 || got.Fills != 1 || got.FailedFills != 1 || got.LastFillError != "no database" {
		t.Errorf("the filler had %d leases; %+v", filler.fills.Load(), got)
	}
}
