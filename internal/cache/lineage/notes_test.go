package lineage

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAReadOfAnUnknownRunIsKeptOnlyByItsNote(t *testing.T) {
	own := origin.Note{Booted: unseenRun, Began: 100}
	for name, c := range map[string]struct {
		notes    []origin.Note
		timeline wal.Timeline
		want     Fate
	}{
		"before a restart":          {[]origin.Note{own}, 1, Foreign},
		"on a timeline given up":    {nil, 2, Lost},
		"after the restored copy":   {[]origin.Note{{Booted: firstRun}}, 1, Lost},
		"past the next run's start": {[]origin.Note{own, {Booted: secondRun, Began: 200}}, 1, Lost},
		"before an unseen recovery": {[]origin.Note{own, {Booted: secondRun, Began: 400, Interlude: 7}}, 1, Lost},
		"before a dump":             {[]origin.Note{{Booted: unseenRun, Began: 100, Replaced: true}}, 1, Lost},
	} {
		v := viewAfter(begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900),
			noted(c.notes...), advances(Progress{Held: 900, Seen: arrival}))
		v.Horizon = arrival
		part := &token.Part{Incarnation: token.IncarnationOf(unseenRun), Position: wal.Position{Timeline: c.timeline, LSN: 300}}
		if got, _ := v.Judge(part, arrival); got != c.want {
			t.Errorf("%s: fate %d, want %d", name, got, c.want)
		}
	}
}

func TestARunsOwnPromotionExplainsNoLaterRecovery(t *testing.T) {
	v := viewAfter(startsOn("b", 1000), noted(origin.Note{Booted: unseenRun, Began: 500}, origin.Note{Booted: secondRun, Began: 900, Interlude: 7}))
	if got := v.fateOfWrite(unseenRun, 2, 700); got != Lost {
		t.Errorf("its write has fate %d", got)
	}
}

// A replica brings the node a commit at 300, which no probe of the primary covers.
func TestAReadInARunsNameIsKeptOnlyAsFarAsThatRunsLog(t *testing.T) {
	history := wal.History{System: 1, Timeline: 1}
	fateWith := func(notes ...origin.Note) Fate {
		v := viewAfter(begins(history, protocol.Incarnation{Booted: secondRun, Resumed: 100}, 150),
			func(v *Log) { v.Lineage.Apply(origin.Landmark{Through: 300, Stamp: 1}) },
			begins(history, protocol.Incarnation{Booted: thirdRun, Resumed: 5000}, 9000), noted(notes...), advances(Progress{Held: 9000, Seen: arrival}))
		v.Horizon = arrival
		got, _ := v.Judge(&token.Part{Incarnation: token.IncarnationOf(secondRun), Position: wal.Position{Timeline: 1, LSN: 300}}, arrival)
		return got
	}
	first, own, successor := origin.Note{Booted: firstRun}, origin.Note{Booted: secondRun, Began: 100}, origin.Note{Booted: unseenRun, Began: 200}
	if got := fateWith(first, own, origin.Note{Booted: unseenRun, Began: 4000, Interlude: 7}); got != Lost {
		t.Errorf("after a restore from the run's middle: fate %d", got)
	}
	if got := fateWith(first); got != Lost {
		t.Errorf("after a restore from before the run: fate %d", got)
	}
	if a, b := fateWith(first, own, successor), fateWith(first, successor); a != Lost || b != Lost {
		t.Errorf("after a restored copy wrote and restarted: fates %d and %d", a, b)
	}
	if got := fateWith(first, own); got != Familiar {
		t.Errorf("after a restart: fate %d", got)
	}
}

func TestADumpsNoteFromALongerLogVouchesForNoRecordedToken(t *testing.T) {
	v := viewAfter(begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900),
		noted(origin.Note{Booted: firstRun, Began: 1 << 30, Replaced: true}, origin.Note{Booted: unseenRun, Began: 100, Reach: 200}), advances(Progress{Held: 900, Seen: arrival}))
	if kept, gone := v.fateOfWrite(unseenRun, 1, 201), v.fateOfWrite(unseenRun, 1, 401); kept != Foreign || gone != Lost {
		t.Errorf("fate %d with a record, and %d without", kept, gone)
	}
}

func TestARecordFromPastThePresentRunsStartVouchesForNothing(t *testing.T) {
	v := viewAfter(begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: thirdRun, Resumed: 100}, 900), func(v *Log) {
		v.Lineage.Heed([]origin.Note{{Booted: unseenRun, Began: 200, Reach: 400}, {Booted: thirdRun, Began: 800}}, 0)
	}, advances(Progress{Held: 900, Seen: arrival}))
	if got := v.fateOfWrite(unseenRun, 1, 401); got != Lost {
		t.Errorf("fate %d", got)
	}
}
