package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestProofsGoOnBesideADeposedPrimarysWritesOnlyWhileItsKeysAreKnown(t *testing.T) {
	for name, change := range map[string]func(*origin.Sample){
		"an audit fails":      func(s *origin.Sample) { s.UnwrittenSince, s.Dispute = 0, nil },
		"the catalogs differ": func(s *origin.Sample) { s.Dispute = &origin.Dispute{Fingerprint: 7} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.failOver(t)
			old := &s.samples[a]
			s.silent[a], old.UnwrittenSince, old.Dispute = false, 100, &origin.Dispute{Keys: []string{"t:1"}}
			if s.passProving(t, true); !s.ledger.Disputed().Has("t:1") {
				t.Error("the proofs do not leave the key out")
			}
			change(old)
			s.passProving(t, false)
		})
	}
}

func TestAWokenPrimaryStopsNoKey(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[a], s.samples[a].UnwrittenSince, s.samples[a].Dispute = false, 100, &origin.Dispute{Keys: []string{"t:1"}}
	var broken error
	if s.passProving(t, true); s.ledger.Disputed().Has("t:1") {
		broken = errors.New("the key of its lost write is refused")
	}
	knownbug.Expect(t, "woken-primary", broken)
}

func TestNewProofsCoverAWokenPrimarysKeysAsSoonAsItHasStopped(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[a], s.samples[a].UnwrittenSince, s.samples[a].Dispute = false, 100, &origin.Dispute{Keys: []string{"t:1"}}
	s.passProving(t, true)
	s.silent[a] = true
	if s.pass(time.Second); s.ledger.Disputed().Has("t:1") {
		t.Error("the key is still refused")
	}
}
