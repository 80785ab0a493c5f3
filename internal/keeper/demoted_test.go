package keeper

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestReplicasThatReconnectCountOnlyBesideThePrimarysOwnLog(t *testing.T) {
	for name, test := range map[string]struct {
		change func(former *origin.Sample)
		proves bool
	}{
		"it is only demoted":     {func(*origin.Sample) {}, true},
		"it has been restored":   {func(s *origin.Sample) { s.Held, s.Replayed = 90, 90 }, false},
		"it follows another":     {func(s *origin.Sample) { s.Receiver = 9 }, false},
		"they follow another":    {func(s *origin.Sample) { s.Standbys = nil }, false},
		"it has yet to catch up": {func(s *origin.Sample) { s.Replayed = 90 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksQuorum)
			s.silent[a] = true
			s.passProving(t, true)
			former := &s.samples[a]
			former.Primary, former.Started, former.Booted = false, 9, 9
			former.Standbys = []origin.Standby{{Name: "b", PID: 1}, {Name: "c", PID: 2}}
			test.change(former)
			s.silent[a], s.samples[b].Receiver, s.samples[c].Receiver = false, 7, 8
			s.passProving(t, test.proves)
		})
	}
}
