package check

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	loaded, missing trips.Key = 0, 8
	alice, bob      Session   = 0, 1
	absent          trips.Rev = 0
	ms                        = time.Millisecond
)

// story tells a checker what happened to one row, a millisecond at a time.
type story struct {
	*Checker
	key      trips.Key
	now      Time
	versions map[trips.Rev]trips.Version
}

func newStory() *story {
	w := &workload.Workload{Data: workload.Data{RowBytes: []workload.SizeClass{{Share: 1, Min: 200, Max: 700}}}}
	return &story{versions: map[trips.Rev]trips.Version{1: trips.Loaded}, Checker: New(Options{
		Share: trips.Share{Shards: 1, Generators: 1, Loaded: 2}, Content: trips.NewContent(w),
		Keys: 10, Sessions: 2, Patience: time.Second, SampleEvery: 1,
	})}
}

func (s *story) wait(d time.Duration) Time {
	s.now += d
	return s.now
}

// send starts the next write, which deletes the row unless it is to be present.
func (s *story) send(present bool) {
	v, _ := s.Newest(s.key)
	v = trips.Version{Rev: v.Rev + 1}
	if present {
		v.Body = v.Rev
	}
	s.versions[v.Rev] = v
	s.Committing(s.key, v, s.wait(ms))
}

func (s *story) write(by Session) {
	s.send(true)
	s.Acknowledged(s.key, by, s.wait(ms))
}

func (s *story) remove(by Session) {
	s.send(false)
	s.Acknowledged(s.key, by, s.wait(ms))
}

func (s *story) row(rev trips.Rev) []byte {
	if !s.versions[rev].Present() {
		return nil
	}
	return s.Content.AppendJSON(nil, trips.ID(s.key), s.versions[rev])
}

func (s *story) answer(by Session, row []byte) {
	s.Answered(Read{Key: s.key, Session: by, Start: s.wait(ms), End: s.wait(ms)}, row)
}

func (s *story) read(by Session, rev trips.Rev) { s.answer(by, s.row(rev)) }

func (s *story) strict(rev trips.Rev) {
	s.Answered(Read{Key: s.key, Session: NoSession, Strict: true, Start: s.wait(ms), End: s.wait(ms)}, s.row(rev))
}

func (s *story) broken() []Promise {
	s.Sweep(s.now)
	return slices.Sorted(maps.Keys(s.Findings().Counts))
}

func TestPlantedViolationsAreFoundAndNothingElse(t *testing.T) {
	for _, c := range []struct {
		name string
		tell func(*story)
		want []Promise
	}{
		{"a writer misses its update", func(s *story) { s.write(alice); s.read(alice, 1) }, []Promise{ReadYourWrites}},
		{"a writer misses its delete", func(s *story) { s.remove(alice); s.read(alice, 1) }, []Promise{ReadYourWrites}},
		{"a writer misses its insert", func(s *story) { s.key = missing; s.write(alice); s.read(alice, absent) }, []Promise{ReadYourWrites}},
		{"others may miss a new write", func(s *story) { s.write(alice); s.read(bob, 1); s.read(NoSession, 1) }, nil},
		{"a read that began before the session's write may miss it", func(s *story) {
			s.write(alice)
			s.Answered(Read{Session: alice, Start: 0, End: s.wait(ms)}, s.row(1))
		}, nil},
		{"a session goes backwards", func(s *story) { s.write(alice); s.read(bob, 2); s.read(bob, 1) }, []Promise{MonotonicReads}},
		{"a session goes back from a version that was not the newest", func(s *story) {
			s.write(alice)
			s.write(alice)
			s.read(bob, 2)
			s.read(bob, 1)
		}, []Promise{MonotonicReads}},
		{"a session sees a deleted row return", func(s *story) { s.remove(alice); s.read(bob, absent); s.read(bob, 1) }, []Promise{MonotonicReads}},
		{"a session goes back from a doubtful write long after", func(s *story) {
			s.send(true)
			s.read(bob, 2)
			s.Sweep(s.wait(time.Minute))
			s.key = missing
			s.write(bob)
			s.key, s.versions[1] = loaded, trips.Loaded
			s.read(bob, 1)
		}, []Promise{MonotonicReads}},
		{"reads without a session may go backwards", func(s *story) { s.write(alice); s.read(NoSession, 2); s.read(NoSession, 1) }, nil},
		{"absence is taken for the earlier of two deletes", func(s *story) {
			s.remove(alice)
			s.write(alice)
			s.remove(alice)
			s.read(bob, absent)
			s.read(bob, 3)
		}, nil},
		{"a read just within the bound", func(s *story) { s.write(alice); s.wait(Bound - 2*ms); s.read(NoSession, 1) }, nil},
		{"a read at the bound", func(s *story) { s.write(alice); s.wait(Bound - ms); s.read(NoSession, 1) }, []Promise{BoundedStaleness}},
		{"a stale row whose write is forgotten", func(s *story) { s.write(alice); s.Sweep(s.wait(time.Minute)); s.read(NoSession, 1) }, []Promise{BoundedStaleness}},
		{"a stale absence whose delete is forgotten", func(s *story) {
			s.remove(alice)
			s.write(alice)
			s.Sweep(s.wait(time.Minute))
			s.read(NoSession, absent)
		}, []Promise{BoundedStaleness}},
		{"a doubtful write may be seen or not", func(s *story) { s.send(true); s.wait(time.Minute); s.read(bob, 1); s.read(NoSession, 2) }, nil},
		{"a doubtful write is replaced like any other", func(s *story) { s.send(true); s.write(alice); s.wait(Bound); s.read(bob, 2) }, []Promise{BoundedStaleness}},
		{"a version from the future", func(s *story) { s.versions[2] = trips.Version{Rev: 2, Body: 1}; s.read(bob, 2) }, []Promise{NeverWritten}},
		{"a new rev with the old body", func(s *story) { s.write(alice); s.versions[2] = trips.Version{Rev: 2, Body: 1}; s.read(bob, 2) }, []Promise{NeverWritten}},
		{"one wrong byte", func(s *story) { row := s.row(1); row[150] = '!'; s.answer(bob, row) }, []Promise{NeverWritten}},
		{"a wrong status", func(s *story) { s.answer(bob, bytes.Replace(s.row(1), []byte("accepted"), []byte("riding"), 1)) }, []Promise{NeverWritten}},
		{"another key's row", func(s *story) { row := s.row(1); s.key = 1; s.answer(bob, row) }, []Promise{NeverWritten}},
		{"a row for a key that has none", func(s *story) { s.key = missing; s.read(bob, 1) }, []Promise{NeverWritten}},
		{"no row for a key that was never deleted", func(s *story) { s.read(bob, absent) }, []Promise{NeverWritten}},
		{"half a row", func(s *story) { s.answer(bob, s.row(1)[:100]) }, []Promise{NeverWritten}},
		{"the right row in another layout", func(s *story) { s.answer(bob, bytes.ReplaceAll(s.row(1), []byte(`":`), []byte(`": `))) }, nil},
		{"a strict read misses a write", func(s *story) { s.write(alice); s.strict(1) }, []Promise{Linearizability, StrictRead}},
		{"a strict read misses a delete", func(s *story) { s.remove(alice); s.strict(1) }, []Promise{Linearizability, StrictRead}},
		{"strict reads disagree on a write in flight", func(s *story) { s.send(true); s.strict(2); s.strict(1) }, []Promise{Linearizability, StrictRead}},
		{"strict reads pass a lost write by", func(s *story) { s.send(true); s.strict(1); s.write(alice); s.strict(3) }, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			if got := s.broken(); !slices.Equal(got, c.want) {
				t.Errorf("got %v, want %v: %v", got, c.want, s.Findings().Examples)
			}
		})
	}
}

