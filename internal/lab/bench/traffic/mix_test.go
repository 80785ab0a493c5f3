package traffic

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	shards = 2
	base   = `{name: mix, seed: 7, warmup_s: 0, duration_s: 10, min_shards: 1, min_nodes: 1, origin_limit: 1, cache_mb: 1,
data: {active: 1000, cold: 4000, absent: 100, row_bytes: [{share: 1, min: 1, max: 1}]},
reads: {rate: 20000, zipf: 0.9, cold_share: 0.05, absent_share: 0.02, multi_share: 0.2, multi_size: [2, 16], strict_share: 0.03},
writes: {rate: 2000, zipf: 0.7, insert_share: 0.05, delete_share: 0.1, body_share: 0.3},
sessions: {count: 1000, token_share: 0.5, repeat_share: 0.1, after_write_share: 0.025}`
)

// drawAll shows visit every call of a workload that is divided among some generators.
func drawAll(t *testing.T, extra string, generators int, visit func(*Generator, *call)) {
	t.Helper()
	w, err := workload.Parse([]byte(base + extra + "}"))
	if err != nil {
		t.Fatal(err)
	}
	for number := range generators {
		g := New(Options{Workload: w, Share: trips.Share{Shards: shards, Generator: number, Generators: generators, Loaded: 5000}})
		for _, p := range g.pacers() {
			var c call
			for p.begin(); p.mix.next < w.Duration.Duration(); p.advance() {
				p.draw(&c, p.drawSource())
				visit(g, &c)
			}
		}
	}
}

// near allows for chance: four standard deviations of a count whose events come in clumps.
func near(t *testing.T, what string, got, want, clump float64) {
	t.Helper()
	if math.Abs(got-want) > 4*math.Sqrt(want*clump) {
		t.Errorf("%s: got %.0f, want about %.0f", what, got, want)
	}
}

func TestLookupsTakeTheirSharesOfAllReads(t *testing.T) {
	const reads = 20000 * shards * 10
	var got [trips.Views]float64
	drawAll(t, ", lookups: {key_share: 0.2, where_share: 0.14, order_share: 0.06}", 3, func(_ *Generator, c *call) {
		if c.class != report.Write || c.readBack {
			for _, key := range c.keys {
				got[key.View()]++
			}
		}
	})
	for view, share := range [trips.Views]float64{0.6, 0.2, 0.07, 0.07, 0.06} {
		near(t, trips.View(view).CacheKey(0), got[view], share*reads, 4)
	}
}

func TestTheLoadHasTheStatedMixHoweverItIsDivided(t *testing.T) {
	const reads, writes = 20000 * shards * 10, 2000 * shards * 10
	for _, generators := range []int{1, 3} {
		got := map[string]float64{}
		drawAll(t, "", generators, func(g *Generator, c *call) {
			count := func(what string, holds bool) {
				if holds {
					got[what] += float64(len(c.keys))
				}
			}
			isWrite := c.class == report.Write
			count("writes", isWrite)
			count("inserts", isWrite && c.change == insert)
			count("deletes", isWrite && c.change == remove)
			count("bodies", isWrite && c.change == updateBody)
			count("reads", !isWrite || c.readBack)
			count("in a session", (!isWrite || c.readBack) && c.session != check.NoSession)
			count("read back", c.readBack)
			count("multi", c.class == report.Multi)
			count("strict", c.class == report.Strict)
			count("repeats", c.from == repeatGets)
			count("absent strict", c.class == report.Strict && !g.Share.Initial(c.keys[0]).Present())
		})
		for what, want := range map[string]float64{"reads": reads, "in a session": reads * 0.5, "multi": reads * 0.2} {
			near(t, what, got[what], want, 11)
		}
		for what, want := range map[string]float64{
			"read back": reads * 0.025, "strict": reads * 0.03, "repeats": reads * 0.1, "absent strict": reads * 0.03 * 0.02,
			"writes": writes, "inserts": writes * 0.05, "deletes": writes * 0.1, "bodies": writes * 0.85 * 0.3,
		} {
			near(t, what, got[what], want, 1)
		}
	}
}

func TestPhasesActOnTheirShardsAndTimes(t *testing.T) {
	var ramped, other, hot, scans float64
	hotRows, scanned := map[trips.ID]bool{}, map[trips.ID]bool{}
	drawAll(t, `, phases: [
		{at_s: 2, for_s: 4, shards: [1], writes_x: 3, ramp_s: 2}, {at_s: 5, for_s: 1, writes_x: 2, shards: [1]},
		{at_s: 8, shards: [0], hot_reads: 5000, scan_reads: 500}]`, 2, func(g *Generator, c *call) {
		switch id := g.Share.ID(c.keys[0]); {
		case c.from == writes && id%shards == 1:
			ramped++
		case c.from == writes:
			other++
		case c.from == hotGets && c.due >= 8*time.Second:
			hot, hotRows[id] = hot+1, true
		case c.from == scanGets && c.session == check.NoSession:
			scans, scanned[id] = scans+1, true
		}
	})
	near(t, "writes to shard 1", ramped, 2000*(2+2*2+3+6+4), 1)
	near(t, "writes to shard 0", other, 2000*10, 1)
	near(t, "hot reads", hot, 10000, 1)
	near(t, "scans", scans, 1000, 1)
	if len(hotRows) != 1 || len(scanned) != int(scans) {
		t.Errorf("%d hot rows, and %.0f scans of %d rows", len(hotRows), scans, len(scanned))
	}
}

