package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAKeeperJudgesANodesLandmark(t *testing.T) {
	landmark := origin.Landmark{Through: 120, Stamp: 7}
	for name, test := range map[string]struct {
		surveyed origin.Stamp
		commit   wal.LSN
		want     protocol.Finding
	}{
		"it is there":                          {7, 208, protocol.SameLog},
		"another stamp is":                     {8, 208, protocol.OtherLog},
		"the log cannot be read":               {0, 208, protocol.Unproved},
		"a commit that the node lacks follows": {7, 200, protocol.Unproved},
	} {
		s := newScript(config.AcksPrimary, "p")
		s.pass(time.Second)
		s.samples[0].Held, s.samples[0].Replayed, s.samples[0].Snapshot.Next = 300, 300, 10
		s.StreamProgress(s.now, s.streamID, []origin.Commit{{End: test.commit, XID: 5, Stamp: 9}}, 300)
		s.Surveyed(s.now, s.streamID, origin.Surveyed{Landmark: origin.Landmark{Through: 100, Stamp: 1}})
		s.pass(time.Second)
		ask := func() protocol.Finding {
			gap := &protocol.Gap{From: 100, System: 7, Timeline: 1, Booted: 1, Landmark: landmark}
			s.Receive(s.now, "node", protocol.Message{Poll: &protocol.Poll{Sent: s.now, Applied: 200, Gap: gap}})
			s.Step(s.now)
			return s.report.Verdict.Finding
		}
		if got := ask(); got != protocol.Pending {
			t.Errorf("%s: the finding is %v before any survey", name, got)
		}
		s.Surveyed(s.now, s.streamID, origin.Surveyed{Landmark: origin.Landmark{Through: landmark.Through, Stamp: test.surveyed}})
		if got := ask(); got != test.want {
			t.Errorf("%s: the finding is %v, want %v", name, got, test.want)
		}
	}
}

func TestOneSurveyReadsTheNearbyPlacesOfSavedRowsEarliestFirst(t *testing.T) {
	const far = 64 << 20
	s := newScript(config.AcksPrimary, "p")
	s.samples[0].Held, s.samples[0].Replayed = 2*far, 2*far
	s.pass(time.Second)
	answer := func() {
		request := s.surveys[len(s.surveys)-1]
		var found []origin.Surveyed
		for _, through := range append([]wal.LSN{request.Through}, request.Also...) {
			found = append(found, origin.Surveyed{Landmark: origin.Landmark{Through: through, Stamp: origin.Stamp(through)}})
		}
		s.Surveyed(s.now, s.streamID, found[0], found[1:]...)
		s.Step(s.now)
	}
	answer() // The keeper's own landmark.
	s.surveys = nil
	for i, through := range []wal.LSN{far, 300, 200, 400, 300} {
		place := protocol.Place{System: 7, Timeline: 1, Landmark: origin.Landmark{Through: through, Stamp: origin.Stamp(through)}, ScoutFrom: 100}
		poll := &protocol.Poll{Sent: s.now, Changed: &protocol.ChangedAsk{Number: 1, Place: place, After: through}}
		s.Receive(s.now, placement.NodeID(fmt.Sprint("node", i)), protocol.Message{Poll: poll})
	}
	s.Step(s.now)
	answer()
	answer()
	if len(s.surveys) != 2 || s.surveys[0].Through != 200 || !slices.Equal(s.surveys[0].Also, []wal.LSN{300, 400}) || s.surveys[1].Through != far {
		t.Errorf("the surveys were %+v", s.surveys)
	}
	if len(s.scouted) != 1 {
		t.Errorf("%d scouts were opened, where the first reaches back far enough for all", len(s.scouted))
	}
}
