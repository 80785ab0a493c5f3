package keeper

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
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
