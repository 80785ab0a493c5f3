package fresh

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestReadersHearAtOnceOfPositionsFromAPrimaryAndNotOfEveryPauseInThem(t *testing.T) {
	k, shard := &Knowledge{Board: new(Board)}, new(Shard)
	k.Change(func(l *Layout) { l.Resize([]*Shard{shard}) })
	k.Publish(shard, new(View))
	mirror := NewMirror(k.Snapshot(), k.Board)
	for _, step := range []struct {
		at                          time.Duration
		byPrimary, edition, readers bool
	}{
		{1 * time.Second, false, false, false},
		{2 * time.Second, true, true, true},
		{5 * time.Second, false, false, true},
		{9 * time.Second, true, false, true},
		{time.Minute, false, false, true},
		{2 * time.Minute, false, true, false},
		{3 * time.Minute, true, true, true},
	} {
		k.Publish(shard, &View{Horizon: clock.Instant(step.at), ByPrimary: step.byPrimary})
		edition := !mirror.Current()
		if mirror = NewMirror(k.Snapshot(), k.Board); edition != step.edition || mirror.Layout().View(0).ByPrimary != step.readers {
			t.Errorf("%+v: a new edition: %t; readers are told %t", step, edition, mirror.Layout().View(0).ByPrimary)
		}
	}
}
