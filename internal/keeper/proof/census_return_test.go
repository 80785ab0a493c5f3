package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

// No standby is promoted in these histories, so reads should go on. But the keepers would see the same if
// the first one had been, and another had connected in its place.
func TestAnUnlistedStandbyMayComeBack(t *testing.T) {
	t.Parallel()
	for kind, standby := range map[string]origin.Standby{
		"default name":  {PID: 3, Name: "walreceiver"},
		"own name":      {PID: 3, Name: "dr"},
		"name and slot": {PID: 3, Name: "dr", Slot: "dr"},
	} {
		again := origin.Standby{PID: 6, Name: standby.Name, Slot: standby.Slot}
		// Each history returns how to let more time pass.
		streams := func(s *story, standbys ...origin.Standby) func() { return func() { s.connect(standbys...) } }
		listed := func(s *story, as origin.Standby) func() {
			s.connect(namedA, oldB)
			s.misses(true)
			s.relist(s.shard.Members[b], config.Member{Name: "dr"})
			return func() { s.withNewMember(as.Slot, namedA, oldB, as) }
		}
		for name, history := range map[string]func(*story) func(){
			"it reconnects at once": func(s *story) func() { return streams(s, namedA, oldB, again) },
			"it leaves and returns": func(s *story) func() {
				s.connect(namedA, oldB)
				s.misses(true)
				return streams(s, namedA, oldB, again)
			},
			"it returns to a new keeper": func(s *story) func() {
				s.connect(namedA, oldB)
				s.relist(s.shard.Members[b])
				return streams(s, namedA, oldB, again)
			},
			"the primary restarts": func(s *story) func() {
				s.samples[p].Booted++
				s.samples[a].Receiver, s.samples[b].Receiver = 4, 5
				return streams(s, namedA, oldB, standby)
			},
			"it is renamed never_promoted": func(s *story) func() {
				return streams(s, namedA, oldB, origin.Standby{PID: 6, Name: standby.Name + "_never_promoted", Slot: standby.Slot, NeverPromoted: true})
			},
			"it leaves and is listed": func(s *story) func() { return listed(s, again) },
			"it leaves and is listed with another name": func(s *story) func() {
				return listed(s, origin.Standby{PID: 6, Name: "other", Slot: standby.Slot})
			},
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				s := newCensus(t, config.AcksPrimary, namedA, oldB, standby)
				wait := history(s)
				wait()
				wait()
				refusal := s.missesNone()
				s.Announce(s.now, "p")
				wait()
				s.misses(false)
				knownbug.Expect(t, "TH2", refusal)
			})
		}
	}
}

// The keepers first find all three connected, and cannot tell which are the members'.
func TestAMemberMayRestartBesideAnUnlistedStandbyThatLooksTheSame(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB, unlisted)
	s.samples[b].Receiver = 0
	s.connect(standbyA, unlisted)
	s.samples[b].Receiver = 4
	s.connect(standbyA, unlisted, origin.Standby{PID: 4})
	knownbug.Expect(t, "TD7", s.missesNone())
}
