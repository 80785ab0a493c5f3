package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
)

// streamingThePrimary returns a quorum shard whose streamed replica has been promoted.
func streamingThePrimary(t *testing.T) *script {
	t.Helper()
	s := newScript(config.AcksQuorum, "a", "b", "c")
	s.pass(time.Second)
	promoted := s.source
	s.promote(promoted)
	for i := range s.samples {
		s.samples[i].History, s.samples[i].Primary = s.samples[promoted].History, i == promoted
	}
	if s.pass(time.Second); s.source != promoted || s.now.Sub(s.horizon) > 2*prober.Interval {
		t.Fatalf("streaming member %d, with a horizon %s old", s.source, s.now.Sub(s.horizon))
	}
	return s
}

// The replicas go on proving that nothing lies past the stream's position. But the last record
// there may be a catalog change, which the primary had flushed and did not show at its last
// probe, and has acknowledged since.
func TestAPrimarysStreamIsNoFresherThanItsLastProbe(t *testing.T) {
	s := streamingThePrimary(t)
	s.silent[s.source] = true
	silentSince := s.now
	s.pass(time.Second)
	if proof := s.ledger.Newest(); proof.At <= silentSince {
		t.Fatalf("the replicas proved nothing: %+v", proof)
	}
	if s.horizon > silentSince {
		t.Errorf("the horizon is %s later than the primary's last answer", s.horizon.Sub(silentSince))
	}
}

func TestAStreamCannotBecomeASynchronousReplica(t *testing.T) {
	for _, name := range []string{"*", "freshet:node0:stream"} {
		t.Run(name, func(t *testing.T) {
			s := streamingThePrimary(t)
			primary := s.source
			s.samples[primary].SyncStandbys = []string{"a", name}
			s.pass(2 * prober.Interval)
			for i := range s.samples {
				s.samples[i].Held, s.samples[i].Replayed = 200, 200
			}
			if s.pass(time.Second); s.source == primary && s.confirmed != 0 {
				t.Errorf("the primary is told that the stream has flushed %s", s.confirmed)
			}
		})
	}
}