func TestRanksAreDrawnByWeight(t *testing.T) {
	const draws, ranks = 1_000_000, 100
	z, rng := newZipf(0.9, ranks, 0, 1), rand.New(rand.NewPCG(1, 1))
	var counts [ranks]float64
	var total float64
	for range draws {
		counts[z.draw(rng)]++
	}
	for rank := range ranks {
		total += math.Pow(float64(rank+1), -0.9)
	}
	for rank, count := range counts {
		near(t, "a rank", count, draws*math.Pow(float64(rank+1), -0.9)/total, 1)
	}
}

func TestLatestChurnMovesTheRanksDown(t *testing.T) {
	p := &population{active: []trips.Key{1, 2, 3}}
	p.born(9, workload.ChurnLatest, nil)
	p.born(8, workload.ChurnLatest, nil)
	if got := []trips.Key{*p.rank(0), *p.rank(1), *p.rank(2)}; !slices.Equal(got, []trips.Key{8, 9, 1}) || !slices.Equal(p.cold, []trips.Key{3, 2}) {
		t.Errorf("ranks %v, cold %v", got, p.cold)
	}
}

func TestAShiftSwapsItsShareOfRanksOnce(t *testing.T) {
	var before, after []trips.Key
	drawAll(t, ", phases: [{at_s: 5, shift: 0.3}]", 1, func(g *Generator, _ *call) {
		if after = g.shards[0].active; before == nil {
			before = slices.Clone(after)
		}
	})
	var swapped float64
	for rank := range before {
		if before[rank] != after[rank] {
			swapped++
		}
	}
	near(t, "swapped ranks", swapped, 300, 1)
}

func TestAFloodOfHotReadsIsDividedAmongPacersAndChangesNoOtherRate(t *testing.T) {
	var hot, others float64
	drawAll(t, ", phases: [{at_s: 1, for_s: 1, shards: [0], hot_reads: 500000}]", 1, func(g *Generator, c *call) {
		if len(g.helpers) != 3 {
			t.Fatalf("the flood has %d pacers", len(g.helpers))
		}
		if c.from == hotGets {
			hot++
		} else if c.class != report.Write || c.readBack {
			others += float64(len(c.keys))
		}
	})
	near(t, "hot reads", hot, 500000, 1)
	near(t, "other reads", others, 20000*shards*10, 11)
}

func TestTheReadsOfManyApplicationsAreDividedAmongPacers(t *testing.T) {
	w, err := workload.Parse([]byte(strings.Replace(base, "multi_share: 0.2", "multi_share: 0.2, chain_share: 0.3", 1) + "}"))
	if err != nil {
		t.Fatal(err)
	}
	w.Reads.Rate *= 3
	g := New(Options{Workload: w, Apps: 40, Share: trips.Share{Shards: shards, Generators: 1, Loaded: 5000}})
	keys := map[source]float64{}
	for _, p := range g.pacers() {
		var c call
		for p.begin(); p.mix.next < w.Duration.Duration(); p.advance() {
			p.draw(&c, p.drawSource())
			keys[c.from] += float64(len(c.keys))
		}
	}
	if len(g.helpers) == 0 {
		t.Error("there is one pacer")
	}
	near(t, "keys in handlers", keys[chains], 0.3*60000*shards*10, 3)
	near(t, "keys in multi-gets", keys[multiGets], 0.2*60000*shards*10, 11)
	near(t, "writes", keys[writes], 2000*shards*10, 1)
}

func TestGeneratorsReadTheSameRowsAndWriteTheirOwn(t *testing.T) {
	var reads [3]map[trips.ID]float64
	drawAll(t, "", len(reads), func(g *Generator, c *call) {
		if reads[g.Share.Generator] == nil {
			reads[g.Share.Generator] = map[trips.ID]float64{}
		}
		id := g.Share.ID(c.keys[0])
		if _, own := g.Share.KeyOf(id); own == c.keys[0].IsForeign() || c.class == report.Write && !own {
			t.Fatalf("generator %d drew row %d as key %d, for a call of class %v", g.Share.Generator, id, c.keys[0], c.class)
		}
		if c.from == singleGets {
			reads[g.Share.Generator][id]++
		}
	})
	hottest := slices.MaxFunc(slices.Collect(maps.Keys(reads[0])), func(a, b trips.ID) int { return cmp.Compare(reads[0][a], reads[0][b]) })
	near(t, "the second's reads of the first's hottest row", reads[1][hottest], reads[0][hottest], 2)
	near(t, "the third's", reads[2][hottest], reads[0][hottest], 2)
}
