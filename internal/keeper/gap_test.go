package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAScoutThatClosesAGapIsNotCalledAwayByAPrimaryThatIsAhead(t *testing.T) {
	for _, gap := range []*protocol.Gap{nil, {From: 40, System: 7, Timeline: 1, Booted: 1}} {
		s := newScript(config.AcksQuorum, "p", "a", "b")
		pass := func(d time.Duration) {
			for range d / (100 * time.Millisecond) {
				s.Receive(s.now, "stranded", protocol.Message{Poll: &protocol.Poll{Sent: s.now, Applied: 50, Gap: gap}})
				s.pass(100 * time.Millisecond)
			}
		}
		s.pass(2 * time.Second)
		pass(200 * time.Millisecond)
		s.samples[0].Held, s.samples[0].Replayed, s.silent[2] = 300, 300, true
		pass(800 * time.Millisecond)
		want := []int{0}
		if gap != nil {
			want = []int{1}
		}
		if !slices.Equal(s.scouted, want) {
			t.Errorf("with the gap %v, scouts were opened on members %v, want %v", gap, s.scouted, want)
		}
	}
}
