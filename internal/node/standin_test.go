package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestWhatAReserveDoes(t *testing.T) {
	type phase struct {
		lasts time.Duration
		news  shardNews
		want  part
	}
	down := phase{time.Minute, shardNews{stalled: true}, onTrial}
	ahead := phase{4 * choreTick, shardNews{stalled: true, proving: true}, standingIn}
	for name, phases := range map[string][]phase{
		"a trial that is not ahead ends with the failover": {
			down, {choreTick, shardNews{stalled: true, proving: true}, onTrial}, {choreTick, shardNews{proving: true}, resting}},
		"it leaves some time after the keepers are back": {
			ahead, {time.Minute, shardNews{proving: true}, standingIn},
			{standInLinger / 2, shardNews{proving: true, covered: true}, standingIn}, {standInLinger, shardNews{proving: true, covered: true}, resting}},
		"the second rests once the first has ended the stall": {
			{ahead.lasts, shardNews{stalled: true, proving: true, second: true}, onTrial}, {choreTick, shardNews{proving: true, second: true}, resting}},
		"the second stands in if the first does not": {{time.Second, shardNews{stalled: true, proving: true, second: true}, standingIn}},
		"it leaves once it can feed nobody": {
			ahead, {standInLinger / 2, shardNews{proving: true, cutOff: true}, standingIn}, {standInLinger, shardNews{stalled: true, proving: true, cutOff: true}, resting}},
		"a trial ends once it could feed nobody":     {down, {2 * standInLinger, shardNews{stalled: true, cutOff: true}, resting}},
		"it leaves when only another one has proofs": {ahead, {2 * standInLinger, shardNews{}, resting}},
		"it watches on through a failover without etcd": {
			ahead, {time.Minute, shardNews{stalled: true, unwatched: true}, standingIn}},
		"it does not start where nobody was watching": {{time.Minute, shardNews{stalled: true, unwatched: true}, resting}, down},
	} {
		var reserve, other standIn
		now := clock.Instant(time.Hour)
		for i, p := range phases {
			for end := now.Add(p.lasts); now < end; now = now.Add(choreTick) {
				other.step(now, p.news)
				news := p.news
				news.reserve = true
				reserve.step(now, news)
				if other.part != resting || p.news.stalled && !other.called {
					t.Fatalf("%s: a node that is no reserve is at %+v", name, other)
				}
			}
			if reserve.part != p.want {
				t.Errorf("%s: after phase %d its part is %d, not %d", name, i, reserve.part, p.want)
			}
		}
	}
}

func TestANodeThatHearsFewOthersTakesNoKeeperForDead(t *testing.T) {
	var nodes []placement.Node
	for i := range 8 {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint(i)), State: placement.Active, Seat: uint16(i)})
	}
	for lastHeard, want := range map[placement.NodeID]int{"7": 0, "5": 2, "3": 4, "2": 0} {
		if quiet := listen(placement.New(nodes), func(id placement.NodeID) bool { return id <= lastHeard }).quiet; len(quiet) != want {
			t.Errorf("hearing the nodes up to %s, it takes %v for dead", lastHeard, quiet)
		}
	}
}

func TestASilentNodeIsPassedOverOnlyWithoutEtcdAndUntilItIsHeard(t *testing.T) {
	var l losses
	silent := hearing{quiet: map[placement.NodeID]bool{"a": true}}
	for range 2 * passOverAfter {
		if l.passOver(silent, true) {
			t.Fatal("a node was passed over that etcd could have removed")
		}
	}
	if !l.passOver(silent, false) || l.passOver(silent, true) || !l.passedOver["a"] {
		t.Error("it is not passed over, or no longer once etcd is back")
	}
	if !l.passOver(hearing{}, false) || l.passOver(silent, false) || l.passedOver["a"] {
		t.Error("it is passed over although it has just been heard")
	}
}

func TestANewNodeCallsNoReserveOfAShardThatHasYetToHaveProofs(t *testing.T) {
	usual, neverProven := []placement.NodeID{"a", "b"}, follow.News{Stalled: true}
	bothQuiet := hearing{quiet: map[placement.NodeID]bool{"a": true, "b": true}}
	for name, test := range map[string]struct {
		reports follow.News
		heard   hearing
		uptime  time.Duration
		want    bool
	}{
		"the keepers are logging in":    {reports: neverProven, uptime: time.Second},
		"the keepers are not heard yet": {heard: bothQuiet, uptime: time.Second},
		"they take too long":            {reports: neverProven, uptime: 2 * time.Second, want: true},
		"they stay unheard":             {heard: bothQuiet, uptime: 2 * time.Second, want: true},
		"their proofs have ended":       {reports: follow.News{Stalled: true, FlowedAt: clock.Now()}, uptime: time.Second, want: true},
	} {
		if got := needsReserves(test.reports, usual, test.heard, test.uptime); got != test.want {
			t.Errorf("%s: whether it calls them: %t", name, got)
		}
	}
}
