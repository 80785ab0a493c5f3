package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

func TestAWriteAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	write := func(id int) string {
		s.setRev(id, 1)
		return pgtest.Value[string](t, s.Primary(), "SELECT freshet.token()")
	}
	restore := s.dump("--table=trips")
	loser := write(1)
	restore()
	both := loser + "," + write(2)
	c.follows("trips:2", tripRow(2, 1))
	c.isToldOnce(both, "trips:1", tripRow(1, 0))
	// That is what cookies and the browser's script keep.
	knownbug.Expect(t, "H701", c.untold(c.resume(token.WithoutKeys(both)), "trips:1"))
}
