package follow

import (
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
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
