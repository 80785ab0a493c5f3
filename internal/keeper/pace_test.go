package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAStrictReadWaitsForEtcdAndNotForADistantReplica(t *testing.T) {
	const distance = 80 * time.Millisecond
	s := newSealed(t, config.AcksPrimary)
	step := func() {
		s.ask(protocol.Poll{})
		s.StreamProgress(s.now, s.streamID, nil, 100)
		s.serveEtcd()
		if s.answer(a, b); s.now.Sub(s.prober.Sent(c)) >= distance {
			s.answer(c)
		}
	}
	for range 2000 {
		step()
	}
	before := s.reads
	for range 1000 {
		step()
	}
	if s.reads > before {
		t.Errorf("etcd was read %d times with no read waiting", s.reads-before)
	}
	for range 10 {
		s.ask(protocol.Poll{Need: wal.Never})
		asked := s.now
		for range 3 {
			step()
		}
		if s.horizon < asked {
			t.Fatalf("the horizon is %v before the read", asked.Sub(s.horizon))
		}
	}
}

func TestCommitsThatNoReadWaitsForTakeOneProbeATick(t *testing.T) {
	s := ticketed(t)
	s.samples[0].Held = 1 << 20 // These replicas are not seen to follow it, so it must show that the log is its own.
	s.pass(prober.Interval)
	const ticks = 20
	probes, end := 0, wal.LSN(100)
	for range ticks * prober.Tick / time.Millisecond {
		end += 8
		s.samples[s.source].Held, s.samples[s.source].Replayed = end, end
		s.StreamProgress(s.now, s.streamID, []origin.Commit{{XID: origin.XID(end), End: end, Catalog: s.Catalog()}}, end)
		if s.ask(protocol.Poll{}); s.probed[s.source] {
			probes++
		}
		s.answer(a, b, c)
		if late := len(s.stream.Log().Between(s.stream.Log().Checked, end)); time.Duration(late)*time.Millisecond > 26*time.Millisecond {
			t.Fatalf("a commit has waited for %d ms", late)
		}
	}
	if probes > ticks+1 {
		t.Errorf("%d ticks had %d probes", ticks, probes)
	}
}
