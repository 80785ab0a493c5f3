package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
)

// A small Tramline: for each node there is a shard, with so many active keys, and so many reads and writes a second.
const (
	smallNodes                         = 10
	smallKeys, smallReads, smallWrites = 750, 500, 10
	// smallNeed is the rows a second that a warm node sends: its answers and its feed.
	smallNeed = smallReads + smallWrites*(smallNodes+2)
)

func smallTramline(*virtual.Loop) Setup {
	return Setup{Shards: slices.Repeat([]pgmodel.Kind{pgmodel.Quorum}, smallNodes), Nodes: smallNodes, Registered: true, Copies: placement.All,
		Buckets: 4 * smallNodes, Keys: smallKeys * smallNodes, OriginLimit: smallReads / 8, StoreBytes: 8 << 20, SteadyScouts: true}
}

// unevenKey draws a key by Zipf's law.
func (w *World) unevenKey(exponent float64) *pgmodel.Key {
	keys, e := w.store.Keys, 1-exponent
	rank := math.Pow(w.Float64()*(math.Pow(float64(len(keys)), e)-1)+1, 1/e)
	return keys[min(int(rank), len(keys)-1)]
}

// limitLinks lets each node send a multiple of what it needs when it is warm. Zero stands for no limit.
func (w *World) limitLinks(needs float64) {
	for _, n := range w.nodes {
		if n.uplink.rowTime = 0; needs > 0 {
			n.uplink.rowTime = time.Duration(float64(second) / (needs * smallNeed))
		}
	}
}

// served sums up a stretch of the small Tramline's load.
type served struct {
	reads, refused, originReads int
	// stale counts the times, of ten a second, that a node could not serve a shard.
	stale int
}

func (s served) absorbed() float64 {
	return float64(s.reads-s.refused-s.originReads) / float64(s.reads)
}

func (w *World) serveTramline(d time.Duration) (s served) {
	end, before, granted := w.Now()+d, w.counts, w.granted()
	w.Until(second/(smallReads*smallNodes), func() bool {
		q := &request{Read: check.Read{Key: w.unevenKey(0.9)}, mode: cache.Bounded, wait: second}
		q.answered = func(answer cache.Answer) { w.judge(q, answer) }
		w.ask(virtual.Pick(w.Loop, w.nodes...), q)
		s.reads++
		return w.Now() >= end
	})
	w.Until(second/(smallWrites*smallNodes), func() bool {
		key := w.unevenKey(0.7)
		w.store.Owner(key).Primary.Write([]*pgmodel.Key{key}, func(pgmodel.Receipt) {})
		return w.Now() >= end
	})
	for w.Now() < end && w.checker.Violation == nil {
		w.pass(100 * ms)
		for _, n := range w.nodes {
			for _, status := range n.process.cache.Status(n.process.now()) {
				if !status.Fresh {
					s.stale++
				}
			}
		}
	}
	s.refused, s.originReads = w.counts.Refused-before.Refused, int(w.granted()-granted)
	return s
}

func playTramline(t *testing.T, story func(*World)) {
	t.Helper()
	if testing.Short() {
		t.Skip("it simulates a hundred thousand reads")
	}
	result := Scenario{Setup: smallTramline, Play: func(w *World) {
		w.network.latency, w.network.ordered = ms, true
		w.pass(2 * second)
		story(w)
		w.limitLinks(0)
	}}.Run(*firstFlag, nil)
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// warmsUp plays a cold start on links that are limited as by limitLinks, and allows so many origin reads for each key.
// Those include the monitors', and the refills after changes that the stream carries only in part.
func warmsUp(t *testing.T, needs, readsOfAKey float64) {
	playTramline(t, func(w *World) {
		w.limitLinks(needs)
		cold, warm := w.serveTramline(22*second), w.serveTramline(2*second)
		t.Logf("cold %+v, then %+v: %.3f", cold, warm, warm.absorbed())
		if warm.absorbed() < 0.95 || cold.stale > 0 || float64(cold.originReads) > readsOfAKey*float64(len(w.store.Keys)) {
			t.Errorf("the cold start served %+v, and %.3f was absorbed after it", cold, warm.absorbed())
		}
	})
}

func TestAColdTierReadsEachKeyOnceOnLinksWithRoom(t *testing.T) {
	t.Parallel()
	warmsUp(t, 2, 1)
}

// A tenth of the keys are read again, since a full link drops their result, or a home gets it after it has been asked for a copy.
func TestAColdTierWarmsUpOnLinksWithLittleToSpare(t *testing.T) {
	t.Parallel()
	warmsUp(t, 1.2, 1.125)
}

func TestATierRecoversOnceItsLinksHaveRoomAgain(t *testing.T) {
	t.Parallel()
	playTramline(t, func(w *World) {
		w.serveTramline(4 * second)
		w.limitLinks(0.8)
		full := w.serveTramline(8 * second)
		w.limitLinks(1.5)
		w.serveTramline(6 * second)
		after := w.serveTramline(2 * second)
		t.Logf("full %+v, then %+v: %.3f", full, after, after.absorbed())
		if after.stale > 0 || after.refused > after.reads/100 {
			t.Errorf("6 s after the overload it served %+v", after)
		}
	})
}
