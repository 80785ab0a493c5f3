package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/read"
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

func TestAnOrdinaryReadDoesNotWaitBehindABackgroundReadOfItsKey(t *testing.T) {
	t.Parallel()
	ordinary := new(crowd)
	scarce(t, 1, 256, func(w *World) {
		for i, key := range w.store.Keys[len(w.store.Keys)-40:] {
			ask := func(tally *crowd, asker read.Asker) func() {
				return func() { (&crowdCall{world: w, began: w.Now(), missing: 1, tally: tally}).ask(key, asker) }
			}
			at := 2*second + time.Duration(i)*50*ms
			for range 2 { // so that the third read does not double their number, which is news anyway
				w.After(at, ask(new(crowd), read.Asker{Client: 1, Background: true}))
			}
			w.After(at+100*ms, ask(ordinary, read.Asker{Client: 2}))
		}
	}, &crowd{clients: 1, keys: 1, perSecond: 1500, background: true})
	if ordinary.calls != 40 || ordinary.late > 1 {
		t.Errorf("%d of %d ordinary reads were late", ordinary.late, ordinary.calls)
	}
}
