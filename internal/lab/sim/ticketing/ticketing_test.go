package ticketing

import (
	"flag"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

var (
	firstFlag = flag.Uint64("first", 1, "the first seed")
	seedsFlag = flag.Uint64("seeds", 150, "how many seeds each scenario gets")
)

var (
	everyKind  = []pgmodel.Kind{pgmodel.Async, pgmodel.Async, pgmodel.Quorum, pgmodel.Solo}
	everyFault = []Fault{Restart, Failover, Failover, Restore}
	lossless   = []Fault{Restart, Failover}

	losses      = Scenario{Kinds: everyKind, Faults: everyFault, SlowWriters: 1}
	quorum      = Scenario{Kinds: []pgmodel.Kind{pgmodel.Quorum}, Faults: lossless, Prepared: 0.2, SlowWriters: 1}
	twoPhases   = Scenario{Kinds: everyKind, Faults: everyFault, Prepared: 0.5, SlowWriters: 1}
	moves       = Scenario{Kinds: []pgmodel.Kind{pgmodel.Quorum}, Faults: lossless, Moves: true, SlowWriters: 1}
	careless    = Scenario{Kinds: everyKind, Faults: everyFault, Prepared: 0.2, Careless: true}
	slowWriters = Scenario{Kinds: everyKind, Faults: everyFault, SlowWriters: 8}
)

type failure struct {
	seed uint64
	Result
}

// sweep runs seeds on all cores until one fails, and returns the lowest that did.
func sweep(s Scenario, first, count uint64) (failed *failure, total Counts) {
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1); i <= count; i = taken.Add(1) {
				seed := first + i - 1
				result := s.Run(seed)
				mu.Lock()
				total.Add(result.Counts)
				if result.Violation != nil && (failed == nil || seed < failed.seed) {
					failed = &failure{seed, result}
					taken.Add(count)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return failed, total
}

func TestTicketsKeepThePromises(t *testing.T) {
	for name, c := range map[string]struct {
		Scenario
		loses bool
	}{
		"losses": {losses, true}, "quorum": {quorum, false}, "two-phases": {twoPhases, true},
		"moves": {moves, false}, "careless": {careless, true}, "slow-writers": {slowWriters, true},
	} {
		t.Run(name, func(t *testing.T) {
			failed, total := sweep(c.Scenario, *firstFlag, *seedsFlag)
			if failed != nil {
				t.Fatalf("%v\nreplay: go test ./internal/lab/sim/ticketing -run '%s' -first %d -seeds 1", failed.Violation, t.Name(), failed.seed)
			}
			t.Logf("%d seeds: %+v", *seedsFlag, total)
			// An acknowledged ticket needs no newer proof, since a snapshot that meets it comes with that proof.
			if min(total.Writes, total.Met, total.Kept) == 0 || (total.Proved > 0) != c.Careless || (total.Alarms > 0) != c.loses {
				t.Error("the scenario does not exercise what it should")
			}
		})
	}
}

func TestSameSeedGivesTheSameRun(t *testing.T) {
	for seed := range uint64(5) {
		if first, second := careless.Run(seed), careless.Run(seed); first.Counts != second.Counts {
			t.Errorf("seed %d gave %+v and %+v", seed, first.Counts, second.Counts)
		}
	}
}
