package lineage

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Run 2 begins at 1000 and writes nothing. A session reads there what run 1 wrote at 800.
func TestAnIdleRunsReaderIsKeptOnlyWithTheLogThatItBeganWith(t *testing.T) {
	first, last := origin.Note{Booted: 1, Began: 100}, origin.Note{Booted: 4, Began: 5000}
	for name, c := range map[string]struct {
		notes []origin.Note
		want  Fate
	}{
		"after a restart":                   {[]origin.Note{first, last}, Familiar},
		"after a copy that wrote":           {[]origin.Note{first, {Booted: 3, Began: 500, Recovered: true}, last}, Lost},
		"after a copy that only recovered":  {[]origin.Note{first, {Booted: 4, Began: 5000, Interlude: 7}}, Lost},
		"after a copy from before that run": {[]origin.Note{{Booted: 9, Began: 50}, last}, Lost},
	} {
		v := viewAfter(writes(2, 1000, 1100), heeds(first, origin.Note{Booted: 2, Began: 1000}), watches, writes(4, 5000, 5100), heeds(c.notes...))
		if got, _ := v.Judge(&token.Part{Incarnation: token.IncarnationOf(2), Position: wal.Position{Timeline: 1, LSN: 800}}, arrival); got != c.want {
			t.Errorf("%s: fate %d, want %d", name, got, c.want)
		}
	}
}

func TestAPagesEndIsNotSparedPastWhatTheNotesShow(t *testing.T) {
	v := viewAfter(writes(1, 100, 9000), watches, writes(3, 50000, 50100), heeds(origin.Note{Booted: 1, Began: 100}, origin.Note{Booted: 2, Began: 500}, origin.Note{Booted: 3, Began: 50000}))
	if got, _ := v.Judge(&token.Part{Incarnation: token.IncarnationOf(1), Position: wal.Position{Timeline: 1, LSN: wal.Page}}, arrival); got != Lost {
		t.Errorf("fate %d", got)
	}
}

func TestATokenThatIsOlderThanTheNotesOutlastsRestarts(t *testing.T) {
	v := viewAfter(writes(20, 9000, 9100), heeds(origin.Note{Booted: 5, Began: 2000}, origin.Note{Booted: 20, Began: 9000}), advances(Progress{Held: 9100, Seen: arrival}))
	var broken error
	if v.reportsWrite(1, 401) == nil {
		broken = errors.New("a recorded write is lost")
	}
	knownbug.Expect(t, "old-token", broken)
}

func TestAReadFromBeforeARestoredBaseBackupIsKept(t *testing.T) {
	v := viewAfter(writes(1, 100, 900), watches, writes(2, 500, 600), heeds(origin.Note{Booted: 1, Began: 100}, origin.Note{Booted: 2, Began: 500, Recovered: true, Backup: 7}))
	var broken error
	if got, _ := v.Judge(&token.Part{Incarnation: token.IncarnationOf(1), Position: wal.Position{Timeline: 1, LSN: 400}}, arrival); got == Lost {
		broken = errors.New("a row that the backup has is lost")
	}
	knownbug.Expect(t, "W608", broken)
}
