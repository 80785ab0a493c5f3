package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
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
	if s.pass(100 * time.Millisecond); s.stream.Facts().Catalog != nil || s.source >= 0 || s.forcedAt == 0 {
		t.Fatalf("the facts are %+v, the source is %d, and a record was forced at %d", s.stream.Facts(), s.source, s.forcedAt)
	}
	s.reach(0, 160)
	s.samples[0].After = 200 // the transaction goes on
	if s.pass(300 * time.Millisecond); s.stream.Facts().Since != 150 || s.horizon == 0 {
		t.Errorf("after the flush the facts are %+v, and the horizon is %d", s.stream.Facts(), s.horizon)
	}
}

func TestFactsThatACrashTookBackAreNotWaitedFor(t *testing.T) {
	s := newScript(config.AcksPrimary, "a")
	s.pass(time.Second)
	s.showAltered(0, 1, 900)
	if s.pass(time.Second); s.stream.Facts().Catalog.Fingerprint != 0 {
		t.Fatal("facts were adopted that a crash may take back")
	}
	s.samples[0].Started++
	s.showAltered(0, 1, 120) // the same DDL again, with the same transaction id
	s.reach(0, 120)
	if s.pass(time.Second); s.stream.Facts().Catalog.Fingerprint != 1 || s.stream.Facts().Since != 120 {
		t.Errorf("the facts are %+v", s.stream.Facts())
	}
}

func TestUnderAQuorumFactsWaitUntilTheyAreSecure(t *testing.T) {
	for name, member := range map[string]int{"the primary": 0, "a replica that is not awaited": 2} {
		s := newScript(config.AcksQuorum, "a", "b", "c")
		for i := range s.samples {
			s.samples[i].SyncStandbys = []string{"b"}
		}
		s.streamFrom(t, member)
		s.reach(0, 150)
		s.pass(200 * time.Millisecond)
		s.showAltered(0, 1, 150)
		s.showAltered(member, 1, 150) // the replica has had it only since its positions were read
		s.Probed(s.now, member, s.samples[member])
		s.reach(member, 150)
		if s.Probed(s.now, member, s.samples[member]); s.stream.Facts().Catalog.Fingerprint != 0 {
			t.Errorf("facts were adopted from %s that a failover may take back", name)
		}
		s.showAltered(1, 1, 150)
		s.reach(1, 150)
		if s.pass(300 * time.Millisecond); s.stream.Facts().Catalog.Fingerprint != 1 {
			t.Errorf("secure facts were not adopted from %s", name)
		}
	}
}

// migrate has every member show another catalog at each probe. A primary has flushed it by the next.
func (s *script) migrate(d time.Duration) {
	for range d / (10 * time.Millisecond) {
		at := s.samples[0].Held + 10
		for i := range s.samples {
			s.reach(i, at)
			s.showAltered(i, origin.Fingerprint(at), at)
		}
		s.samples[0].After += 5
		s.pass(10 * time.Millisecond)
	}
}

// streamFrom has the other members refuse streams, until one is the source of an open stream.
func (s *script) streamFrom(t *testing.T, member int) {
	t.Helper()
	for end := s.now.Add(time.Minute); s.source != member && s.now < end; s.pass(10 * time.Millisecond) {
		if s.source >= 0 {
			s.StreamEnded(s.now, s.streamID, errors.New("refused"))
		}
	}
	if s.pass(time.Second); s.source != member {
		t.Fatalf("member %d is streamed", s.source)
	}
}

func (s *script) lapse() error {
	if age := s.now.Sub(s.horizon); age > time.Second {
		return fmt.Errorf("the horizon is %s old", age)
	}
	return nil
}

func TestProofsGoOnThroughALongMigration(t *testing.T) {
	for _, s := range []*script{newScript(config.AcksPrimary, "a"), newScript(config.AcksPrimary, "a", "b"), newScript(config.AcksQuorum, "a", "b", "c")} {
		s.pass(time.Second)
		if s.migrate(3 * time.Second); s.lapse() != nil {
			t.Errorf("with %d members, %v", len(s.samples), s.lapse())
		}
	}
}