func TestAnHonestLaggingCachePassesInBoundedMemory(t *testing.T) {
	s, rng := newStory(), rand.New(rand.NewPCG(1, 2))
	var ackedAt []Time // by rev - 2
	var floors [2]trips.Rev
	for step := range 100_000 {
		newest, _ := s.Newest(loaded)
		who := Session(rng.IntN(2))
		switch s.wait(10 * ms); rng.IntN(10) {
		case 0:
			s.send(!newest.Present() || rng.IntN(3) > 0)
			s.Acknowledged(loaded, who, s.wait(ms))
			ackedAt, floors[who] = append(ackedAt, s.now), newest.Rev+1
		case 1:
			s.strict(newest.Rev)
		default:
			settled, _ := slices.BinarySearch(ackedAt, s.now-Bound+2*ms)
			floors[who] = max(floors[who], trips.Rev(settled+1)+trips.Rev(rng.IntN(int(newest.Rev)-settled)))
			s.read(who, floors[who])
		}
		if step%200 == 0 {
			s.Sweep(s.now)
		}
	}
	kept := len(s.stripes[0].histories[loaded].writes) + len(s.sessions[alice].knows)
	if broken := s.broken(); len(broken) > 0 || kept > 500 || s.Findings().Linearized < 9000 {
		t.Fatalf("%d writes and observations kept; findings: %+v", kept, s.Findings())
	}
}

func TestAuditNoticesWhatTheWritersDidNotDo(t *testing.T) {
	for name, c := range map[string]struct {
		stored map[trips.ID]trips.Rev
		want   int
	}{
		"untouched": {map[trips.ID]trips.Rev{0: 1, 1: 1}, 0},
		"updated":   {map[trips.ID]trips.Rev{0: 2, 1: 1}, 1},
		"deleted":   {map[trips.ID]trips.Rev{1: 1}, 1},
		"inserted":  {map[trips.ID]trips.Rev{0: 1, 1: 1, 8: 1, 99: 1}, 2},
	} {
		s := newStory()
		audit := s.NewAudit()
		for id, rev := range c.stored {
			audit.Stored(id, rev, rev.Status(), len(s.Content.Body(id, 1)))
		}
		audit.Finish()
		if got := s.Findings().Counts[TierWrite]; got != c.want {
			t.Errorf("%s: %d violations, want %d", name, got, c.want)
		}
	}
}

func BenchmarkFreshAnswer(b *testing.B) {
	s := newStory()
	row := s.row(1)
	b.ReportAllocs()
	for b.Loop() {
		s.Answered(Read{Session: alice, Start: ms, End: 2 * ms}, row)
	}
}
