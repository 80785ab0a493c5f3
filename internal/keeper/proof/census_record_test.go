package proof

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestAKeeperLearnsFromEtcdOfAStandbyThatADeadOneSawLeave(t *testing.T) {
	t.Parallel()
	dead, paused := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted), newCensus(t, config.AcksPrimary, namedA, oldB)
	paused.connect(namedA, oldB)
	dead.connect(namedA, oldB)
	recorded, _ := dead.Census().News()
	paused.Recall(recorded)
	paused.misses(true)
	paused.provesNothing(p, a, b)

	paused.Announce(paused.now, "p")
	paused.Recall(recorded)
	paused.proves(100, p, a, b)

	pardon, _ := paused.Census().News()
	dead.Recall(pardon)
	dead.proves(100, p, a, b)
}

func TestANewKeeperHeedsEtcdAlthoughARunningNodeMissesNoStandby(t *testing.T) {
	t.Parallel()
	dead, s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted), newCensus(t, config.AcksPrimary, namedA, oldB)
	dead.connect(namedA, oldB)
	recorded, _ := dead.Census().News()
	unaware := s.Census()
	s.Ledger = NewLedger(s.shard)
	s.Recall(recorded)
	s.Inherit(unaware)
	s.provesNothing(p, a, b)
	s.connect(namedA, oldB)
	s.misses(true)
}

func TestAKeeperJudgesAStandbyThatEtcdHasAsConnected(t *testing.T) {
	t.Parallel()
	recorded, _ := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted).Census().News()
	stayed, left := newCensus(t, config.AcksPrimary, namedA, oldB), newCensus(t, config.AcksPrimary, namedA, oldB)
	stayed.connect(namedA, oldB)
	left.connect(namedA, oldB)
	stayed.samples[p].Standbys = append(stayed.samples[p].Standbys, unlisted)
	stayed.Recall(recorded)
	stayed.proves(100, p, a, b)
	left.Recall(recorded)
	left.provesNothing(p, a, b)
}

func TestAMembersConnectionMayEndWhileEtcdHasItAsAStrangers(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	outdated := s.Census()
	outdated.Roll = protocol.Roll{Strangers: []protocol.Stranger{{Connection: outdated.Seats[a].Connection}}}
	s.Recall(outdated)
	s.connect(oldB)
	s.connect(oldB)
	s.misses(false)
	if s.Census().Overlooks(outdated) {
		t.Error("the record could not be replaced")
	}
}

func TestACensusSaysWhoAnswersForItsTimelineAlthoughAStandbyIsMissing(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	s.connect(namedA, oldB)
	s.misses(true)
	for want, members := range [][]int{protocol.Unconfirmed: {a, b}, protocol.PrimaryAnswers: {p, a}, protocol.MembersAgree: {p, a, b}} {
		if s.rounds(members...); s.Census().Basis != protocol.Basis(want) {
			t.Errorf("while %v answer, the basis is %d", members, s.Census().Basis)
		}
	}
}

func TestANodeThatWakesDoesNotBringBackAStandbyThatHasBecomeAMember(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	outdated := s.Census()
	outdated.Roll = protocol.Roll{Strangers: []protocol.Stranger{{Connection: outdated.Seats[a].Connection, Gone: true}}}
	s.Inherit(outdated)
	s.proves(100, p, a, b)
	reconnected := namedA
	reconnected.PID, s.samples[a].Receiver = 9, 9
	s.connect(reconnected, oldB)
	s.connect(reconnected, oldB)
	s.proves(100, p, a, b)
	s.Inherit(outdated)
	var err error
	if s.rounds(p, a, b); s.Problem() != "" {
		err = errors.New(s.Problem())
	}
	knownbug.Expect(t, "US3", err)
}
