package proof

import (
	"errors"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

func (s *story) connect(standbys ...origin.Standby) {
	s.samples[p].Standbys = standbys
	s.rounds(p, a, b)
}

func newStreaming(t *testing.T, acks config.Acks, standbys ...origin.Standby) *story {
	s := newStory(t, acks)
	s.samples[a].Receiver, s.samples[b].Receiver = 1, 2
	s.connect(standbys...)
	s.proves(100, p, a, b)
	return s
}

func TestABorrowedNameVoidsTheQuorum(t *testing.T) {
	t.Parallel()
	named := []origin.Standby{{PID: 1, Name: "a"}, {PID: 2, Name: "b"}}
	for name, borrow := range map[string]func(*story){
		"beside its member":     func(s *story) { s.connect(append(named, origin.Standby{PID: 3, Name: "b"})...) },
		"instead of its member": func(s *story) { s.samples[b].Receiver = 0; s.connect(named[0], origin.Standby{PID: 3, Name: "b"}) },
		"from the primary":      func(s *story) { s.connect(append(named, origin.Standby{PID: 3, Name: "p"})...) },
	} {
		s := newStreaming(t, config.AcksQuorum, named...)
		if borrow(s); s.Durability.Quorum() {
			t.Errorf("a name is borrowed %s, and the quorum stands", name)
		}
		s.provesNothing(a, b)
	}
}

// To the keepers, a primary that they cannot reach is a dead one.
func TestAQuorumEndsWhenItsSettingsChangeOutOfSight(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys = nil
	s.commit(p, 150)
	var err error
	if s.probe(a, b); s.Newest() == (Proof{s.now, 100}) {
		err = errors.New("the replicas prove freshness without a write that the primary acknowledged alone")
	}
	knownbug.Assumed(t, "K8", err)
}

func TestOnlyStandbysThatNoMemberAccountsForAreCalledUnlisted(t *testing.T) {
	t.Parallel()
	named, nameless, backup := origin.Standby{Name: "a"}, origin.Standby{Name: "walreceiver"}, origin.Standby{Name: "barman", Backup: true}
	for _, c := range []struct {
		standbys []origin.Standby
		want     []string
	}{
		{[]origin.Standby{named, nameless, backup}, nil},
		{[]origin.Standby{named, {Name: "b"}, {Name: "reports"}}, []string{"reports"}},
		{[]origin.Standby{nameless, nameless, nameless}, []string{"walreceiver"}},
	} {
		if got := newStreaming(t, config.AcksPrimary, c.standbys...).Unlisted(); !slices.Equal(got, c.want) {
			t.Errorf("of %+v, %q are unlisted, want %q", c.standbys, got, c.want)
		}
	}
}
