package dispatch

import (
	"testing"

	"github.com/freshet/freshet/internal/edge/wire"
)

func TestOnlyBigRowsThatArriveInVainUseUpHedges(t *testing.T) {
	r := receiver{Dispatcher: &Dispatcher{slowHedges: maxBudget}, conn: new(conn)}
	hedgesAfter := func(answers, rowBytes int) budget {
		for range answers {
			frame := wire.AppendAnswer(nil, &wire.Answer{ID: r.conn.open(nil, 0), Row: make([]byte, rowBytes)})
			if err := r.answer(frame[wire.HeaderBytes:]); err != nil {
				t.Fatal(err)
			}
		}
		return r.slowHedges / hedgeCost
	}
	if left := hedgesAfter(1000, 2000); left != 1000 {
		t.Errorf("small rows left %d hedges", left)
	}
	if left := hedgesAfter(20, 1<<20); left != 0 {
		t.Errorf("big rows left %d hedges", left)
	}
}
