package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// Its other work falls in the half of every 100 ms in which it runs, and nodes have stopped asking it for fills.
func TestAKeeperSendsNodesAwayForAsLongAsItStalls(t *testing.T) {
	const period = 100 * time.Millisecond
	began := clock.Instant(time.Hour)
	f := stalls{wantedAt: began}
	for now := began; now.Sub(began) < 10*time.Second; {
		if f.judge(now); !f.recurring && now.Sub(began) > relapse {
			t.Fatalf("it counts as mended after %v", now.Sub(began))
		}
		if now = f.expect(now, now.Next(period)); time.Duration(now)%period >= period/2 {
			now = now.Next(period)
		}
	}
}
