package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
)

// copying is a scenario on more nodes and with more copies.
func copying(s Scenario) Scenario {
	setup := s.Setup
	s.Setup = func(l *virtual.Loop) Setup {
		more := setup(l)
		more.Nodes, more.Copies = virtual.Pick(l, 3, 4, 5), virtual.Pick(l, 3, placement.All, placement.All)
		return more
	}
	return s
}

func TestRandomFaultsWithMoreCopies(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{Random, scouting, dropping} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, copying(s), 300)
		})
	}
}

// quietCopies is eight nodes with no clients, whose memory has room for so many rows.
func quietCopies(copies, keys, room int) func(*virtual.Loop) Setup {
	return func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 8, Copies: copies, Registered: true,
			Buckets: 4, Keys: keys, OriginLimit: 4000, StoreBytes: int64(room) * 100}
	}
}

// readAll reads every key once, on the node that pick picks, and returns the origin reads that this cost.
func (w *World) readAll(mode cache.Mode, pick func(*pgmodel.Key) *node) int {
	before := w.granted()
	for _, key := range w.store.Keys {
		q := &request{Read: check.Read{Key: key}, mode: mode}
		q.answered = func(answer cache.Answer) {
			if w.judge(q, answer); answer.Status == cache.Refused {
				w.checker.Failf(check.Recovery, "%s was refused: %s", q.Key.Name, answer.Reason)
			}
		}
		w.ask(pick(key), q)
		w.pass(ms)
	}
	w.pass(300 * ms)
	return int(w.granted() - before)
}

func (w *World) anyNode(*pgmodel.Key) *node { return virtual.Pick(w.Loop, w.nodes...) }

func (w *World) hops() (sum int) {
	for _, n := range w.nodes {
		if p := n.process; p != nil {
			sum += int(p.cache.Status(p.now())[0].Hops)
		}
	}
	return sum
}

func play(t *testing.T, setup func(*virtual.Loop) Setup, story func(*World)) {
	t.Helper()
	for seed := range uint64(3) {
		if violation := (Scenario{Setup: setup, Play: story}).Run(seed, nil).Violation; violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}

// The monitors also read the origin, about once a second each.
const monitorsReads = 30

func TestShortMemoryCostsHopsAndNoOriginReads(t *testing.T) {
	t.Parallel()
	const keys = 1000
	play(t, quietCopies(placement.All, keys, keys*4/10), func(w *World) {
		w.readAll(cache.Bounded, w.anyNode)
		for range 4 {
			before := w.hops()
			fills := w.readAll(cache.Bounded, w.anyNode)
			if hops := w.hops() - before; fills > monitorsReads || hops < keys/4 {
				t.Errorf("reading %d keys again took %d origin reads and %d hops", keys, fills, hops)
			}
		}
	})
}

func TestAColdStartFillsEachKeyOnceAndCopiesCatchUp(t *testing.T) {
	t.Parallel()
	const keys = 1000
	play(t, quietCopies(placement.All, keys, 4*keys), func(w *World) {
		fills := w.readAll(cache.Bounded, w.anyNode)
		for _, n := range w.nodes {
			fills += w.readAll(cache.Bounded, func(*pgmodel.Key) *node { return n })
		}
		if hops := w.hops(); fills > keys+9*monitorsReads/2 || hops > keys/5 {
			t.Errorf("%d keys reached 8 nodes by %d origin reads and %d hops", keys, fills, hops)
		}
	})
}

func TestALateStreamCostsNoMoreFillsWithMoreCopies(t *testing.T) {
	t.Parallel()
	const keys = 50
	play(t, quietCopies(placement.All, keys, 4*keys), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.delay("decoding", &shard.StreamDelay, 4*second, 8*second)
		primary.Truncate(func(pgmodel.Receipt) {}) // no scout speaks for the table
		w.pass(2500 * ms)
		fills := 0
		for _, n := range w.nodes[:3] {
			fills += w.readAll(cache.Bounded, func(*pgmodel.Key) *node { return n })
		}
		if fills < keys || fills > keys+monitorsReads {
			t.Errorf("three nodes read %d keys within the bound by %d origin reads", keys, fills)
		}
	})
}

