package follow

import "testing"

func TestASilentKeepersLastProblemDoesNotHideAPresentOne(t *testing.T) {
	gone, here := &Link{problem: "fills fail", pulse: pulse{silent: true}}, &Link{problem: "has missed a change"}
	for _, guard := range []*Link{nil, gone} {
		ks := &Keepers{links: []*Link{gone, here}, Guard: guard}
		if got := ks.Problem(0); got != here.problem {
			t.Errorf("with guard %v: got %q", guard, got)
		}
	}
}
