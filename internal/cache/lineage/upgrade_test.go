package lineage

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const megabyte wal.LSN = 1 << 20

// story is a node's view of some runs, each of which writes 500 bytes.
type story struct {
	Log
	segment wal.LSN
}

func (s *story) runs(system wal.SystemID, booted origin.ServerTime, from wal.LSN) *story {
	s.Horizon = arrival
	begins(wal.History{System: system, Timeline: 1}, protocol.Incarnation{Booted: booted, Resumed: from, Segment: s.segment}, from+500)(&s.Log)
	return s
}

// expect says what is wrong with the verdict on a write of the run that began at a position.
func (s *story) expect(booted origin.ServerTime, from wal.LSN, gone bool) error {
	part := &token.Part{Incarnation: token.IncarnationOf(booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: from + 100}}
	if got, _ := s.Judge(part, arrival); gone != (got == Lost) {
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
	restored := func() *story { return new(story).runs(1, 1, 60*megabyte).runs(1, 2, 1000) }
	for name, missed := range map[string]func(*story){
		"log":               func(s *story) { s.Lineage.Advance(Progress{Held: 20 * megabyte}) },
		"log and a restart": func(s *story) { s.runs(1, 5, 1600).Lineage.Advance(Progress{Held: 20 * megabyte}) },
	} {
		t.Run(name, func(t *testing.T) {
			awake, paused, fresh := restored(), restored().runs(1, 3, 20*megabyte+5000), new(story).runs(1, 3, 20*megabyte+5000)
			missed(awake)
			awake.runs(1, 3, 20*megabyte+5000)
			suspicious := paused.Lineage.Earlier()
			fresh.Lineage.Learn(suspicious)
			// If no node saw more, the new run may be a second restore, of the first log. That suspicion outlasts the run.
			report(t, fresh.expect(2, 1000, true), restored().runs(1, 3, 20*megabyte+5000).runs(1, 4, 20*megabyte+5500).expect(2, 1000, true))
			if paused.Lineage.Conferred = arrival + 1; paused.expect(2, 1000, false) != nil {
				t.Error("the paused node reports a loss before it has heard the others")
			}
			paused.Lineage.Conferred = arrival
			for _, s := range []*story{awake, paused, fresh} {
				s.Lineage.Learn(awake.Lineage.Earlier())
				s.Lineage.Learn(suspicious)
				report(t, s.expect(2, 1000, false), s.expect(1, 60*megabyte, true))
			}
			report(t, paused.runs(1, 4, 20*megabyte+5500).expect(2, 1000, false))
		})
	}
}

// It looks just like a second restore, from a later copy of the first log.
func TestARestartAfterLogThatNoNodeSawLosesNothing(t *testing.T) {
	s := new(story).runs(1, 1, 60*megabyte).runs(1, 2, 1000).runs(1, 3, 20*megabyte+5000)
	knownbug.Expect(t, "returned-log", s.expect(2, 1000, false))
}

func TestANodeThatMissesTheRollbackOfAnUpgradeLearnsOfTheNext(t *testing.T) {
	awake := new(story).runs(1, 1, 1000).runs(2, 2, 64*megabyte).runs(1, 3, 1500).runs(3, 4, 64*megabyte)
	paused := new(story).runs(1, 1, 1000).runs(2, 2, 64*megabyte).runs(3, 4, 64*megabyte)
	report(t, awake.expect(1, 1000, false))
	paused.Lineage.Learn(awake.Lineage.Earlier())
	report(t, paused.expect(1, 1000, false), paused.expect(2, 64*megabyte, true), paused.expect(3, 1500, false))
}

func TestAnUpgradeOfAnOldBackupIsNotTakenForAWholeOneOnAnothersWord(t *testing.T) {
	// One node missed the run that the backup lacks.
	awake := new(story).runs(1, 1, 1000).runs(1, 2, 80*megabyte).runs(2, 3, 64*megabyte)
	awake.Lineage.Learn(new(story).runs(1, 1, 1000).runs(2, 3, 64*megabyte).Lineage.Earlier())
	// One missed the restore, which the other saw without knowing what it discarded.
	paused := new(story).runs(1, 1, 80*megabyte).runs(2, 3, 64*megabyte)
	paused.Lineage.Learn(new(story).runs(1, 2, 1000).runs(2, 3, 64*megabyte).Lineage.Earlier())
	report(t, awake.expect(2, 80*megabyte, true), paused.expect(1, 80*megabyte, true), paused.expect(2, 1000, false))
}

func TestAWriteToANewDatabaseBeforeAnyNodeHasSeenItIsNotLost(t *testing.T) {
	s := new(story).runs(1, 1, 1000)
	successor := 1 + wal.SystemOf(0, 7)
	begins(wal.History{System: successor, Timeline: 1}, protocol.Incarnation{Booted: 1, Resumed: 1000, Held: 9000}, 9000)(&s.Log)
	for system, want := range map[wal.SystemID]Fate{1: Lost, successor: Familiar} {
		part := &token.Part{Incarnation: token.IncarnationOf(1), Exact: true, Database: token.DatabaseOf(system), Position: wal.Position{Timeline: 1, LSN: 8100}}
		if got, _ := s.Judge(part, arrival); got != want {
			t.Errorf("a write to system %d has fate %d, want %d", system, got, want)
		}
	}
	// The token of an earlier set-up names no database.
	knownbug.Assumed(t, "TO8", s.expect(1, 8000, false))
}
