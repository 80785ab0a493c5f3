package follow

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/model/wal"
)

// A shard of Tramline has 125 changes while a fill of a cold start is on its way.
func TestTheFenceStopsEveryChangedKeyAndFewOthers(t *testing.T) {
	const changes, others = 125, 100_000
	var f fence
	for at := wal.LSN(1); at <= changes; at++ {
		f.note(fmt.Sprint("changed:", at), at)
	}
	for at := wal.LSN(1); at <= changes; at++ {
		if last := f.lastChange(fmt.Sprint("changed:", at)); last < at {
			t.Errorf("a change at %v is remembered at %v", at, last)
		}
	}
	stopped := 0
	for id := range others {
		if f.lastChange(fmt.Sprint("trips:", id)) != 0 {
			stopped++
		}
	}
	if stopped > others/200 {
		t.Errorf("%d of %d unchanged keys would not be stored", stopped, others)
	}
}
