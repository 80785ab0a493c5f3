package lineage

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func watches(v *Log) { v.Lineage.Watch(true) }

func TestPastItsLastRecordARunIsKeptOnlyIfANodeWatchedItsRecovery(t *testing.T) {
	first := origin.Note{Booted: 1, Began: 100, Reach: 200}
	for name, c := range map[string]struct {
		events []event
		last   origin.Note
	}{
		"a crash":    {[]event{writes(2, 1000, 1100)}, origin.Note{Booted: 2, Began: 1000, Recovered: true}},
		"a failover": {[]event{begins(forkAt(1000), protocol.Incarnation{Booted: 2}, 1100)}, origin.Note{Booted: 2, Began: 1000, Recovered: true}},
		"a crash and a restart": {[]event{writes(2, 1000, 1100), heeds(first, origin.Note{Booted: 2, Began: 1000, Recovered: true, Recovery: 7}), writes(3, 1200, 1300)},
			origin.Note{Booted: 3, Began: 1200, Interlude: 7}},
	} {
		for watching, want := range map[bool]Fate{true: Familiar, false: Lost} {
			start := []event{writes(1, 100, 500), func(v *Log) { v.Lineage.Watch(watching) }}
			v := viewAfter(append(append(start, c.events...), heeds(first, c.last))...)
			if before, past := v.fateOfWrite(1, 1, 160), v.fateOfWrite(1, 1, 400); before != Familiar || past != want {
				t.Errorf("%s, watched %t: fate %d before the record, and %d past it", name, watching, before, past)
			}
		}
	}
}

func heeds(notes ...origin.Note) event { return func(v *Log) { v.Lineage.Heed(notes, 0) } }

func (v *Log) reportsWrite(booted origin.ServerTime, lsn wal.LSN) error {
	if v.fateOfWrite(booted, 1, lsn) != Lost {
		return errors.New("the write is kept")
	}
	return nil
}

func TestWhatTheLogShowsOfACrashOverrulesWhetherANodeWatchedIt(t *testing.T) {
	for name, c := range map[string]struct {
		watching bool
		answer   func(*Lineage)
		// want is for writes at 160, 400 and 600.
		want [3]Fate
	}{
		"the landmark is missing": {true, (*Lineage).KeepOnlyRecorded, [3]Fate{Familiar, Lost, Lost}},
		"a copy began after it":   {true, func(g *Lineage) { g.Retrace(1, 400, 500) }, [3]Fate{Familiar, Familiar, Lost}},
		"the log is unbroken":     {false, func(g *Lineage) { g.Retrace(1, 400, 0) }, [3]Fate{Familiar, Familiar, Familiar}},
	} {
		v := viewAfter(writes(1, 100, 500), func(v *Log) { v.Lineage.Watch(c.watching) }, writes(2, 1000, 1100),
			heeds(origin.Note{Booted: 1, Began: 100, Reach: 200}, origin.Note{Booted: 2, Began: 1000, Recovered: true}))
		fates := func() [3]Fate {
			return [3]Fate{v.fateOfWrite(1, 1, 160), v.fateOfWrite(1, 1, 400), v.fateOfWrite(1, 1, 600)}
		}
		v.Lineage.DoubtEarlier(1, 100)
		if got := fates(); got != [3]Fate{Familiar, Doubtful, Doubtful} {
			t.Errorf("%s: fates %d before the answer", name, got)
		}
		c.answer(&v.Lineage)
		v.Lineage.EndDoubt()
		if got := fates(); got != c.want {
			t.Errorf("%s: fates %d, want %d", name, got, c.want)
		}
	}
}

func TestARecordIsNoProofAfterWhatMayHaveBeenAResetOfTheLog(t *testing.T) {
	const nextSegment = 16<<20 + 400
	after := func(next origin.Note) *Log {
		return viewAfter(writes(1, 100, 500), watches, writes(2, next.Began, next.Began), heeds(origin.Note{Booted: 1, Began: 100, Reach: 480}, next))
	}
	if err := after(origin.Note{Booted: 2, Began: nextSegment, Interlude: 7}).reportsWrite(1, 401); err != nil {
		t.Error(err)
	}
	if after(origin.Note{Booted: 2, Began: 1000, Interlude: 7}).reportsWrite(1, 401) == nil {
		t.Error("a log that goes on in the same segment counts as reset")
	}
	t.Run("and a second crash, with no file to show it", func(t *testing.T) {
		knownbug.Assumed(t, "H502", after(origin.Note{Booted: 2, Began: nextSegment, Recovered: true}).reportsWrite(1, 401))
	})
}

