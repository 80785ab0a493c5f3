package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// newStraddle has a table that was published while a transaction was writing to it, and a stream that has yet to start.
func newStraddle() *script { return newStraddleAmong("primary", "replica") }

func newStraddleAmong(members ...string) *script {
	s := newScript(config.AcksPrimary, members...)
	catalog := &origin.Catalog{Fingerprint: 1, Tables: make([]origin.Table, 1)}
	catalog.Tables[0].Name = "trips"
	for i := range s.samples {
		s.samples[i].Catalog, s.samples[i].After, s.samples[i].Straddled = catalog, 100, []string{"trips"}
	}
	for s.source < 0 || s.stream.WritersEnded() != wal.Never || !s.ledger.Continuity.Verified(len(members)-1) {
		s.now = s.now.Add(200 * time.Millisecond)
		s.Step(s.now)
		for i, sample := range s.samples {
			s.Probed(s.now, i, sample)
		}
	}
	return s
}

func TestAReplicaInMidCommitDoesNotSayWhereWritersEnded(t *testing.T) {
	s := newStraddle()
	replica := s.samples[1]
	replica.Straddled, replica.After = nil, 101
	if s.Probed(s.now, 1, replica); s.stream.WritersEnded() != wal.Never {
		t.Errorf("writers ended at %v, which is inside a record", s.stream.WritersEnded())
	}
	replica.After = 100
	if s.Probed(s.now, 1, replica); s.stream.WritersEnded() != 100 {
		t.Errorf("writers ended at %v, want 100", s.stream.WritersEnded())
	}
}

func TestASlotFromBeforeTheCatalogHasNotWaitedForItsWriters(t *testing.T) {
	for start, want := range map[wal.LSN]wal.LSN{90: wal.Never, 100: 100} {
		s := newStraddle()
		if s.StreamStarted(s.now, s.streamID, origin.StreamStart{After: start}); s.stream.WritersEnded() != wal.Never {
			t.Error("writers ended by the slot of a replica that may have been promoted")
		}
		s.now = s.now.Add(200 * time.Millisecond)
		s.Step(s.now)
		if s.Probed(s.now, s.source, s.samples[s.source]); s.stream.WritersEnded() != want {
			t.Errorf("after a start at %v, writers ended at %v", start, s.stream.WritersEnded())
		}
	}
}
