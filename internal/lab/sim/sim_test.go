package sim

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
)

var (
	largeFlag   = flag.Bool("large", false, "also run 640 shards and 200 nodes")
	seedFlag    = flag.Uint64("seed", 0, "replay this one seed, and print its story")
	firstFlag   = flag.Uint64("first", 1, "the first seed")
	seedsFlag   = flag.Uint64("seeds", 0, "how many seeds each scenario gets, instead of its usual number")
	ticketsFlag = flag.String("tickets", "", "only: run just the seeds in which clients take tickets; none: just the others")
)

func TestMain(m *testing.M) {
	// The live heap is tiny and all else is garbage, so the default pace spends most time collecting.
	debug.SetGCPercent(1600)
	os.Exit(m.Run())
}

type failure struct {
	seed uint64
	Result
}

// totals is the sum of a sweep's results.
type totals struct {
	Result
	// alarmed has the needless alarms of each seed that had any.
	alarmed map[uint64]check.Alarms
}

// sweep runs seeds on all cores until enough have failed, and returns the failures by seed.
func sweep(s Scenario, first, count uint64, enough int) (failures []failure, total totals) {
	total.alarmed = map[uint64]check.Alarms{}
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1); i <= count; i = taken.Add(1) {
				result := runSeed(s, first+i-1)
				mu.Lock()
				total.add(result)
				if result.Needless.Sum() > 0 {
					total.alarmed[first+i-1] = result.Needless
				}
				if result.Violation != nil {
					if failures = append(failures, failure{first + i - 1, result}); len(failures) >= enough {
						taken.Add(count)
					}
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(failures, func(a, b failure) int { return int(a.seed - b.seed) })
	return failures, total
}

// running holds a place for each world under way. Every parallel test sweeps on all cores, so without
// it there would be as many worlds as the square of the cores, and 17 times their memory.
var running = make(chan struct{}, runtime.GOMAXPROCS(0))

func runSeed(s Scenario, seed uint64) Result {
	running <- struct{}{}
	defer func() {
		<-running
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("scenario %s, -seed %d: %v", s.Name, seed, cause))
		}
	}()
	return s.Run(seed, nil)
}

func (r *Result) add(other Result) {
	r.Hits, r.Waited, r.Refused, r.Lost = r.Hits+other.Hits, r.Waited+other.Waited, r.Refused+other.Refused, r.Lost+other.Lost
	r.Redirected, r.RecordReads = r.Redirected+other.Redirected, r.RecordReads+other.RecordReads
	r.Writes, r.Faults, r.UsualHits = r.Writes+other.Writes, r.Faults+other.Faults, r.UsualHits+other.UsualHits
	r.LookupHits, r.TooLong = r.LookupHits+other.LookupHits, r.TooLong+other.TooLong
	r.Loaded, r.Probes = r.Loaded+other.Loaded, r.Probes+other.Probes
	r.Snapshots.add(other.Snapshots)
	r.Ticketed, r.TicketHits = r.Ticketed+other.Ticketed, r.TicketHits+other.TicketHits
	r.Needless.Add(other.Needless)
	r.Events, r.Elapsed = r.Events+other.Events, r.Elapsed+other.Elapsed
}

// keepsPromises runs a scenario's seeds, or those that the flags ask for, and a quarter as many with tickets.
func keepsPromises(t *testing.T, s Scenario, seeds uint64, open ...openSeed) {
	t.Helper()
	budget := budgetOf(t.Name())
	if *ticketsFlag != "only" {
		keepsPromisesWithin(t, budget, s, seeds, open...)
	}
	if *ticketsFlag == "none" || (*seedFlag != 0 && *ticketsFlag != "only") {
		return
	}
	keepsPromisesWithin(t, budget, s.WithTickets(), (seeds+3)/4)
}

func keepsPromisesWithin(t *testing.T, budget check.Alarms, s Scenario, seeds uint64, open ...openSeed) (needless check.Alarms) {
	t.Helper()
	if *seedFlag != 0 {
		if violation := s.tolerating(leastDoubt(budget)).Run(*seedFlag, os.Stdout).Violation; violation != nil {
			t.Fatal(violation)
		}
		return needless
	}
	exploring := *seedsFlag != 0 || *firstFlag != 1
	if exploring {
		s = s.tolerating(check.NoDoubt)
	} else {
		s = s.tolerating(leastDoubt(budget))
	}
	if *seedsFlag != 0 {
		seeds = *seedsFlag
	} else if testing.Short() || raceDetector {
		seeds = max(1, seeds/20)
	}
	failures, total := sweep(s, *firstFlag, seeds, 40)
	for _, f := range failures {
		if i := slices.IndexFunc(open, f.is); i >= 0 {
			t.Run(fmt.Sprint(f.seed), func(t *testing.T) { knownbug.Expect(t, open[i].id, f.Violation) })
			total.Needless[check.NoDoubt] -= f.Needless[check.NoDoubt] // Those are the expected failure itself.
			continue
		}
		t.Errorf("%v\nreplay: go test ./internal/lab/sim -run '^%s$' -seed %d%s", f.Violation, t.Name(), f.seed, s.replayFlags())
	}
	t.Logf("%d seeds, %v simulated in %d events: %+v", seeds, total.Elapsed, total.Events, total.Counts)
	reportAlarms(t, seeds, total)
	if err := overBudget(budget, total.Needless); err != nil && !exploring {
		t.Error(err)
	}
	if tooFewToTell := seeds < 5 && strings.HasSuffix(s.Name, withTickets); tooFewToTell {
		return total.Needless
	}
	if total.UsualHits == 0 || total.Hits == 0 || total.Waited == 0 || total.Writes == 0 {
		t.Error("the scenario exercises too little")
	}
	return total.Needless
}

func (s Scenario) replayFlags() string {
	if strings.HasSuffix(s.Name, withTickets) {
		return " -tickets only"
	}
	return ""
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Random, 2000)
}

func TestOverloadAmongRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Overload, 200)
}

func TestEndurance(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Endurance, 50)
}

func TestSameSeedTellsTheSameStory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var first, second bytes.Buffer
			traced := Random.Run(seed, &first)
			Random.Run(seed, &second)
			if !bytes.Equal(first.Bytes(), second.Bytes()) {
				t.Errorf("two runs of seed %d differ", seed)
			}
			if plain := Random.Run(seed, nil); plain.Counts != traced.Counts || plain.Events != traced.Events {
				t.Errorf("tracing changes seed %d from %+v to %+v", seed, plain, traced)
			}
		})
	}
}
