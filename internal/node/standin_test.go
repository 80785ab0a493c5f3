package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestAShardThatIsDownIsTriedByEveryNodeButOnlyByTwoAtOnce(t *testing.T) {
	var nodes []placement.Node
	for i := range 21 {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("n", i)), State: placement.Active, Seat: uint16(i)})
	}
	m, parts, tried := placement.New(nodes), make([]standIn, len(nodes)), map[int]bool{}
	for now := clock.Instant(0); now < clock.Instant(10*trialTurn); now = now.Add(choreTick) {
		trials := 0
		for i := range parts {
			news := shardNews{stalled: true}
			news.turn, news.turns = turnOf(m, 5, nodes[i].ID)
			if parts[i].step(now, news); parts[i].trial {
				trials, tried[i] = trials+1, true
			}
		}
		if trials == 0 || trials > trialsAtOnce {
			t.Fatalf("%d trials after %s", trials, time.Duration(now))
		}
	}
	if len(tried) != len(nodes)-2 {
		t.Errorf("%d nodes had a turn", len(tried))
	}
}

func TestATrialStandsInOnlyIfItIsAheadAndLeavesWhenTheKeepersAreBack(t *testing.T) {
	now := clock.Instant(time.Hour)
	run := func(s *standIn, d time.Duration, news shardNews) (involved bool) {
		news.turns, involved = 1, true
		for end := now.Add(d); now < end && involved; now = now.Add(choreTick) {
			involved = s.step(now, news)
		}
		return involved
	}
	var failover, cut standIn
	run(&failover, 3*time.Second, shardNews{stalled: true})
	run(&failover, choreTick, shardNews{stalled: true, proving: true})
	if run(&failover, choreTick, shardNews{proving: true}) || failover.offered {
		t.Error("a node stands in at the end of a failover")
	}

	run(&cut, 4*choreTick, shardNews{stalled: true, proving: true})
	if !run(&cut, time.Minute, shardNews{proving: true}) || !cut.offered {
		t.Fatal("a node with proofs does not stand in")
	}
	if !run(&cut, standInLinger/2, shardNews{proving: true, covered: true}) || run(&cut, standInLinger, shardNews{proving: true, covered: true}) {
		t.Error("it left too soon, or not at all")
	}
}

func TestANodeThatHearsFewOthersTakesNoKeeperForDead(t *testing.T) {
	var nodes []placement.Node
	for i := range 8 {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint(i)), State: placement.Active, Seat: uint16(i)})
	}
	for lastHeard, want := range map[placement.NodeID]int{"7": 0, "5": 2, "3": 4, "2": 0} {
		if quiet := quietNodes(placement.New(nodes), func(id placement.NodeID) bool { return id <= lastHeard }); len(quiet) != want {
			t.Errorf("hearing the nodes up to %s, it takes %v for dead", lastHeard, quiet)
		}
	}
}
