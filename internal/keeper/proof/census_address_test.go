package proof

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func (s *story) noticed() error {
	if !s.StandbyMissing() {
		return errors.New("a standby has left unnoticed")
	}
	return nil
}

// With no slot, a server that started after the last one answered looks like that one, restarted.
func TestAServerThatAMembersAddressHasLeftIsWatched(t *testing.T) {
	t.Parallel()
	moveTo := func(booted origin.ServerTime) error {
		s, next := newStory(t, config.AcksPrimary), origin.Standby{PID: 3, Name: "b"}
		s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].Booted, s.samples[b].Clock = 1, 2, 10, 100
		s.connect(namedA, oldB)
		s.samples[b].Booted = booted
		s.connect(namedA, oldB, next)
		s.rounds(p, a, b)
		s.misses(false)
		s.connect(namedA, next)
		return s.noticed()
	}
	if err := moveTo(50); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "TL1", moveTo(150))
}

// A probe's first answer has no positions of connections without slots.
func TestALostConnectionDoesNotComeToLifeWhenItsPositionShowsAgain(t *testing.T) {
	t.Parallel()
	s, next := newCensus(t, config.AcksQuorum, namedA, oldB), origin.Standby{PID: 3, Name: "b"}
	s.samples[b].Receiver++
	for _, flushed := range []wal.LSN{100, 0, 100, 100} {
		s.connect(namedA, origin.Standby{PID: oldB.PID, Name: "b", Flushed: flushed}, next)
	}
	s.connect(namedA, next)
	s.misses(false)
}

// One with the replica's default name looks like that replica, following the primary.
func TestAReplicaBehindARelayIsNotGivenAnotherStandbysConnection(t *testing.T) {
	t.Parallel()
	leaves := func(member, name string) error {
		s, declared := newStory(t, config.AcksPrimary), origin.Standby{PID: 2, Name: "x_never_promoted", NeverPromoted: true}
		s.rename(b, member)
		s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].DefaultName = 1, 2, "walreceiver"
		s.connect(namedA, declared, origin.Standby{PID: 3, Name: name})
		s.connect(namedA, declared)
		return s.noticed()
	}
	if err := errors.Join(leaves("b", "dr"), leaves("x_never_promoted", "dr"), leaves("x_never_promoted", "walreceiver")); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "TL1", leaves("b", "walreceiver"))
}

func TestAServerWithASlotIsWatchedThoughTheAddressThatLeftItWasDark(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	last, next := origin.Standby{PID: 2, Name: "one", Slot: "one"}, origin.Standby{PID: 3, Name: "two", Slot: "two"}
	s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].Booted, s.samples[b].Clock, s.samples[b].Slot = 1, 2, 10, 100, "one"
	s.connect(namedA, last, next)
	s.rounds(p, a)
	s.samples[b].Booted, s.samples[b].Slot = 50, "two"
	s.connect(namedA, last, next)
	s.rounds(p, a, b)
	s.misses(false)
	s.connect(namedA, next)
	s.misses(true)
}

func TestALaterKeeperWatchesAServerThatADarkAddressHasLeft(t *testing.T) {
	t.Parallel()
	for booted, another := range map[origin.ServerTime]bool{50: true, 150: false} {
		s := newStory(t, config.AcksPrimary)
		last, next := origin.Standby{PID: 2, Name: "one", Slot: "one"}, origin.Standby{PID: 3, Name: "two", Slot: "two"}
		s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].Booted, s.samples[b].Clock, s.samples[b].Slot = 1, 2, 10, 100, "one"
		s.connect(namedA, last, next)
		for range 2 {
			s.rounds(p, a)
			s.relist(s.shard.Members[b])
		}
		s.rounds(p, a)
		s.samples[b].Booted, s.samples[b].Slot = booted, "two"
		s.connect(namedA, last, next)
		s.rounds(p, a, b)
		s.misses(false)
		s.connect(namedA, next)
		s.misses(another)
	}
}
