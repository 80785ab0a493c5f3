package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// Nodes send half of their wants to each keeper that has a share, and one with no proof can fill none.
func TestAKeeperWithNoProofLeavesItsShareToAPartnerThatHasOne(t *testing.T) {
	for _, partnerProves := range []bool{true, false} {
		s := newScript(config.AcksPrimary, "a", "b")
		s.samples[a].Locked, s.samples[b].Locked = origin.Locks{true, true}, origin.Locks{true, true}
		if s.pass(3 * time.Second); !s.spends() {
			t.Fatal("it does not spend")
		}
		s.samples[b].History.System++
		for range 30 {
			if partnerProves {
				s.ask(protocol.Poll{Partner: &protocol.Source{Member: b, Timeline: 1}})
			}
			s.pass(100 * time.Millisecond)
		}
		if s.proving() {
			t.Fatal("it still has proofs")
		}
		if s.spends() == partnerProves {
			t.Errorf("the partner proves: %t, and this keeper spends: %t", partnerProves, s.spends())
		}
	}
}
