package follow

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestASilentKeepersLastProblemDoesNotHideAPresentOne(t *testing.T) {
	gone, here := &Link{problem: "fills fail", pulse: pulse{silent: true}}, &Link{problem: "has missed a change"}
	for _, guard := range []*Link{nil, gone} {
		ks := &Keepers{links: []*Link{gone, here}, Guard: guard}
		if got := ks.Problem(0); got != here.problem {
			t.Errorf("with guard %v: got %q", guard, got)
		}
	}
}

func TestAKeeperIsToldOfAStandbyThatTheOtherMissesWhicheverReportedLast(t *testing.T) {
	unaware := &Link{census: protocol.Census{Members: []protocol.MemberID{1}}}
	witness := &Link{census: unaware.census}
	witness.census.Strangers = []protocol.Stranger{{Gone: true}}
	ks := &Keepers{links: []*Link{unaware, witness}, census: unaware.census}
	if len(ks.censusFor(unaware).Strangers) != 1 {
		t.Error("it is told only its own census")
	}
	if ks.census.Word.At++; ks.censusFor(unaware).Word.At != ks.census.Word.At {
		t.Error("a census from before the operator's word hides that word")
	}
}

func TestAKeeperIsToldOfAStandbyThatOnlyEtcdMisses(t *testing.T) {
	own := protocol.Census{System: 1, Timeline: 1, Members: []protocol.MemberID{1}}
	standby := protocol.Stranger{Connection: protocol.Connection{PID: 7, Booted: 1}, Gone: true}
	told := func(keeper protocol.Census, recorded protocol.Stranger) bool {
		k := &Link{census: keeper}
		ks := &Keepers{links: []*Link{k}, census: keeper}
		ks.Recorded = protocol.Census{System: 1, Timeline: 1, Roll: protocol.Roll{Strangers: []protocol.Stranger{recorded}}}
		return len(ks.censusFor(k).Strangers) > 0
	}
	if !told(own, standby) {
		t.Error("it is told only its own census")
	}
	pardoned, promoted, tied := own, own, own
	pardoned.Word.At, promoted.Timeline, tied.Others = 1, 2, []protocol.Connection{standby.Connection}
	for _, keeper := range []protocol.Census{pardoned, promoted, tied} {
		if told(keeper, standby) {
			t.Errorf("%+v is told of a standby that it has accounted for", keeper)
		}
	}
	var unaware error
	if standby.Gone = false; !told(own, standby) {
		unaware = errors.New("it is not told of a standby whose witness died before it left")
	}
	knownbug.Expect(t, "UP1", unaware)
}

func TestALateReportDoesNotSpeakForItsTimeline(t *testing.T) {
	report := &protocol.Report{Census: protocol.Census{Members: []protocol.MemberID{1}, Basis: protocol.MembersAgree}, Incarnation: protocol.Incarnation{Seen: 1}}
	for age, want := range map[time.Duration]protocol.Basis{0: protocol.MembersAgree, protocol.Bound: protocol.Unconfirmed} {
		var ks Keepers
		if ks.noteCensus(report.Incarnation.Seen.Add(age), report); ks.census.Basis != want {
			t.Errorf("%v after the primary's answer, the basis is %d", age, ks.census.Basis)
		}
	}
}
