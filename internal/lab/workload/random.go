package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"go.yaml.in/yaml/v3"
)

// RandomFaults adds faults drawn from the workload's seed.
type RandomFaults struct {
	// MeanGap is the mean time from the start of one fault to the start of the next.
	MeanGap Seconds `yaml:"mean_gap_s"`
	MaxFor  Seconds `yaml:"max_for_s"`
	// Calm is the time at the end in which no fault is in force.
	Calm  Seconds `yaml:"calm_s"`
	Kinds []Kind  `yaml:"kinds"`
}

// UnmarshalYAML checks the keys and fills in defaults.
func (r *RandomFaults) UnmarshalYAML(y *yaml.Node) error {
	type plain RandomFaults
	r.MaxFor, r.Calm = 12, 30
	// Added nodes never leave, so a long run would mostly measure a growing cluster. The others are variants.
	rare := []Kind{NodeAdd, KeepersKill, ReplayPause, ReplayBlock, AllNodesRestart, AppsRestart}
	r.Kinds = slices.DeleteFunc(slices.Sorted(maps.Keys(faultKeys)), func(k Kind) bool { return slices.Contains(rare, k) })
	if err := decode(y, (*plain)(r), "random_faults", keys{"mean_gap_s", "max_for_s calm_s kinds"}); err != nil {
		return err
	}
	if r.MeanGap < 0.1 || r.MaxFor < 2 || len(r.Kinds) == 0 {
		return fmt.Errorf("line %d: random_faults needs a mean_gap_s from 0.1, a max_for_s from 2 and at least one kind", y.Line)
	}
	for _, kind := range r.Kinds {
		if _, known := faultKeys[kind]; !known {
			return fmt.Errorf("line %d: kinds has %q, which is not a fault", y.Line, kind)
		}
	}
	return nil
}

// repairTime is how long after a fault's end its victim is left alone, so that a member can rejoin.
const repairTime Seconds = 15

// Timetable returns the listed faults and the drawn ones, in order of time. It depends only on
// the workload and the cluster's size, so machines that never talk to each other agree on it.
//
// Drawn faults overlap freely, except that two never work on the same servers at once: a shard
// that has lost two members acknowledges nothing and can promote nobody.
func (w *Workload) Timetable(shards, nodes int) []Fault {
	faults := slices.Clone(w.Faults)
	r := w.RandomFaults
	if r == nil {
		return faults
	}
	rng := rand.New(rand.NewPCG(w.Seed, 0xfa17))
	busyUntil := map[victim]Seconds{}
	owners := make([]int, shards) // of the one range of each shard that moves
	for i := range owners {
		owners[i] = i
	}
	for at := Seconds(0); ; {
		at = tenths(float64(at) + rng.ExpFloat64()*float64(r.MeanGap))
		if at+r.MaxFor+r.Calm >= w.Duration {
			break
		}
		f := w.draw(rng, owners, nodes)
		f.At = at
		victims := victimsOf(f, owners, nodes)
		if slices.ContainsFunc(victims, func(v victim) bool { return busyUntil[v] > at }) || f.Do == RangeMove && shards == 1 ||
			f.Do == AddColumn && slices.ContainsFunc(faults, func(other Fault) bool { return other.Do == AddColumn }) {
			continue
		}
		for _, v := range victims {
			busyUntil[v] = at + f.For + f.Hold + f.NotifyAfter + repairTime
		}
		if f.Do == RangeMove {
			owners[f.Shard] = f.ToShard
		}
		faults = append(faults, f)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

func tenths(seconds float64) Seconds { return Seconds(math.Round(seconds*10) / 10) }

func (w *Workload) draw(rng *rand.Rand, owners []int, nodes int) Fault {
	r := w.RandomFaults
	between := func(low, high Seconds) Seconds { return tenths(float64(low) + rng.Float64()*float64(high-low)) }
	shard, node, length := rng.IntN(len(owners)), Node(rng.IntN(nodes)), between(2, r.MaxFor)
	promote, notify := between(0.5, length-1), between(0, 5)*Seconds(rng.IntN(2))
	f := Fault{Do: r.Kinds[rng.IntN(len(r.Kinds))]}
	switch f.Do {
	case PrimaryCrash:
		f.Shard, f.For, f.PromoteAfter, f.NotifyAfter = shard, length, &promote, notify
	case PrimaryPause, PrimaryCutoff:
		f.Shard, f.For = shard, length
		if rng.IntN(3) > 0 {
			f.PromoteAfter, f.NotifyAfter = &promote, notify
		}
	case PrimaryZombie:
		f.Shard, f.For, f.NotifyAfter = shard, length, notify
	case Switchover:
		f.Shard, f.NotifyAfter = shard, notify
	case ReplicaLoss, KeepersKill:
		f.Shard, f.For = shard, length
	case ReplicaLag:
		f.Shard, f.For, f.Delay = shard, length, between(0.5, 5)
	case StreamDelay, ReplayLag:
		f.Shards, f.For, f.Delay = []int{shard}, length, between(0.5, 5)
	case DecodeStall, ReplayPause, ReplayBlock:
		f.Shards, f.For = []int{shard}, length
	case WriteFlood:
		f.Shard, f.For, f.Rows = shard, length, 1+rng.IntN(int(w.Reads.Rate)+1)
	case OpenTxn:
		f.Shard, f.For = shard, length
	case AddColumn:
		// All shards get it at once, as in a migration, so that ranges can still move between them.
		f.Shards = upTo(len(owners))
	case StreamCut:
		f.Shards, f.For, f.LosePosition = []int{shard}, length, rng.IntN(2) == 0
	case BulkTxn:
		f.Shard, f.Rows, f.Hold = shard, 1+rng.IntN(w.Data.Cold/2+1), between(0, length/2)
	case NodeKill, NodePause:
		f.Node, f.For = node, length
	case NodeThrottle:
		f.Node, f.For, f.Share = node, length, float64(1+rng.IntN(5))/10
	case NodeRestart:
		f.Node = node
	case NodePartition:
		f.Node, f.For = node, length
		for _, i := range rng.Perm(len(sides))[:1+rng.IntN(len(sides))] {
			f.From = append(f.From, sides[i])
		}
	case AllNodesKill, CoordinatorDown:
		f.For = length
	case RangeMove:
		f.Shard, f.Share, f.ToShard = shard, 0.1, shard
		if owners[shard] == shard {
			f.ToShard = (shard + 1) % len(owners)
		}
	case NodeAdd, AllNodesRestart, AppsRestart:
	}
	return f
}

// victim is something that only one drawn fault may work on at a time.
type victim struct {
	part   string
	number int
}

func victimsOf(f Fault, owners []int, nodes int) []victim {
	switch {
	case f.OnNode():
		return []victim{{"node", int(f.Node)}}
	case slices.Contains([]Kind{AllNodesKill, AllNodesRestart, AppsRestart, KeepersKill, NodeAdd}, f.Do):
		var all []victim
		for node := range nodes {
			all = append(all, victim{"node", node})
		}
		return all
	case f.Do == CoordinatorDown:
		return []victim{{"coordinator", 0}}
	case f.Do == ReplayLag || f.Do == ReplayPause || f.Do == ReplayBlock || f.Do == AddColumn:
		var all []victim
		for _, shard := range f.Shards {
			all = append(all, victim{"members", shard})
		}
		return all
	case len(f.Shards) > 0:
		return []victim{{"streams", f.Shards[0]}}
	case f.Do == RangeMove:
		return []victim{{"members", owners[f.Shard]}, {"members", f.ToShard}}
	default:
		return []victim{{"members", f.Shard}}
	}
}
