package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAReplicaThatMayFollowASilentTwinIsNoWitnessForThePrimary(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.promote(a, 100)
	s.samples[a].Receiver, s.samples[a].SyncStandbys, s.samples[a].Standbys = 0, []string{"p", "b"}, nil
	s.move(a, 200)
	s.samples[b].History, s.samples[b].Receiver = s.samples[a].History, 3
	s.rounds(a, b)
	s.move(b, 150)
	s.rounds(a, b)
	s.provesNothing(a, b)

	s.samples[a].Standbys, s.samples[b].Receiver = []origin.Standby{{PID: 4, Name: "b"}}, 4
	s.move(b, 200)
	s.rounds(a, b)
	s.proves(200, a, b)
}

// P was promoted out of reach at the position where a is, and b followed it. P then answers as a standby with that log.
func TestAReplicaOfATwinThatHasBecomeAStandbyIsNoWitness(t *testing.T) {
	t.Parallel()
	unlisted := origin.Standby{PID: 8, Name: "reports"}
	for name, connect := range map[string]func(twin, primary, replica *origin.Sample){
		"the twin still supplies it": func(twin, _, _ *origin.Sample) {
			twin.Standbys = []origin.Standby{{PID: 5, Name: "b"}}
		},
		"the primary has an unlisted standby": func(_, primary, _ *origin.Sample) {
			primary.Standbys = []origin.Standby{unlisted}
		},
		"the twin supplies it and has turned to the primary": func(twin, primary, _ *origin.Sample) {
			twin.Receiver, twin.Standbys = 6, []origin.Standby{{PID: 5, Name: "walreceiver"}}
			primary.Standbys = []origin.Standby{{PID: 7, Name: "p"}, unlisted}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreaming(t, config.AcksQuorum, namedA, oldB)
			s.promote(a, 100)
			s.samples[a].Receiver, s.samples[a].SyncStandbys, s.samples[a].Standbys = 0, []string{"p", "b"}, nil
			s.move(a, 200)
			s.rounds(a, b)
			s.samples[p] = origin.Sample{History: s.samples[a].History, Started: 9, Held: 150, Replayed: 150}
			s.samples[b].History, s.samples[b].Receiver = s.samples[a].History, 3
			s.move(b, 150)
			connect(&s.samples[p], &s.samples[a], &s.samples[b])
			for range 20 {
				s.probe(p, a, b)
				if s.Witness(b) || s.Continuity.Verified(b) {
					t.Fatalf("it is a witness: %t, and verified: %t", s.Witness(b), s.Continuity.Verified(b))
				}
			}
		})
	}
}

func TestAReplicaOfATwinDoesNotBecomeAWitnessWhenThePrimaryIsGone(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.promote(a, 100)
	s.samples[a].Receiver, s.samples[a].SyncStandbys, s.samples[a].Standbys = 0, []string{"p", "b"}, nil
	s.move(a, 200)
	s.samples[b].History, s.samples[b].Receiver = s.samples[a].History, 3
	s.move(b, 150)
	s.rounds(a, b)
	s.samples[a].Primary, s.samples[a].Started = false, 9
	s.rounds(a, b)
	if s.Witness(b) {
		t.Error("it is a witness")
	}
}

func TestATwinThatHasLoggedAsMuchAsThePrimaryIsNotVerifiedByThat(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksPrimary, namedA, oldB)
	s.promote(a, 100)
	s.samples[a].Receiver, s.samples[a].Standbys = 0, nil
	s.move(a, 200)
	s.rounds(a, b)
	s.samples[p] = origin.Sample{History: s.samples[a].History, Started: 9, Held: 200, Replayed: 200}
	s.rounds(p, a, b)
	if s.Continuity.Verified(p) {
		t.Error("it is verified, though it follows nobody")
	}
}
