package keeper

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func (s *script) giveSlots(slot origin.HomeSlot, members ...int) {
	for _, i := range members {
		s.samples[i].Interlock.HomeSlot = slot
	}
}

// passLeavingSlots lets time go by in which the members that answer take the home's slot when they are asked to.
func (s *script) passLeavingSlots(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		for i := range s.samples {
			if s.probed[i] && !s.silent[i] && s.questions[i].LeaveHomeSlot {
				s.giveSlots(origin.OwnSlot, i)
			}
		}
		s.pass(10 * time.Millisecond)
	}
}

func (s *script) wantSlot(t *testing.T, want origin.HomeSlot, members ...int) {
	t.Helper()
	for _, i := range members {
		if got := s.samples[i].Interlock.HomeSlot; got != want {
			t.Fatalf("member %d has slot %d, want %d", i, got, want)
		}
	}
}

func TestAnotherHomesSlotOnThePrimaryEndsTheRecordsWordUntilEveryMemberAnswers(t *testing.T) {
	for _, etcdTakesWrites := range []bool{true, false} {
		s := newSealed(t, config.AcksPrimary)
		s.silent[b] = true
		s.passProving(t, true)
		s.giveSlots(origin.OtherSlot, a, b, c)
		s.etcdDown = !etcdTakesWrites
		if s.passLeavingSlots(time.Second); s.ledger.Leadership.Covered(b) {
			t.Fatal("the record speaks for the silent member")
		}
		s.etcdDown = false
		s.passLeavingSlots(3 * time.Second)
		s.passProving(t, false)
		s.wantSlot(t, origin.OtherSlot, a, c)

		s.silent[b] = false
		s.passLeavingSlots(time.Second)
		s.wantSlot(t, origin.OwnSlot, a, b, c)
		s.silent[b] = true
		s.passProving(t, true)
	}
}

func TestAPromotedMemberWithAnotherHomesSlotNeedsTheOperatorsWord(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[a] = true
	s.passProving(t, false)
	s.giveSlots(origin.OtherSlot, b, c)
	s.promote(b)
	s.passLeavingSlots(3 * time.Second)
	s.wantAdmitted(t, -1)

	s.store(s.config.Record.Order(s.server(b)))
	s.passLeavingSlots(3 * time.Second)
	s.wantAdmitted(t, b)
	s.wantSlot(t, origin.OwnSlot, b, c)
}

func TestAReplicaThatReturnsWithAnEarlierHomesSlotJustGetsTheNewOne(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[b] = true
	s.giveSlots(origin.OtherSlot, c)
	s.passLeavingSlots(time.Second)
	s.wantSlot(t, origin.OwnSlot, c)
	s.passProving(t, true)
}

func TestAClusterThatStandsByLeavesNoSlot(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b", "c")
	s.giveSlots(origin.OtherSlot, a, b, c)
	s.samples[b].Interlock.Company = origin.Claimed
	s.passLeavingSlots(3 * time.Second)
	s.wantSlot(t, origin.OtherSlot, a, b, c)
}

func TestTheFirstPrimaryIsNamedOnlyOnceItHasTheSlot(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b", "c")
	s.giveSlots(origin.NoSlot, a, b, c)
	for i := range s.samples {
		s.samples[i].Interlock.HomeSlotProblem = "all replication slots are in use"
	}
	s.passProving(t, true)
	s.wantAdmitted(t, -1)
	if problem := s.Status(s.now).Admission; !strings.Contains(problem, "member a") || !strings.Contains(problem, "slots are in use") {
		t.Errorf("the status says: %s", problem)
	}
	s.samples[a].Interlock = origin.Interlock{HomeSlot: origin.OwnSlot}
	s.passProving(t, true)
	s.wantAdmitted(t, a)
}

// Patroni drops the slot from a server that it promotes.
func TestAStrangersSlotCountsAgainstADoubtedRecordEvenOnceItIsGone(t *testing.T) {
	for slot, admitted := range map[origin.HomeSlot]int{origin.OtherSlot: b, origin.StrangersSlot: -1} {
		s := newSealed(t, config.AcksPrimary)
		s.silent[a] = true
		s.store(s.config.Record.Doubt())
		s.giveSlots(slot, b, c)
		s.passLeavingSlots(3 * time.Second)
		s.giveSlots(origin.NoSlot, b, c)
		s.promote(b)
		s.passLeavingSlots(3 * time.Second)
		s.wantAdmitted(t, admitted)
	}
}
