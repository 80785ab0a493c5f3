// Package scarcity measures who is answered when a real shard's origin limit, or a node's time, falls short.
//
//	go test ./test/scarcity -bench . -benchtime 1x
package scarcity

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/node/admin"
)

// Calls are counted from warmUp until the end.
const warmUp, length = time.Second, 6 * time.Second

// crowd is a client that makes calls at random times, each for keys that nobody has read.
type crowd struct {
	name            string
	keys, perSecond int
	strict          bool
	// shard has the keys, unless all calls are for the row with the id only.
	shard, only int64

	mu     sync.Mutex
	took   []time.Duration
	failed int
}

const shards = 2

var lastID atomic.Int64

// call calls done when all its keys have ended. A goroutine for each of a flood's calls would stall this
// process, and with it the relays between the nodes and the store.
func (c *crowd) call(ctx context.Context, client *freshet.Client, counts bool, done func()) {
	began, missing, failed := time.Now(), c.keys, false
	end := func(_ int, _ freshet.Row, err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if missing, failed = missing-1, failed || err != nil; missing > 0 {
			return
		}
		if counts && failed {
			c.failed++
		} else if counts {
			c.took = append(c.took, time.Since(began))
		}
		done()
	}
	if c.strict {
		go func() {
			row, err := client.GetStrict(ctx, freshet.Key(sandbox.Table, -shards*(1+rand.IntN(8))))
			end(0, row, err)
		}()
		return
	}
	keys := make([]string, c.keys)
	for i := range keys {
		keys[i] = freshet.Key(sandbox.Table, cmp.Or(c.only, shards*lastID.Add(1)+c.shard))
	}
	client.GetManyAsync(ctx, keys, end)
}

func (c *crowd) run(b *testing.B, client *freshet.Client) {
	c.took, c.failed = nil, 0
	var calls sync.WaitGroup
	for began, second := time.Now(), time.Duration(0); second < length; second += time.Second {
		times := make([]time.Duration, c.perSecond)
		for i := range times {
			times[i] = second + rand.N(time.Second)
		}
		slices.Sort(times)
		for _, at := range times {
			time.Sleep(at - time.Since(began))
			calls.Add(1)
			c.call(b.Context(), client, at >= warmUp, calls.Done)
		}
	}
	calls.Wait()
}

func (c *crowd) report(b *testing.B) {
	slices.Sort(c.took)
	timely, _ := slices.BinarySearch(c.took, 10*time.Millisecond)
	all := float64(len(c.took) + c.failed)
	b.ReportMetric(100*float64(c.failed)/all, c.name+"-%failed")
	b.ReportMetric(100-100*float64(timely)/all, c.name+"-%late")
	if len(c.took) > 0 {
		b.ReportMetric(c.took[len(c.took)/2].Seconds()*1000, c.name+"-p50-ms")
	}
}

// firstKeeper returns the process that nodes follow, and ask first for fills.
func firstKeeper(b *testing.B, info sandbox.Info) (pid int) {
	reply, err := http.Get("http://" + info.Nodes[0].HTTP + "/v1/status")
	shardtest.Must(b, err)
	defer reply.Body.Close()
	var status admin.Status
	shardtest.Must(b, json.NewDecoder(reply.Body).Decode(&status))
	return info.Nodes[slices.IndexFunc(info.Nodes, func(n sandbox.NodeInfo) bool { return n.Name == string(status.Shards[0].Keepers[0]) })].PID
}

// stopOften stops a process for a part of every 100 ms, as a CPU quota does, until the returned function is called.
func stopOften(pid int, part time.Duration) (end func()) {
	var ended atomic.Bool
	var stopper sync.WaitGroup
	stopper.Go(func() {
		for ; !ended.Load(); time.Sleep(100*time.Millisecond - part) {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(part)
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
	})
	return func() {
		ended.Store(true)
		stopper.Wait()
	}
}

// freeze stops all processes of a shard's members, until the returned function is called.
func freeze(b *testing.B, shard sandbox.ShardInfo) (end func()) {
	signal := func(signal syscall.Signal) {
		for _, m := range shard.Members {
			shardtest.Must(b, syscall.Kill(m.PID, signal))
			children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", m.PID))
			shardtest.Must(b, err)
			for child := range strings.FieldsSeq(string(children)) {
				pid, err := strconv.Atoi(child)
				shardtest.Must(b, err)
				_ = syscall.Kill(pid, signal) // it may have just ended
			}
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}

// BenchmarkScarcity has three nodes, and quorum shards with a limit of 4,000. Only one case reads the second.
func BenchmarkScarcity(b *testing.B) {
	modest := func() *crowd { return &crowd{name: "modest", keys: 1, perSecond: 300} }
	strict := func() *crowd { return &crowd{name: "strict", keys: 1, perSecond: 100, strict: true} }
	const oversized = 1 << 40
	box := up(b, sandbox.Options{Shards: shards, Nodes: 3, Prepare: func(_ context.Context, box *sandbox.Sandbox) error {
		execute(b, box, fmt.Sprintf("INSERT INTO %s (id, body) VALUES (%d, repeat('x', 300000000))", sandbox.Table, oversized))
		return nil
	}})
	time.Sleep(2 * time.Second) // for each keeper to guard a share

	for _, c := range []struct {
		name    string
		crowds  []*crowd
		stopped time.Duration
		// dead says that all members of the second shard are frozen.
		dead bool
	}{
		{name: "alone", crowds: []*crowd{modest(), strict()}},
		{name: "multi-gets", crowds: []*crowd{{name: "calls", keys: 50, perSecond: 88}}},
		{name: "flood", crowds: []*crowd{modest(), {name: "flood", keys: 1, perSecond: 20_000}}},
		{name: "oversized", crowds: []*crowd{modest(), {name: "reader", keys: 1, perSecond: 10, only: oversized}}},
		{name: "dead-shard", crowds: []*crowd{modest(), {name: "dead", keys: 1, perSecond: 20_000, shard: 1}}, dead: true},
		{name: "throttled", crowds: []*crowd{modest(), strict()}, stopped: 50 * time.Millisecond},
		{name: "frozen", crowds: []*crowd{modest(), strict()}, stopped: length},
	} {
		b.Run(c.name, func(b *testing.B) {
			clients := []*freshet.Client{connect(b, box), connect(b, box)}
			if c.dead {
				clients[1] = clients[0] // as one application reads all shards
				defer freeze(b, box.Info().Shards[1])()
			}
			if c.stopped > 0 {
				defer stopOften(firstKeeper(b, box.Info()), c.stopped)()
			}
			var crowds sync.WaitGroup
			for i, crowd := range c.crowds {
				crowds.Go(func() { crowd.run(b, clients[i]) })
			}
			crowds.Wait()
			b.ReportMetric(0, "ns/op")
			for _, crowd := range c.crowds {
				crowd.report(b)
			}
		})
	}
}
