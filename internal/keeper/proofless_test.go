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

// A promotion ends both keepers' proofs for a moment, while nodes still say that the other is well. A share that is let go stays unspent for a second.
func TestAKeeperKeepsItsShareWhileItAwaitsTheFirstProofOfANewHistory(t *testing.T) {
	s := newSealed(t, config.AcksQuorum)
	for i := range s.samples {
		s.samples[i].Locked = origin.Locks{true, true}
	}
	s.silent[a] = true
	if s.pass(3 * time.Second); !s.spends() {
		t.Fatal("it does not spend")
	}
	s.promote(b)
	s.samples[b].Standbys, s.samples[c].Receiver = []origin.Standby{{PID: 8, Name: "c"}}, 7
	s.commit(b, 200) // which c has yet to receive
	passWithPartner := func(d time.Duration) {
		for range d / (10 * time.Millisecond) {
			s.ask(protocol.Poll{Partner: &protocol.Source{Member: c, Timeline: 1}})
			s.pass(10 * time.Millisecond)
		}
	}
	if passWithPartner(time.Second); s.ledger.Newest().At != 0 || !s.spends() {
		t.Fatalf("after a second, its newest proof is %+v, and it spends: %t", s.ledger.Newest(), s.spends())
	}
	if passWithPartner(2 * time.Second); s.spends() {
		t.Error("it still spends, though only its partner has had proofs for three seconds")
	}
}
