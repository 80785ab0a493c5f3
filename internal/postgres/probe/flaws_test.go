//go:build freshet_flaws

package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

func TestEachFlawLetsARedialServeTooMany(t *testing.T) {
	defer flaw.Set("")
	for rule, want := range map[flaw.Flaw]sharing{
		flaw.AnyRoute:  {direct: true, relayed: true, listed: true},
		flaw.EarlyDial: {direct: true, askedLater: true},
	} {
		flaw.Set(rule)
		if got := observeSharing(t); got != want {
			t.Errorf("with the flaw %q it served %+v", rule, got)
		}
	}
}
