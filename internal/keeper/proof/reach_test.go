package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

// Patroni empties the list as it promotes, unless it is in strict mode.
func TestAQuorumWaitsForAReplicaThatMayHaveBeenPromotedWithNoList(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.promote(a, 100)
	s.samples[a].SyncStandbys = nil
	s.move(a, 150)
	s.hear(p, b)
	if s.Newest().At == s.now {
		t.Fatalf("the first two answers proved %+v", s.Newest())
	}
	s.OutOfReach(s.now, a)
	if s.Newest() != (Proof{s.now, 100}) {
		t.Fatalf("once it is out of reach, they prove %+v", s.Newest())
	}
}
