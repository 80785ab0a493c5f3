package keeper

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// managed is a script whose shard has Patroni.
type managed struct {
	*script
	// next is the next reading. Those after it bring no news.
	next     origin.Leadership
	asked    bool
	readings int
}

func newManaged() *managed {
	m := &managed{script: newScript(config.AcksPrimary, "a", "b", "c")}
	m.next = origin.Leadership{Revision: origin.LeaderRevision{Leader: 5}, Leader: "a", Doubtful: true}
	cfg := m.config
	cfg.Spec.Patroni = "/service/s"
	m.Keeper = New(m.now, cfg, 1, m)
	return m
}

func (m *managed) ReadLeader(string) { m.asked = true }

func (m *managed) pass(d time.Duration) {
	for end := m.now.Add(d); m.now < end; m.script.pass(time.Millisecond) {
		if m.asked {
			m.asked, m.readings = false, m.readings+1
			m.LeaderRead(m.now, m.next, nil)
			m.next.Takers, m.next.Doubtful = nil, false
		}
	}
}

func TestTheKeyIsReadRarelyWhileEveryMemberAnswers(t *testing.T) {
	m := newManaged()
	if m.pass(10 * time.Second); m.readings > 11 {
		t.Errorf("%d readings in 10 s", m.readings)
	}
}

func TestALeaderThatIsNoMemberStopsTheProofs(t *testing.T) {
	m := newManaged()
	m.pass(time.Second)
	m.next.Leader, m.next.Takers = "spare", []string{"spare"}
	if m.pass(2 * time.Second); m.proving() || !strings.Contains(m.ledger.Problem(), `"spare"`) {
		t.Errorf("proving: %t, because %q", m.proving(), m.ledger.Problem())
	}
}

func TestAPartnersTrustCountsOnlyForTheSameWritesAndTimeline(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*protocol.Source)
		counts bool
	}{
		"the same":         {func(*protocol.Source) {}, true},
		"an earlier write": {func(p *protocol.Source) { p.Trust.Revision.Leader-- }, false},
		"other settings":   {func(p *protocol.Source) { p.Trust.Revision.Settings++ }, false},
		"a later timeline": {func(p *protocol.Source) { p.Timeline++ }, false},
	} {
		m := newManaged()
		m.silent[2] = true
		if m.pass(2 * time.Second); m.proving() {
			t.Fatal("a member that was never seen is excused")
		}
		partner := &protocol.Source{Member: 1, Timeline: 1, Trust: protocol.Trust{Revision: m.next.Revision, Accounted: []string{"a", "b", "c"}}}
		c.change(partner)
		m.Receive(m.now, "other", protocol.Message{Poll: &protocol.Poll{Sent: m.now, Partner: partner}})
		if m.pass(time.Second); m.proving() != c.counts {
			t.Errorf("%s: proving is %t", name, m.proving())
		}
	}
}

// A replica took the key and lost it before this keeper started, and may still be promoted.
func TestAKeeperLearnsFromAnotherWhoHasHeldTheKey(t *testing.T) {
	for claimant, excused := range map[string]bool{"b": true, "c": false} {
		m := newManaged()
		m.pass(time.Second)
		m.Receive(m.now, "other", protocol.Message{Poll: &protocol.Poll{Sent: m.now, Claimants: []string{claimant}}})
		m.pass(time.Second)
		m.silent[2] = true
		if m.pass(3 * time.Second); m.proving() != excused {
			t.Errorf("%s has held the key, c is silent, and proving is %t", claimant, m.proving())
		}
	}
}
