package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestADeposedPrimaryIsNoRivalOnceItsQuorumHasLeft(t *testing.T) {
	for name, c := range map[string]struct {
		acks                     config.Acks
		follows, silent, isRival bool
	}{
		"b follows the new primary":     {acks: config.AcksQuorum, follows: true},
		"b stays with the old one":      {acks: config.AcksQuorum, isRival: true},
		"b followed, and is now silent": {acks: config.AcksQuorum, follows: true, silent: true, isRival: true},
		"names need not be the members": {acks: config.AcksPrimary, follows: true, isRival: true},
	} {
		s := newStory(t, c.acks)
		s.samples[p].Standbys = []origin.Standby{{PID: 1, Name: "a"}, {PID: 2, Name: "b"}}
		s.promote(a, 100)
		if c.follows {
			s.samples[b].History = s.samples[a].History
		}
		s.Leadership.Recall(s.now, s.Leadership.record.Name(s.servers[a], s.samples[a].History))
		s.probe(a, b, p)
		if c.silent {
			s.Silent(b, s.now)
		}
		s.samples[p].Snapshot.Next++
		if s.probe(p); s.Leadership.Apart(p) != c.isRival {
			t.Errorf("%s: the old primary is a rival: %v", name, s.Leadership.Apart(p))
		}
	}
}
