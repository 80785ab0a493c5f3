package sim

import (
	"fmt"
	"testing"
)

// Each connection of the scan wants less than the ordinary client does, so fairness alone would favour the scan.
func TestABackgroundScanTakesOnlyThePermitsThatOthersLeave(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{256, 1000} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			ordinary, scan := &crowd{clients: 1, keys: 1, perSecond: limit / 5}, &crowd{clients: 50, keys: 1, perSecond: 3 * limit, background: true}
			scarce(t, 1, limit, calm, ordinary, scan)
			if ordinary.failed > 0 || ordinary.share(ordinary.late) > 0.01 {
				t.Errorf("of %d ordinary reads, %d failed and %d were late", ordinary.calls, ordinary.failed, ordinary.late)
			}
			if answered := (scan.calls - scan.failed) / 5; answered < limit*2/3 {
				t.Errorf("the scan got only %d rows a second", answered)
			}
		})
	}
}
