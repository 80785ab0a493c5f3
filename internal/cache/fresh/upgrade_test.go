package fresh

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

const megabyte wal.LSN = 1 << 20

// story is a node's view of some runs, each of which writes 500 bytes.
type story struct {
	View
	segment wal.LSN
}

func (s *story) runs(system wal.SystemID, booted origin.ServerTime, from wal.LSN) *story {
	s.Horizon = arrival
	begins(wal.History{System: system, Timeline: 1}, protocol.Incarnation{Booted: booted, Resumed: from, Segment: s.segment}, from+500)(&s.View)
	return s
}

// expect says what is wrong with the verdict on a write of the run that began at a position.
func (s *story) expect(booted origin.ServerTime, from wal.LSN, gone bool) error {
	part := &token.Part{Incarnation: token.IncarnationOf(booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: from + 100}}
	if got, _ := s.judge(part, arrival); gone != (got == lost) {
		return fmt.Errorf("the write of run %d has fate %d, and is gone: %t", booted, got, gone)
	}
	return nil
}

func report(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Error(err)
		}
	}
}

func TestAnUpgradedClusterThatIsStartedAgainIsNoNewUpgrade(t *testing.T) {
	s := new(story).runs(1, 1, 1000).runs(2, 2, 64*megabyte).runs(1, 3, 1500).runs(2, 4, 64*megabyte+500)
	report(t, s.expect(1, 1000, false), s.expect(2, 64*megabyte, false), s.expect(3, 1500, true))
}

func TestARestartOrAnUpgradeLosesNothingWithAnySizeOfSegment(t *testing.T) {
	upgraded := (&story{segment: 4 * megabyte}).runs(1, 1, 1000).runs(2, 2, 8*megabyte)
	restarted := (&story{segment: 64 * megabyte}).runs(1, 1, 80*megabyte).runs(1, 2, 1000).runs(1, 3, 64*megabyte+160)
	report(t, upgraded.expect(1, 1000, false), restarted.expect(2, 1000, false))
}

func TestANodeThatMissesMuchLogAfterARestoreSuspectsNoSecondOne(t *testing.T) {
	paused := new(story).runs(1, 1, 60*megabyte).runs(1, 2, 1000).runs(1, 3, 20*megabyte+5000)
	knownbug.Expect(t, "TT3", paused.expect(2, 1000, false))
}

func TestANodeThatMissesTheRollbackOfAnUpgradeLearnsOfTheNext(t *testing.T) {
	awake := new(story).runs(1, 1, 1000).runs(2, 2, 64*megabyte).runs(1, 3, 1500).runs(3, 4, 64*megabyte)
	paused := new(story).runs(1, 1, 1000).runs(2, 2, 64*megabyte).runs(3, 4, 64*megabyte)
	report(t, awake.expect(1, 1000, false))
	paused.Lineage.Learn(awake.Lineage.Earlier())
	knownbug.Expect(t, "TT5", paused.expect(1, 1000, false))
}

func TestAWriteToANewDatabaseBeforeAnyNodeHasSeenItIsNotLost(t *testing.T) {
	s := new(story).runs(1, 1, 1000)
	begins(wal.History{System: 1 + wal.SystemOf(0, 7), Timeline: 1}, protocol.Incarnation{Booted: 1, Resumed: 1000, Held: 9000}, 9000)(&s.View)
	knownbug.Expect(t, "TO8", s.expect(1, 8000, false))
}
