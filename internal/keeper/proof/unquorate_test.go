package proof

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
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

// The keeper learns of the change only with its next probe. Until then it serves what a alone has, and b may be promoted without that.
func TestWhatWasServedUnderTheListBeforeIsNotCoveredByTheQuorumsWord(t *testing.T) {
	for name, serve := range map[string]func(*story){
		"from the stream": func(s *story) { s.samples[a].Held = 150; s.probe(a) },
		"by a fill":       func(s *story) { s.Release(a, 150) },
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
		if s.Release(a, 160) {
			t.Error("a fill from the former synchronous replica is released")
		}
	}
}

// Either list may have been in force when a commit was made.
func TestNoUnacknowledgedCommitIsSecure(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys, s.samples[a].Receiver = []string{"a"}, 1
	s.rounds(p, a, b)
	s.samples[p].SyncStandbys = []string{"b"}
	s.move(p, 150)
	s.move(a, 150)
	var err error
	if s.probe(a); s.Secure() > 100 {
		err = errors.New("a strict read may see a commit that a failover will take back")
	}
	knownbug.Expect(t, "TD9", err)
}
