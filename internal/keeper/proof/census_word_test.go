package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAKeeperThatMissedTheOperatorsWordLearnsWhatItCovered(t *testing.T) {
	t.Parallel()
	again := origin.Standby{PID: 4}
	good, deaf := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted), newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	good.connect(namedA, oldB, again)
	deaf.connect(namedA, oldB, again)
	good.Announce(good.now, "p")
	good.rounds(p, a, b)
	told, stale := good.Census(), deaf.Census()
	if !told.Supersedes(stale) || stale.Supersedes(told) {
		t.Error("a node would pass on the census without the word")
	}

	for _, order := range [][]protocol.Census{{told, stale}, {stale, told}} {
		good.Ledger = NewLedger(good.shard)
		good.Inherit(order[0])
		good.Inherit(order[1])
		good.rounds(p, a, b)
		good.misses(false)
	}
	deaf.misses(true)
	deaf.Inherit(told)
	deaf.proves(100, p, a, b)
}

func TestAWordThatComesLateCoversNoStandbyThatHasLeftSince(t *testing.T) {
	t.Parallel()
	good, deaf := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted), newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	good.Announce(good.now, "p")
	deaf.connect(namedA, oldB)
	deaf.Inherit(good.Census())
	deaf.provesNothing(p, a, b)
}

func TestAKeeperLearnsOfAStandbyThatOnlyTheOtherSawLeave(t *testing.T) {
	t.Parallel()
	good, paused := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted), newCensus(t, config.AcksPrimary, namedA, oldB)
	paused.connect(namedA, oldB)
	good.connect(namedA, oldB)
	told := good.Census()
	paused.Inherit(told)
	paused.misses(true)
	paused.provesNothing(p, a, b)

	paused.Announce(paused.now, "p")
	paused.Inherit(told)
	paused.proves(100, p, a, b)
	good.Inherit(paused.Census())
	good.proves(100, p, a, b)
}

func TestAKeeperJudgesAStandbyThatItSeesByItself(t *testing.T) {
	t.Parallel()
	other, s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted), newCensus(t, config.AcksPrimary, namedA, oldB)
	other.connect(namedA, oldB)
	s.samples[p].Standbys = []origin.Standby{namedA, oldB, unlisted}
	s.proves(100, p, a, b)
	s.Inherit(other.Census())
	s.misses(false)
}