func TestARecordHoldsThoughAnAbandonedRestorePassedIt(t *testing.T) {
	v := viewAfter(writes(1, 100, 900), writes(2, 200, 1000), begins(forkAt(800, 1), protocol.Incarnation{Booted: 3}, 1100),
		heeds(origin.Note{Booted: 1, Began: 100, Reach: 480}, origin.Note{Booted: 3, Began: 800, Recovered: true}))
	if v.reportsWrite(1, 401) == nil {
		t.Error("the write is lost")
	}
}

func TestARunsReadersAreKeptUnlessItHadWrittenBeforeTheFork(t *testing.T) {
	for commit, want := range map[wal.LSN]Fate{0: Familiar, 900: Familiar, 300: Lost} {
		v := viewAfter(writes(2, 100, 900), watches, func(v *Log) { v.Lineage.Apply(origin.Landmark{Through: commit, Stamp: 1}) },
			begins(forkAt(500), protocol.Incarnation{Booted: 3}, 600), noted(origin.Note{Booted: 1}))
		if got, _ := v.Judge(&token.Part{Incarnation: token.IncarnationOf(2), Position: wal.Position{Timeline: 1, LSN: 400}}, arrival); got != want {
			t.Errorf("with a commit at %d and no note, a read has fate %d", commit, got)
		}
	}
}

func TestAReadAtTheEndOfAShutdownsCheckpointIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		recovered, resumed, read wal.LSN
		want                     Fate
	}{
		"within a page":           {0, 1000, 1120, Familiar},
		"before its replay":       {0, 1000, 1001, Familiar},
		"a bound past a crash":    {1000, 1000, 1001, Familiar},
		"across two":              {0, 8128, 8272, Familiar},
		"past it":                 {0, 1000, 1160, Lost},
		"after a copy's recovery": {1000, 1000, 1120, Lost},
	} {
		restart := begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: 2, Recovered: c.recovered, Resumed: c.resumed}, 9000)
		for _, v := range []*Log{viewAfter(writes(1, 100, 900), restart), viewAfter(writes(3, 9000, 9500), hears(writes(1, 100, 900), restart, writes(3, 9000, 9500)))} {
			if got, _ := v.Judge(&token.Part{Incarnation: token.IncarnationOf(1), Position: wal.Position{Timeline: 1, LSN: c.read}}, arrival); got != c.want {
				t.Errorf("%s: fate %d, want %d", name, got, c.want)
			}
		}
	}
}

func TestAnOlderRunThatNoNodeWatchedCastsNoDoubtOnALaterOne(t *testing.T) {
	// Their servers' clocks put run 9 last.
	failover := begins(forkAt(1000), protocol.Incarnation{Booted: 3}, 1100)
	v := viewAfter(writes(2, 500, 900), watches, failover, hears(writes(9, 100, 400), failover),
		heeds(origin.Note{Booted: 2, Began: 500}, origin.Note{Booted: 3, Began: 1000, Recovered: true}))
	if got := v.fateOfWrite(2, 1, 800); got != Familiar {
		t.Errorf("fate %d", got)
	}
}

func TestAWritersTokenFromARunWithNoNoteOutlastsARestart(t *testing.T) {
	v := viewAfter(writes(2, 1000, 1100), watches, writes(3, 5000, 5100), noted(origin.Note{Booted: 1}))
	var broken error
	if v.reportsWrite(2, 4000) == nil {
		broken = errors.New("a write to an uncached table is lost")
	}
	knownbug.Expect(t, "W504", broken)
}

func TestAQuorumsFailoverThatNoNodeWatchedLosesNothing(t *testing.T) {
	v := viewAfter(begins(forkAt(500), protocol.Incarnation{Booted: 2, Resumed: 500}, 900), noted(origin.Note{Booted: 1}))
	var broken error
	v.Quorum = true
	if got := v.fateOfWrite(1, 1, 602); got == Lost {
		broken = errors.New("a token just past the fork is lost")
	} else if got != Foreign {
		t.Fatalf("fate %d", got)
	}
	knownbug.Expect(t, "U302", broken)
}
