package dispatch

import (
	"testing"
	"time"
)

// idleTier has so much room that only the choice of node can make a read late.
var idleTier = tierShape{nodes: 6, apps: 24, readWork: 100 * time.Microsecond, use: 0.15}

// runsFor is a CPU limit, as the kernel applies it. Its period drifts past that of the pings.
func runsFor(ofEach100ms time.Duration) func(instant) bool {
	return func(now instant) bool { return now%(101*time.Millisecond) >= ofEach100ms }
}

// users counts the applications that would send a read to the first node.
func (t *tier) users() (count int) {
	for _, app := range t.clients {
		if app.choose(new(call), silent) == app.links[0].conn {
			count++
		}
	}
	return count
}

func TestClientsLeaveAThrottledNodeAndReturnByDegrees(t *testing.T) {
	for _, runs := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 80 * time.Millisecond} {
		tier := newTier(t, idleTier, 0)
		tier.run(time.Second)
		before := tier.users()
		tier.servers[0].paused = runsFor(runs)
		lost := tier.run(time.Second)
		for range 100 {
			if lost += tier.run(100 * time.Millisecond); tier.users() > before/2 {
				t.Fatalf("running %v in 100: %d of %d clients are back too soon", runs, tier.users(), before)
			}
		}
		if lost > 0.005 {
			t.Errorf("running %v in 100 lost %.3f s", runs, lost)
		}
		tier.servers[0].paused = nil
		for waited := time.Duration(0); tier.users() < before; waited += upkeepEvery {
			were := tier.users()
			if tier.run(upkeepEvery); tier.users()-were > (before+1)/2 || waited > 2*longestTerm {
				t.Fatalf("running %v in 100: %v after its recovery, its clients went from %d to %d of %d", runs, waited, were, tier.users(), before)
			}
		}
	}
}

func TestAStallOfAllNodesPutsNoneOnProbation(t *testing.T) {
	tier := newTier(t, tierShape{nodes: 6, apps: 6, readWork: 10 * time.Microsecond, use: 0.05}, 0)
	tier.run(time.Second)
	for _, n := range tier.servers {
		n.paused = func(instant) bool { return true }
	}
	tier.run(60 * time.Millisecond)
	for _, n := range tier.servers {
		n.paused = nil
	}
	tier.run(100 * time.Millisecond)
	for i, app := range tier.clients {
		if avoided := app.Stats().Avoided; avoided > 0 {
			t.Errorf("application %d avoids %d nodes", i, avoided)
		}
	}
}

func TestEachRelapseDoublesTheTerm(t *testing.T) {
	d := connectedTo(t, fullCopies(2, 1), Options{}, 0)
	n := d.views[0].nodes[0]
	for _, step := range []struct{ well, term time.Duration }{
		{time.Hour, firstTerm}, {time.Second, 2 * firstTerm}, {time.Second, 4 * firstTerm}, {time.Minute, firstTerm},
	} {
		d.now = n.probation.until + step.well
		if d.suspend(n); n.probation.term != step.term {
			t.Errorf("after %v in good health the term is %v, and not %v", step.well, n.probation.term, step.term)
		}
	}
}
