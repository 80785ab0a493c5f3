package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAFillTellsOfAnArchiveThatIsReplayedBesideALiveReceiver(t *testing.T) {
	t.Parallel()
	f := start(t, 2, plainSQL)
	if got := f.fill(f.lease(shardtest.ReplayBesideReceiver(t, f.Shard), "t:1")); got.Outcome != origin.Found || !got.Archived {
		t.Errorf("the fill is %+v", got)
	}
}