func TestProofsGoOnThroughALongMigrationWhenNoReplicaStreams(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	s.streamFrom(t, 0)
	s.migrate(3 * time.Second)
	if err := s.lapse(); err != nil {
		t.Error(err)
	}
}

func TestBorrowedFactsHoldOnlyAsFarAsTheReplicaShowedThem(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	s.streamFrom(t, 0)
	s.reach(0, 200) // It hides the change, and another at 180.
	s.reach(1, 150)
	s.samples[1].Held = 200
	s.showAltered(1, 1, 150)
	s.altering = true
	s.pass(time.Second)
	s.silent[1] = true
	for range 20 {
		s.pass(10 * time.Millisecond)
		if facts, checked := s.stream.Facts(), s.stream.Log().Checked; facts.Catalog.Fingerprint != 1 || checked != 150 || s.stream.Shown(0, "trips") != 0 {
			t.Fatalf("the facts are %+v, and the stream is checked up to %d", facts, checked)
		}
	}
	s.showAltered(0, 2, 200)
	s.altering = false
	if s.pass(500 * time.Millisecond); s.stream.Facts().Catalog.Fingerprint != 2 || s.stream.Log().Checked != 200 {
		t.Errorf("once the primary shows all, the facts are %+v", s.stream.Facts())
	}
}

// A replica that never stands still cannot say where a table's old writers ended, but the primary can.
func TestATablePublishedDuringALongMigrationDoesNotStayInDoubt(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	s.pass(time.Second)
	tables := []origin.Table{{Version: origin.TableVersion{Publication: 1}}}
	for at := wal.LSN(110); at < 2000; at += 10 {
		for i := range s.samples {
			s.reach(i, at)
			s.showAltered(i, origin.Fingerprint(at), at+5)
			s.samples[i].Catalog.Tables = tables
		}
		s.pass(10 * time.Millisecond)
	}
	if s.stream.Member() != 1 || len(s.Catalog().Tables) != 1 || s.stream.WritersEnded() >= s.stream.Log().Checked {
		t.Errorf("member %d is streamed, up to %d, and the writers ended at %d", s.stream.Member(), s.stream.Log().Checked, s.stream.WritersEnded())
	}
}

// Each probe loads a large catalog, and takes 0.6 s.
func TestProofsGoOnThroughALongMigrationOfALargeCatalog(t *testing.T) {
	s := newScript(config.AcksPrimary, "a")
	s.pass(time.Second)
	var lapse error
	for range 10 {
		s.migrate(10 * time.Millisecond)
		s.silent[0] = true
		s.pass(590 * time.Millisecond)
		s.silent[0], lapse = false, cmp.Or(lapse, s.lapse())
	}
	knownbug.Expect(t, "TZ5", lapse)
}

// The primary has flushed a change at 120 that it does not show yet, and a later one that it does.
func TestAReplicaThatIsBehindTheFactsRulesOutNoHiddenChange(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	s.streamFrom(t, 0)
	s.reach(1, 150)
	s.showAltered(1, 2, 150)
	s.reach(0, 200)
	s.showAltered(0, 1, 200)
	s.altering = true
	if s.pass(time.Second); s.stream.Facts().Since != 200 || s.stream.Log().Checked >= 120 {
		t.Errorf("the facts are %+v, and the stream is checked up to %d", s.stream.Facts(), s.stream.Log().Checked)
	}
}

func TestFactsAreNotSecureWhileTheirCommitIsHalfReceived(t *testing.T) {
	s := newScript(config.AcksQuorum, "a", "b", "c")
	for i := range s.samples {
		s.samples[i].SyncStandbys = []string{"b"}
	}
	s.streamFrom(t, 2)
	s.reach(0, 160)
	s.samples[0].Inserted, s.samples[1].Held, s.samples[2].Held = 160, 120, 160
	s.showAltered(2, 1, origin.ReplicaUpper(100, 160))
	if s.pass(150 * time.Millisecond); s.stream.Facts().Catalog.Fingerprint != 0 {
		t.Fatal("facts were adopted that a failover may take back")
	}
	s.samples[1].Held = 160
	if s.pass(250 * time.Millisecond); s.stream.Facts().Catalog.Fingerprint != 1 {
		t.Error("secure facts were not adopted")
	}
}
