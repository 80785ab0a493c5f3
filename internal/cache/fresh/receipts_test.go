package fresh

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// modelShard has bucket 0 or none. Its slices are never changed in place, so a copy is a snapshot.
type modelShard struct {
	epoch     keyspace.Epoch
	claim     origin.Claim
	handovers []origin.Handover
	// rows lists the writes that its copy of the bucket has, and log those that were made on it.
	rows []int
	log  []modelWrite
}

type modelWrite struct {
	number int
	epoch  keyspace.Epoch
}

type modelRelease struct {
	origin.Handover
	rows []int
}

func (s *modelShard) record(h origin.Handover) {
	s.claim, s.epoch = origin.Claim{Epoch: h.Epoch, Owned: h.Taken}, max(s.epoch+1, h.Epoch)
	s.handovers = append(slices.Clone(s.handovers[max(0, len(s.handovers)+1-origin.MaxHandovers):]), h)
}

func (s *modelShard) release(receipt int) modelRelease {
	h := origin.Handover{Buckets: keyspace.Buckets{0}, Epoch: s.epoch + 1, Receipt: origin.Receipt(receipt)}
	s.record(h)
	return modelRelease{h, s.rows}
}

func (s *modelShard) take(r modelRelease) (taken bool) {
	if s.claim.Owned || s.claim.Epoch >= r.Epoch {
		return false
	}
	s.record(origin.Handover{Buckets: r.Buckets, Epoch: r.Epoch + 1, Taken: true, Receipt: r.Receipt})
	s.rows = r.rows
	return true
}

// layoutOf returns that of a node which has heard just these shards, at a time of 1.
func layoutOf(shards []modelShard) *Layout {
	l := nodeOfThreeShards(origin.Owners{})
	l.Tables = tableOf(1)
	for id, s := range shards {
		l.Facts[id].Ownership = &origin.Ownership{Epoch: s.epoch, Badge: keyspace.LeastBadge, KeepsReceipts: true, Handovers: s.handovers}
		if s.claim.Epoch != 0 {
			l.Facts[id].Ownership.Claims = []origin.Claim{s.claim}
		}
		l.View(keyspace.Shard(id)).Horizon = 1
	}
	l.reroute()
	return l
}

// playMoves has three shards write, move the bucket and perhaps be restored. Then all owners but the latest release it.
func playMoves(rng *rand.Rand, steps int, restores bool) []modelShard {
	shards := []modelShard{{epoch: 1, claim: origin.Claim{Epoch: 1, Owned: true}}, {epoch: 1}, {epoch: 1}}
	snapshots := slices.Clone(shards)
	var releases []modelRelease
	for step := 1; step <= steps; step++ {
		id := rng.IntN(len(shards))
		switch s, choice := &shards[id], rng.IntN(12); {
		case choice < 4 && s.claim.Owned:
			s.rows, s.log = append(slices.Clip(s.rows), step), append(slices.Clip(s.log), modelWrite{step, s.epoch})
		case choice < 8 && s.claim.Owned:
			r := s.release(step)
			releases = append(releases, r)
			mayStayUntaken := restores && rng.IntN(3) == 0
			if !mayStayUntaken && (rng.IntN(8) == 0 || !shards[(id+1+rng.IntN(2))%3].take(r)) {
				s.epoch++ // The move is abandoned, and the shard seizes its bucket back.
				s.claim = origin.Claim{Epoch: s.epoch, Owned: true}
			}
		case choice == 8:
			s.epoch++ // Another bucket moves.
		case choice == 9:
			snapshots[id] = *s
		case choice == 10 && restores:
			*s = snapshots[id]
		case choice == 11 && restores && len(releases) > 0:
			s.take(releases[rng.IntN(len(releases))])
		}
	}
	latest := slices.MaxFunc(shards, func(a, b modelShard) int { return int(a.claim.Epoch) - int(b.claim.Epoch) }).claim.Epoch
	for id := range shards {
		if s := &shards[id]; s.claim.Owned && s.claim.Epoch < latest {
			s.release(steps + 1 + id)
		}
	}
	return shards
}

func TestReceiptsReportEveryWriteThatTheOwnerLacksAndNoneInAHealthyStore(t *testing.T) {
	var lacking, kept int
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		restores := seed%4 != 0
		shards := playMoves(rng, 10+rng.IntN(250), restores)
		l := layoutOf(shards)
		route := l.Route(0)
		if route == nil {
			continue
		}
		full := slices.ContainsFunc(shards, func(s modelShard) bool { return len(s.handovers) == origin.MaxHandovers })
		for id, s := range shards {
			for _, w := range s.log {
				told := l.leftBehind(&token.Part{Shard: keyspace.Shard(id), Badge: keyspace.LeastBadge, Epoch: w.epoch}, []byte("t:1"))
				switch carried := slices.Contains(shards[route.Shard].rows, w.number); {
				case !carried && !told:
					t.Fatalf("seed %d: write %d on shard %d is passed over: %+v", seed, w.number, id, shards)
				case told && !restores && !full:
					t.Fatalf("seed %d: write %d on shard %d is called lost: %+v", seed, w.number, id, shards)
				case !carried:
					lacking++
				case !told:
					kept++
				}
			}
		}
	}
	if lacking < 1000 || kept < 1000 {
		t.Errorf("only %d writes were left behind, and %d kept", lacking, kept)
	}
}

func TestATokenWaitsForTheShardThatMayHaveCarriedItsWrite(t *testing.T) {
	shards := []modelShard{{epoch: 1, claim: origin.Claim{Epoch: 1, Owned: true}}, {epoch: 1}, {epoch: 1}}
	shards[2].take(shards[0].release(1))
	shards[1].take(shards[2].release(2))
	between := shards[2]
	shards[2] = modelShard{epoch: 1}
	l := layoutOf(shards)
	part, key := &token.Part{Badge: keyspace.LeastBadge, Epoch: 1}, []byte("t:1")
	expect := func(when string, arrived clock.Instant, behind, waits bool) {
		t.Helper()
		l.traceReceipts()
		if l.leftBehind(part, key) != behind || l.awaitsReceipts(part, key, arrived) != waits {
			t.Errorf("%s: left behind is %t, and waiting is %t", when, l.leftBehind(part, key), l.awaitsReceipts(part, key, arrived))
		}
	}
	expect("all have answered", 1, true, false)
	l.View(2).Horizon = 0
	expect("its news is old", 1, true, true)

	l.Facts[2].Ownership = nil
	l.AwaitAccounts(1, 2)
	l.Resize(l.Shards[:2])
	expect("it has just been removed", 2, true, true)
	expect("no account has come", clock.Instant(time.Minute), true, false)
	l.recorded = []removal{removalOf(protocol.Remains{Shard: 2, Badge: keyspace.LeastBadge, Handovers: between.handovers})}
	expect("its account has come", 2, false, false)
}
