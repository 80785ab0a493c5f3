package traffic

import (
	"math"
	"math/rand/v2"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// population is one generator's rows of one shard, by the part they play.
type population struct {
	shard int
	share trips.Share
	// active is a ring whose first rank is at head, so that latest churn moves nothing.
	active       []trips.Key
	head         int
	cold, absent []trips.Key
	// hot is the cold row that phases heat up, and scanned how far scans have walked.
	hot     trips.Key
	scanned int
	// used counts the rows that have been given a part. The checker has room for limit.
	used, limit int

	reads, writes *zipf
	// These are the generator's shares of the shard's reads and writes, by kind of key.
	activeReads, coldReads, absentReads, births, changes float64
}

// populate deals out the rows. A generator gets every nth rank, starting at a different one on
// each shard so that no generator has all the hottest rows.
func populate(w *workload.Workload, share trips.Share, rng *rand.Rand) []*population {
	n := share.Generators
	absent := (w.Data.Absent + n - 1) / n
	limit := share.LoadedRows() + absent + mostBirths(w, n)
	shards := make([]*population, share.Shards)
	for shard := range shards {
		p := &population{shard: shard, share: share, limit: limit}
		if shard < n {
			first := ((share.Generator-shard)%n + n) % n
			p.reads, p.writes = newZipf(w.Reads.Zipf, w.Data.Active, first, n), newZipf(w.Writes.Zipf, w.Data.Active, first, n)
		} else {
			p.reads, p.writes = shards[shard-n].reads, shards[shard-n].writes
		}
		// Selection sampling leaves the cold rows in key order, which scans follow.
		for left := share.LoadedRows(); left > 0; left-- {
			if rng.IntN(left) < len(p.reads.cells)-len(p.active) {
				p.active = append(p.active, p.fresh())
			} else {
				p.cold = append(p.cold, p.fresh())
			}
		}
		rng.Shuffle(len(p.active), func(i, j int) { p.active[i], p.active[j] = p.active[j], p.active[i] })
		for range absent {
			p.absent = append(p.absent, p.fresh())
		}
		if len(p.cold) > 0 {
			p.hot = p.cold[rng.IntN(len(p.cold))]
		}
		p.activeReads = (1 - w.Reads.ColdShare - w.Reads.AbsentShare) * p.reads.mass
		p.coldReads, p.absentReads = w.Reads.ColdShare/float64(n), w.Reads.AbsentShare/float64(n)
		p.births, p.changes = w.Writes.InsertShare/float64(n), (1-w.Writes.InsertShare)*p.writes.mass
		shards[shard] = p
	}
	return shards
}

// everyones is one shard's rows, by generator. The others' stay as they were at the start.
type everyones struct {
	own         *population
	populations []*population
	reads       weights
}

// gather deals out the other generators' rows again, as each of them does.
func gather(w *workload.Workload, share trips.Share, own []*population) []everyones {
	all := make([]everyones, len(own))
	for generator := range share.Generators {
		theirs, other := own, share
		if other.Generator = generator; other != share {
			theirs = populate(w, other, newRand(w, generator, 0))
		}
		for shard, p := range theirs {
			all[shard].own, all[shard].populations = own[shard], append(all[shard].populations, p)
			all[shard].reads.add(p.readShare())
		}
	}
	return all
}

func (e *everyones) drawRead(rng *rand.Rand) trips.Key {
	p := e.own
	if len(e.populations) > 1 {
		p = e.populations[e.reads.pick(rng.Float64())]
	}
	if p != e.own {
		return trips.Foreign(p.share.ID(p.drawRead(rng)))
	}
	return p.drawRead(rng)
}

// mostBirths is more inserts than a generator will ever draw on one shard.
func mostBirths(w *workload.Workload, generators int) int {
	seconds := float64(w.Warmup)
	for t := workload.Seconds(0); t < w.Duration; t++ {
		factor := 1.0
		for _, phase := range w.Phases {
			if phase.At < t+1 && (phase.For == 0 || t < phase.At+phase.For) {
				factor *= max(1, phase.WritesX)
			}
		}
		seconds += factor
	}
	mean := seconds * w.Writes.Rate * w.Writes.InsertShare / float64(generators)
	return int(mean + 10*math.Sqrt(mean) + 100)
}

func (p *population) fresh() trips.Key {
	p.used++
	return p.share.Key(p.shard, p.used-1)
}

func (p *population) rank(r int) *trips.Key {
	if r += p.head; r >= len(p.active) {
		r -= len(p.active)
	}
	return &p.active[r]
}

func (p *population) readShare() float64 { return p.activeReads + p.coldReads + p.absentReads }

func (p *population) drawRead(rng *rand.Rand) trips.Key {
	switch draw := rng.Float64() * p.readShare(); {
	case draw < p.coldReads:
		return p.cold[rng.IntN(len(p.cold))]
	case draw < p.coldReads+p.absentReads:
		return p.absent[rng.IntN(len(p.absent))]
	default:
		return *p.rank(p.reads.draw(rng))
	}
}

func (p *population) drawScan() trips.Key {
	p.scanned++
	return p.cold[(p.scanned-1)%len(p.cold)]
}

// drawBirth takes a key out of the absent pool.
func (p *population) drawBirth(rng *rand.Rand) trips.Key {
	slot := &p.absent[rng.IntN(len(p.absent))]
	key := *slot
	if p.used < p.limit {
		*slot = p.fresh()
	}
	return key
}

// born gives an inserted row its rank.
func (p *population) born(key trips.Key, churn workload.Churn, rng *rand.Rand) {
	rank := 0
	if churn == workload.ChurnLatest {
		p.head = (p.head + len(p.active) - 1) % len(p.active)
	} else {
		rank = rng.IntN(len(p.active))
	}
	p.cold = append(p.cold, *p.rank(rank))
	*p.rank(rank) = key
}

// shift swaps the rows of a share of the ranks with cold ones.
func (p *population) shift(share float64, rng *rand.Rand) {
	next := rng.IntN(len(p.cold))
	for i := range p.active {
		if rng.Float64() < share {
			next = (next + 1) % len(p.cold)
			p.active[i], p.cold[next] = p.cold[next], p.active[i]
		}
	}
}
