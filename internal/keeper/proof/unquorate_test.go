package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAMarkedMemberEndsTheQuorumsWordOnlyWhileItCanAcknowledge(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.Leadership.Reconfigure(s.now, config.Shard{Acks: config.AcksQuorum, Members: []config.Member{{Name: "p"}, {Name: "a"}, {Name: "B", Out: true}}})
	for _, step := range []struct {
		connected string
		pending   bool
		want      wal.LSN
	}{{"a", false, 0}, {"b", false, wal.Never}, {"a", false, 100}, {"a", true, wal.Never}} {
		s.samples[p].SyncPending = step.pending
		s.samples[p].Standbys = []origin.Standby{{PID: 1, Name: step.connected, Flushed: 100}}
		if s.probe(p); s.Incarnation().Unquorate != step.want {
			t.Errorf("with %s connected, writes up to %v had no quorum; want %v", step.connected, s.Incarnation().Unquorate, step.want)
		}
	}
}

// The keeper learns of the change only with its next probe. Until then it serves what a alone has, and b may be promoted without that.
func TestWhatWasServedUnderTheListBeforeIsNotCoveredByTheQuorumsWord(t *testing.T) {
	for name, serve := range map[string]func(*story){
		"from the stream": func(s *story) { s.samples[a].Held = 150; s.probe(a) },
		"by a fill":       func(s *story) { s.Durability.Release(a, 150) },
	} {
		s := newStory(t, config.AcksQuorum)
		s.samples[p].SyncStandbys = []string{"a"}
		s.rounds(p, a, b)
		s.samples[p].SyncStandbys = []string{"b"}
		s.move(p, 150)
		serve(s)
		if s.probe(p); s.Incarnation().Unquorate != 150 {
			t.Errorf("150 was served %s, and a failover is excused from %v on", name, s.Incarnation().Unquorate)
		}
		if s.Durability.Release(a, 160) {
			t.Error("a fill from the former synchronous replica is released")
		}
	}
}

// The keeper learns of the change only with its next probe, and b may be promoted without what a alone has.
func TestNoUnacknowledgedCommitIsCertain(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys, s.samples[a].Receiver = []string{"a"}, 1
	s.rounds(p, a, b)
	s.samples[p].SyncStandbys = []string{"b"}
	s.move(p, 150)
	s.move(a, 150)
	for _, member := range []int{a, b, p, a, p, p} {
		if s.probe(member); s.Durability.Certain() != 100 {
			t.Fatalf("strict reads see as far as %v, and a failover may keep only 100", s.Durability.Certain())
		}
	}
	s.move(b, 150)
	if s.probe(b); s.Durability.Certain() != 150 {
		t.Errorf("every replica has 150, and %v is certain", s.Durability.Certain())
	}
}

func TestACommitOnOneReplicaIsCertainOnceThePrimaryStillShowsItsList(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys, s.samples[a].Receiver = []string{"a"}, 1
	s.rounds(p, a, b)
	s.move(p, 150)
	s.move(a, 150)
	if s.probe(p, a, b); s.Durability.Secure() != 150 || s.Durability.Certain() != 100 || s.Durability.UncertainSince(150) == 0 {
		t.Fatalf("%v is secure and %v certain, and no probe of the primary has left since", s.Durability.Secure(), s.Durability.Certain())
	}
	if s.probe(p); s.Durability.Certain() != 150 {
		t.Errorf("%v is certain", s.Durability.Certain())
	}
}
