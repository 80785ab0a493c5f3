package edge

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestANodeThatIsCutOffSendsStockClientsAway(t *testing.T) {
	t.Parallel()
	var cutOff atomic.Bool
	h := newHarness(t, Options{
		Heard:       func(placement.NodeID) bool { return !cutOff.Load() },
		LostKeepers: func(clock.Instant) bool { return true },
	})
	m := h.topology.Load()
	get := func(rank int) (reply, moved string) {
		for i := 0; ; i++ {
			key := fmt.Sprint("busy:", i)
			slot := keyspace.SlotOf([]byte(key))
			if owners := m.Serving(slot); owners[rank] == 0 {
				return string(h.converse(encode("GET "+key), 100)), fmt.Sprintf("-MOVED %d %s\r\n", slot, m.Nodes[owners[1]].Addr)
			}
		}
	}
	cutOff.Store(true)
	h.eventually("a redirection", func(Stats) bool { reply, moved := get(0); return reply == moved })
	if reply, _ := get(1); !strings.HasPrefix(reply, "-TRYAGAIN") {
		t.Errorf("the second owner says %q, which could lead in a circle", reply)
	}
	if led := h.layout().led()[0]; len(led) > 0 {
		t.Errorf("it names itself master of %d ranges", len(led))
	}
	cutOff.Store(false)
	h.eventually("a plain refusal", func(Stats) bool { reply, _ := get(0); return strings.HasPrefix(reply, "-TRYAGAIN") })
}

func TestANodeIsStrandedOnlyInAMinorityThatLacksAKeeper(t *testing.T) {
	for _, c := range []struct {
		nodes             int
		heard, lost, want bool
	}{{4, false, true, true}, {4, true, true, false}, {4, false, false, false}, {2, false, true, false}} {
		m := placement.New(activeNodes(c.nodes))
		s := &Server{options: Options{
			Self: "node0", Topology: func() *placement.Map { return m },
			Heard: func(placement.NodeID) bool { return c.heard }, LostKeepers: func(clock.Instant) bool { return c.lost },
		}}
		var watch stranding
		watch.check(s, 1)
		early := s.stranded.Load()
		if watch.check(s, clock.Instant(1).Add(strandedAfter)); early || s.stranded.Load() != c.want {
			t.Errorf("%+v: stranded at once: %t, later: %t", c, early, s.stranded.Load())
		}
	}
}
