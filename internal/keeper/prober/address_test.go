package prober

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// dialer is the Effects and Needs of a prober that only dials.
type dialer struct {
	Effects
	Needs
	spare bool
	dials int
}

func (d *dialer) Redial(int, clock.Instant) { d.dials++ }
func (d *dialer) Spare(clock.Instant) bool  { return d.spare }

func TestASpareKeeperDialsALoneMemberLessOftenUntilItIsNeeded(t *testing.T) {
	for name, need := range map[string]func(*Prober, *dialer, *clock.Instant){
		"its turn comes":    func(_ *Prober, _ *dialer, now *clock.Instant) { *now = now.Add(loneRedial) },
		"a node follows":    func(_ *Prober, d *dialer, _ *clock.Instant) { d.spare = false },
		"a proof is wanted": func(pr *Prober, _ *dialer, now *clock.Instant) { pr.WantProof(*now) },
	} {
		now, d := clock.Instant(time.Hour), &dialer{spare: true}
		spec := config.Shard{Members: []config.Member{{Name: "a", URL: "postgres://a/app"}}}
		ledger := proof.NewLedger(spec)
		pr := New(now, Config{Spec: spec}, d, new(clock.Alarm), ledger)
		ledger.Observe(0, now, now, origin.Sample{
			History: wal.History{System: 7, Timeline: 1}, Primary: true, Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{},
		})
		pr.redial(now, d)
		now = now.Add(loneRedial)
		pr.redial(now, d)
		before := d.dials
		need(pr, d, &now)
		pr.redial(now, d)
		if before != 1 || d.dials != 2 {
			t.Errorf("%d dials before %s, and %d after", before, name, d.dials)
		}
	}
}
