package edge

import (
	"fmt"
	"os"
	"strings"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/store"
)

var xs struct {
	knobs []string
	cur   int
	since clock.Instant
	n     uint64
	t, c  [64]float64
	turns int
}

func (s *session) rotate(now clock.Instant) {
	if d := now.Sub(xs.since); d > 10e6 {
		n := s.server.counters.requests.Load()
		if d < 11e6 {
			xs.t[xs.cur] += float64(d)
			xs.c[xs.cur] += float64(n - xs.n)
		}
		if d > 500e6 {
			b, _ := os.ReadFile(os.Getenv("KNOBS"))
			xs.knobs, xs.t, xs.c = strings.Fields(string(b)), [64]float64{}, [64]float64{}
		}
		xs.turns++
		xs.n, xs.since, xs.cur = n, now, int(uint32(xs.turns)*2654435761>>8)%len(xs.knobs)
		k := &store.Knob
		fmt.Sscanf(xs.knobs[xs.cur], "%d,%d,%d,%d,%d,%d", &k.Batch, &k.Lead, &k.First, &k.Fixed, &k.Twin, &k.Skip)
		if xs.turns%50 == 0 {
			out := ""
			for i, k := range xs.knobs {
				out += fmt.Sprintf("%s=%.1f ", k, xs.t[i]/xs.c[i])
			}
			os.WriteFile(os.Getenv("KNOBS")+".out", []byte(out+"\n"), 0o644)
		}
	}
}