func TestASecondOwnerKeepsWhatIsReadOnTheFirst(t *testing.T) {
	t.Parallel()
	const keys, read = 3000, 400
	play(t, quietCopies(placement.Owners, keys, 400), func(w *World) {
		_, primary, _, _ := w.firstShard()
		all := w.store.Keys
		write := func(keys []*pgmodel.Key) {
			for _, key := range keys {
				primary.Write([]*pgmodel.Key{key}, func(pgmodel.Receipt) {})
				w.pass(ms)
			}
			w.pass(300 * ms)
		}
		write(all[read:])
		write(all[:read])
		w.store.Keys = all[:read]
		first := w.readAll(cache.Bounded, func(key *pgmodel.Key) *node { return w.holders(key)[0] })
		write(all[read:])
		second := w.readAll(cache.Bounded, func(key *pgmodel.Key) *node { return w.holders(key)[1] })
		// The stream carries some rows only in part, and those need a fill at first.
		if w.store.Keys = all; first > read/4 || second > monitorsReads {
			t.Errorf("among unread rows, %d new ones cost %d origin reads, and %d on their second owners", read, first, second)
		}
	})
}

func TestHopsGoOnWhileAnOwnerIsLost(t *testing.T) {
	t.Parallel()
	const keys = 1000
	play(t, quietCopies(placement.All, keys, keys*4/10), func(w *World) {
		w.readAll(cache.Bounded, w.anyNode)
		w.readAll(cache.Bounded, w.anyNode)
		lost := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != w.keeper(0) && n != w.keeper(1) })]
		w.cutFromNodes(lost, true, true, 2*second)
		before := w.granted()
		for _, key := range w.store.Keys {
			// The third holder is no owner.
			n := slices.DeleteFunc(w.holders(key)[2:], func(n *node) bool { return n == lost })[0]
			w.readOnce(n, key, cache.Bounded, w.within(50*ms))
			w.pass(ms)
		}
		if fills := w.granted() - before; fills > monitorsReads {
			t.Errorf("%d keys took %d origin reads", keys, fills)
		}
	})
}

// coldNetwork is a delay each way, and how long reads wait. Either is drawn if it is zero.
type coldNetwork struct {
	seed        uint64
	delay, wait time.Duration
}

// coldStart reads a tenth of a Tramline shard from twenty empty nodes, for about as long as they need to
// absorb 95%. It returns the share that they did not absorb in each second, and what all that cost.
// The keys depend on the seed alone, so that two runs differ by little else than their copies.
func coldStart(t *testing.T, copies int, net coldNetwork) (missed []float64, fills, refused, hops int) {
	const keys, rate, limit, seconds = 4700, 3125, 400, 16
	draws := rand.New(rand.NewPCG(net.seed, 0))
	setup := func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 20, Copies: copies, Registered: true,
			Buckets: 4, Keys: keys, OriginLimit: limit, StoreBytes: 1 << 20}
	}
	result := Scenario{Setup: setup, Play: func(w *World) {
		w.network.latency = cmp.Or(net.delay, w.network.latency)
		var weights []float64
		for rank, sum := 1.0, 0.0; rank <= keys; rank++ {
			sum += math.Pow(rank, -0.9)
			weights = append(weights, sum)
		}
		for range seconds {
			before := fills + refused
			for range rate {
				rank, _ := slices.BinarySearch(weights, draws.Float64()*weights[keys-1])
				key := w.store.Keys[rank]
				n := w.holders(key)[0]
				if copies == placement.All {
					n = w.anyNode(key)
				}
				q := &request{Read: check.Read{Key: key}, wait: net.wait}
				q.answered = func(answer cache.Answer) {
					if w.judge(q, answer); answer.Status == cache.Refused {
						refused++
					}
				}
				w.ask(n, q)
				w.Run(second / rate)
			}
			fills = int(w.granted())
			missed = append(missed, float64(fills+refused-before)/rate)
		}
		for _, n := range w.nodes {
			hops += n.process.hopsSent
		}
		w.network.latency = ms / 2
		w.store.Keys = w.store.Keys[:10] // the check of recovery asks every holder for each
	}}.Run(net.seed, nil)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return missed, fills, refused, hops
}

func TestTwentyColdCopiesWarmAsFastAsTwo(t *testing.T) {
	t.Parallel()
	for _, n := range []coldNetwork{{seed: 0}, {seed: 1}, {1, ms / 2, second}, {1, 4 * ms, second}, {1, 12 * ms, second}} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			missed2, fills2, refused2, _ := coldStart(t, placement.Owners, n)
			missed, fills, refused, hops := coldStart(t, placement.All, n)
			t.Logf("%+v: two copies: %.3f missed, %d fills, %d refusals; twenty: %.3f missed, %d fills, %d refusals, %d hops", n, missed2[10:], fills2, refused2, missed[10:], fills, refused, hops)
			// Twenty may be a second behind. One second's count is too noisy to tell, so these are of four.
			last, last2 := mean(missed[12:]), mean(missed2[11:15])
			if last > last2 || last > 0.055 || fills > fills2*11/10 || refused > refused2*12/10 {
				t.Error("twenty copies are slower or dearer")
			}
		})
	}
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}
