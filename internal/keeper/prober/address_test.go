package prober

import (
	"errors"
	"io"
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
	since clock.Instant
}

func (d *dialer) Redial(_ int, since clock.Instant) { d.dials, d.since = d.dials+1, since }
func (d *dialer) Spare(clock.Instant) bool          { return d.spare }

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

func TestShardsThatShareAnAddressAskForTheSameDialsUnlessAReadWaits(t *testing.T) {
	const start = clock.Instant(time.Hour)
	for _, offset := range []time.Duration{time.Millisecond, loneRedial / 2} {
		now, d := start.Add(offset), &dialer{}
		spec := config.Shard{Members: []config.Member{{Name: "a", URL: "postgres://a/app"}}}
		ledger := proof.NewLedger(spec)
		pr := New(now, Config{Spec: spec, SharesAddress: true}, d, new(clock.Alarm), ledger)
		ledger.Observe(0, now, now, origin.Sample{
			History: wal.History{System: 7, Timeline: 1}, Primary: true, Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{},
		})
		pr.redial(now, d)
		now = start.Add(loneRedial + time.Millisecond)
		if pr.redial(now, d); d.dials != 2 || d.since != start.Add(loneRedial) {
			t.Errorf("dial %d may be from %v after the start", d.dials, d.since.Sub(start))
		}
		pr.Redialed(now, 0, d.since, 0, nil)
		pr.WantDial(now)
		if pr.redial(now, d); d.since != now {
			t.Errorf("a read gets a dial from %v before it", now.Sub(d.since))
		}
	}
}

// A slow dial has the node's spare WAL sender, so the next ones need ordinary connections, which may be used up.
func TestDialsThatFailBesideASlowOneCountForNothingOnceThatWorks(t *testing.T) {
	const start = clock.Instant(time.Hour)
	spec := config.Shard{Members: []config.Member{{Name: "a", URL: "postgres://a/app"}}}
	ledger, d := proof.NewLedger(spec), &dialer{}
	pr := New(start, Config{Spec: spec}, d, new(clock.Alarm), ledger)
	ledger.Observe(0, start, start, origin.Sample{
		History: wal.History{System: 7, Timeline: 1}, Primary: true, Booted: 1, Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{},
	})
	slow := start.Add(loneRedial)
	pr.redial(slow, d)
	now, holdsUntil := slow, ledger.AddressHoldsUntil()
	for range passingFailures + 1 {
		now = now.Add(loneRedial)
		pr.redial(now, d)
		pr.Redialed(now, 0, d.since, 0, errors.New("too many clients"))
	}
	if ledger.AddressHoldsUntil() != holdsUntil {
		t.Error("a failed dial has changed how long the address holds")
	}
	pr.Redialed(now, 0, slow, 1, nil)
	if problem := pr.DialProblem(0); problem != "" || ledger.AddressHoldsUntil() <= slow {
		t.Errorf("the address holds until %v after the slow dial, and the problem is %q", ledger.AddressHoldsUntil().Sub(slow), problem)
	}
	dials := d.dials
	pr.WantDial(now + 1)
	if pr.redial(now+1, d); d.dials == dials {
		t.Error("a read must wait for the next regular dial")
	}
}

func TestOnlyAFailureThatEndsTheSessionRenewsAnUnconfirmedAddress(t *testing.T) {
	for failure, endsSession := range map[error]bool{io.EOF: true, origin.ErrChanging: false} {
		now := clock.Instant(time.Hour)
		spec := config.Shard{Interlock: config.InterlockOff, Members: []config.Member{{Name: "a", URL: "postgres://a/app"}, {Name: "b", URL: "postgres://b/app"}}}
		pr := New(now, Config{Spec: spec}, &dialer{}, new(clock.Alarm), proof.NewLedger(spec))
		pr.members[1].address.unconfirmedSince, pr.members[1].sent = now, now.Add(2*listedPatience)
		pr.ProbeFailed(pr.members[1].sent, 1, failure)
		if err := pr.CheckAddress(1); (err == nil) != endsSession {
			t.Errorf("after %q, the check of the next answer gives %v", failure, err)
		}
	}
}
