package node

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestHowLongALoadingNodeTakesNoClient(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for name, test := range map[string]struct{ proof, firstRow, lastRow, want time.Duration }{
		"no shard answers":             {never, never, never, 3000 * ms},
		"the files are of no use":      {200 * ms, never, never, 700 * ms},
		"the files are huge":           {200 * ms, 300 * ms, never, 1300 * ms},
		"the rows come late":           {2400 * ms, 2500 * ms, never, 3000 * ms},
		"one shard cannot be followed": {200 * ms, 300 * ms, 400 * ms, 650 * ms},
	} {
		h := hold{began: clock.Now()}
		var held time.Duration
		for rows := uint64(0); ; held += 10 * ms {
			if held >= test.firstRow && held <= test.lastRow {
				rows++
			}
			if !h.goesOn(h.began.Add(held), rows, held >= test.proof) {
				break
			}
		}
		if held != test.want {
			t.Errorf("%s: clients wait for %s, not %s", name, held, test.want)
		}
	}
}
