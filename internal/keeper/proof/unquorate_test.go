package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAMarkedMemberEndsTheQuorumsWordOnlyWhileItCanAcknowledge(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.Reconfigure(s.now, config.Shard{Acks: config.AcksQuorum, Members: []config.Member{{Name: "p"}, {Name: "a"}, {Name: "B", Out: true}}})
	for _, step := range []struct {
		connected string
		want      wal.LSN
	}{{"a", 0}, {"b", wal.Never}, {"a", 100}} {
		s.samples[p].Standbys = []origin.Standby{{PID: 1, Name: step.connected, Flushed: 100}}
		if s.probe(p); s.Incarnation().Unquorate != step.want {
			t.Errorf("with %s connected, writes up to %v had no quorum; want %v", step.connected, s.Incarnation().Unquorate, step.want)
		}
	}
}

// A replica that the list drops may have more than the one that is then promoted.
func TestWhatWasServedUnderTheListBeforeIsNotCoveredByTheQuorumsWord(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys = []string{"a"}
	s.move(p, 150)
	s.move(a, 150)
	if s.rounds(p, a, b); s.Secure() != 150 || !s.Release(a, 150) {
		t.Fatalf("only %v is served", s.Secure())
	}
	s.samples[p].SyncStandbys = []string{"b"}
	if s.probe(p); s.Incarnation().Unquorate != 150 {
		t.Errorf("150 was served, and a failover is excused from %v on", s.Incarnation().Unquorate)
	}
	if s.Release(a, 160) {
		t.Error("a fill from the former synchronous replica is released")
	}
}

// The keeper learns of the change only with its next probe, and b may be promoted without what a alone has.
func TestNoUnacknowledgedCommitIsSecure(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys, s.samples[a].Receiver = []string{"a"}, 1
	s.rounds(p, a, b)
	s.samples[p].SyncStandbys = []string{"b"}
	s.move(p, 150)
	s.move(a, 150)
	for _, member := range []int{a, b, p, a, p} {
		if s.probe(member); s.Secure() > 100 || s.Release(a, 150) {
			t.Fatal("a strict read may see a commit that a failover will take back")
		}
	}
	s.move(b, 150)
	if s.probe(b); s.Secure() != 150 {
		t.Errorf("every replica has 150, and %v is secure", s.Secure())
	}
}
