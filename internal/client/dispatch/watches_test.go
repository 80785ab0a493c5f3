package dispatch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestALeaseLosesTheTimeThatItsNodesClockDidNotCount(t *testing.T) {
	const lease, frozen = 1700 * time.Millisecond, time.Hour
	d, arrived := newDispatcher(Options{}.withDefaults()), clock.Instant(48*time.Hour)
	if got := d.CorrectLease("n", true, 0, arrived.Add(frozen), lease); got != lease {
		t.Errorf("the first lease became %v", got)
	}
	// The node's clock has since fallen an hour behind this one.
	if got := d.CorrectLease("n", false, 0, arrived, lease); got > 0 {
		t.Errorf("a lease that rests on a proof from before the pause has %v", got)
	}
	if got := d.CorrectLease("n", false, 0, arrived.Add(time.Second), lease); got != lease {
		t.Errorf("a lease that rests on a later proof became %v", got)
	}
}
