//go:build linux

package main

import (
	"fmt"
	"log"
	"os"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// whole is the node.Rig of the node that is measured. It only counts.
type whole struct {
	*rig
	profile *os.File
}

func (w *whole) Begin(c *cache.Cache, _ func(placement.NodeID, []protocol.Message)) { go w.watch(c) }

func (w *whole) Sends(_ placement.NodeID, message protocol.Message) (protocol.Message, bool) {
	return message, true
}

func (w *whole) Takes(_ placement.NodeID, message *protocol.Message) bool {
	if message.Result != nil {
		w.count(resultsTaken, 1)
		if message.Result.Asked != 0 {
			w.count(fillsUsed, 1)
		}
	}
	if message.Report == nil || message.Report.Feed == nil {
		return true
	}
	if w.world.deaf.Load() {
		*message = withoutCommits(*message)
	}
	changes, keys := 0, 0
	for commits, i := message.Report.Feed.Commits, 0; i < len(commits); i++ {
		changes += len(commits[i].Changes)
		if len(commits[i].Changes) > 0 && commits[i].Changes[0].Op == origin.Invalidate {
			keys += len(commits[i].Changes)
		}
	}
	w.count(changesTaken, changes)
	w.count(keysTaken, keys)
	return true
}

// watch tells the driver how the node is doing.
func (w *whole) watch(c *cache.Cache) {
	for range time.Tick(47 * time.Millisecond) { // out of step with the node's own timers
		horizon := c.OldestHorizon()
		w.world.horizon.Store(int64(horizon))
		w.world.oldest.Store(max(w.world.oldest.Load(), int64(clock.Now().Sub(horizon))))
		if measurement := w.world.measurement.Load(); measurement != w.world.noted.Load() {
			w.note(c, measurement)
			w.world.noted.Store(measurement)
		}
	}
}

// note begins or ends a measurement.
func (w *whole) note(c *cache.Cache, measurement int64) {
	if w.profile != nil {
		pprof.StopCPUProfile()
		_ = w.profile.Close()
		w.profile = nil
	}
	var dropped uint64
	for _, shard := range c.Status(clock.Now()) {
		dropped += shard.Drops
	}
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	w.world.counters[drops].Store(int64(dropped))
	w.world.counters[collections].Store(int64(samples[0].Value.Uint64()))
	w.world.counters[heapBytes].Store(int64(samples[1].Value.Uint64()))
	if w.Profile == "" || measurement%2 == 0 {
		return
	}
	var err error
	if w.profile, err = os.Create(fmt.Sprint(w.Profile, measurement/2+1, ".pprof")); err == nil {
		err = pprof.StartCPUProfile(w.profile)
	}
	if err != nil {
		log.Fatal(err)
	}
}
