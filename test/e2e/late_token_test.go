package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestATokenThatIsAskedForAfterItsBucketsReleaseHidesNoLoss(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := old.snapshot(old.Primary())
	owner.exec(old.release("{0}"))
	restore()
	old.setRev(4, 1)
	old.release("{0}")
	err := old.Primary().Exec(t.Context(), "SELECT freshet.token('trips:4')")
	if err == nil || !strings.Contains(err.Error(), "FR002") {
		t.Fatalf("a token for the key was not refused: %v", err)
	}
	keyless := pgtest.Value[string](t, old.Primary(), "SELECT freshet.token()")
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	knownbug.Assumed(t, "late-token", c.untold(c.resume(keyless), "trips:4"))
}
