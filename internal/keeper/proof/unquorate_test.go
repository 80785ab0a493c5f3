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
