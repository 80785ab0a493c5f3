package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// spared has the histories of the rules that spare a read some probes.
var spared = []history{
	{rule: flaw.AnyReceiver, breaks: []check.Promise{check.ReadYourWrites}, Scenario: Scenario{"a replica follows a promotion that one keeper's probes miss", func(l *virtual.Loop) Setup {
		setup := evicting(pgmodel.Async)(l)
		setup.Clients, setup.Think, setup.OriginLimit = 6, 4*ms, 2000
		setup.InterlockOff, setup.Strict = true, 0
		return setup
	}, func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.checker.Tolerated = check.Doubts // Nothing is lost, so any alarm is a violation.
		w.pass(second)
		blind := w.IntN(2)
		w.cutFromNodes(w.keeper(1-blind), true, true, 2*second)
		w.pass(w.Between(400*ms, second))
		// That keeper's fills get through, and are labelled with the timeline that it knows. Their readers' tokens lie past the fork.
		w.cutFromMembers([]*node{w.keeper(blind)}, shard.Members, second)
		w.cutFromEtcd(w.keeper(blind), second)
		for primary.HasMoreThan(a) || !shard.Promote(a, true) {
			w.Run(ms)
		}
		w.crashMember(primary, 2*second)
		shard.Repoint(b)
		w.promoted(a, 2*second)
		w.pass(2 * second)
	}}},
}

func TestReadsThatAreSparedProbes(t *testing.T) {
	t.Parallel()
	for _, h := range spared {
		t.Run(string(h.rule), func(t *testing.T) { keepsPromises(t, h.Scenario, 100) })
	}
}
