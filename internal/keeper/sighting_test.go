package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// showAltered has a member show a new catalog, whose commit ends no later than a position.
func (s *script) showAltered(member int, fingerprint origin.Fingerprint, after wal.LSN) {
	s.samples[member].Catalog, s.samples[member].After = &origin.Catalog{Fingerprint: fingerprint}, after
}

func (s *script) reach(member int, lsn wal.LSN) {
	s.samples[member].Held, s.samples[member].Replayed = lsn, lsn
}

// An open transaction may leave the end of an idle primary's log unflushed.
func TestAKeeperThatStartsHasThePrimaryFlushWhatItShows(t *testing.T) {
	s := newScript(config.AcksPrimary, "a")
	s.showAltered(0, 1, 150)
	if s.pass(100 * time.Millisecond); s.facts.Catalog != nil || s.source >= 0 || s.stream.forcedAt == 0 {
		t.Fatalf("the facts are %+v, the source is %d, and a record was forced at %d", s.facts, s.source, s.stream.forcedAt)
	}
	s.reach(0, 160)
	s.samples[0].After = 200 // the transaction goes on
	if s.pass(300 * time.Millisecond); s.facts.Since != 150 || s.horizon == 0 {
		t.Errorf("after the flush the facts are %+v, and the horizon is %d", s.facts, s.horizon)
	}
}

func TestFactsThatACrashTookBackAreNotWaitedFor(t *testing.T) {
	s := newScript(config.AcksPrimary, "a")
	s.pass(time.Second)
	s.showAltered(0, 1, 900)
	if s.pass(time.Second); s.facts.Catalog.Fingerprint != 0 {
		t.Fatal("facts were adopted that a crash may take back")
	}
	s.samples[0].Started++
	s.showAltered(0, 1, 120) // the same DDL again, with the same transaction id
	s.reach(0, 120)
	if s.pass(time.Second); s.facts.Catalog.Fingerprint != 1 || s.facts.Since != 120 {
		t.Errorf("the facts are %+v", s.facts)
	}
}

func TestUnderAQuorumFactsWaitUntilTheyAreSecure(t *testing.T) {
	for name, member := range map[string]int{"the primary": 0, "a replica that is not awaited": 2} {
		s := newScript(config.AcksQuorum, "a", "b", "c")
		for i := range s.samples {
			s.samples[i].SyncStandbys = []string{"b"}
		}
		s.pass(time.Second)
		s.reach(0, 150)
		s.pass(200 * time.Millisecond)
		s.stream.member, s.source, s.stream.run = member, member, s.samples[member].Started
		s.showAltered(0, 1, 150)
		s.showAltered(member, 1, 150) // the replica has had it only since its positions were read
		s.Probed(s.now, member, s.samples[member])
		s.reach(member, 150)
		if s.Probed(s.now, member, s.samples[member]); s.facts.Catalog.Fingerprint != 0 {
			t.Errorf("facts were adopted from %s that a failover may take back", name)
		}
		s.showAltered(1, 1, 150)
		s.reach(1, 150)
		if s.pass(300 * time.Millisecond); s.facts.Catalog.Fingerprint != 1 {
			t.Errorf("secure facts were not adopted from %s", name)
		}
	}
}
