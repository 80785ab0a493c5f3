package rollout

import (
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary vouches for a part by what it shows now, so every process gets the same answer. It never calls one lost: see verdict.go.

// past is the answer of freshet.history().
type past struct {
	Notes []origin.Note
	// Restored is where a table was last restored from a dump. Restoring says that one has been since, at no known position.
	Restored  wal.LSN
	Restoring bool
	// Mark is in the name of the run in a reader's part.
	Mark origin.RestoreMark
	// Recovered says that the run began with a recovery, or as a replica. Age is the least time for which it has been a primary.
	Recovered bool
	Age       time.Duration
	// Unadmitted says that the interlock holds its writes, so another server may still be taking them.
	Unadmitted bool
}

// lastNote returns the place of a run's last note, or -1.
func (h past) lastNote(name token.Incarnation) int {
	for i, note := range slices.Backward(h.Notes) {
		if token.IncarnationOf(note.Booted) == name {
			return i
		}
	}
	return -1
}

// floor returns where the writes begin that no dump has replaced.
func (h past) floor() wal.LSN {
	if h.Restoring {
		return wal.Never
	}
	for i, note := range slices.Backward(h.Notes) {
		switch {
		case i == 0 || !h.Notes[i-1].Replaced:
		case note.Made:
			return max(h.Restored, note.Began)
		default:
			return wal.Never
		}
	}
	return h.Restored
}

// holdsOnlyADump reports whether no cached table has been written since a dump was restored. A query then shows no recent write.
func (h past) holdsOnlyADump() bool {
	last := len(h.Notes) - 1
	return last > 0 && h.Notes[last-1].Replaced && !h.Notes[last].Made && h.Notes[last].GuardedFrom < math.MaxInt64
}

// contents tells one restored dump from the next.
func (h past) contents() origin.Contents {
	if len(h.Notes) == 0 {
		return 0
	}
	return h.Notes[len(h.Notes)-1].Contents
}

// has reports whether a part lies on this very run's log, and no dump has replaced its rows.
func (r run) has(part token.Part) bool { return r.unmarked(part) == r.incarnation && r.spans(part) }

// unmarked returns the name of a part's run, less the present mark: see token.Incarnation.After.
func (r run) unmarked(part token.Part) token.Incarnation {
	if r.Mark == 0 || part.Exact {
		return part.Incarnation
	}
	if plain := part.Incarnation.Before(r.Mark); plain == r.incarnation || r.lastNote(plain) >= 0 {
		return plain
	}
	return part.Incarnation
}

func (r run) spans(part token.Part) bool {
	at := part.Place()
	return !r.hasOtherBadge(part) && r.sameDatabase(part) && at.Timeline == r.end.Timeline && r.floor() <= at.LSN && at.LSN <= r.end.LSN
}

func (r run) sameDatabase(part token.Part) bool {
	return !part.NamesDatabase() || part.Database == r.database
}

// keeps is has, and also holds for what the notes show to have survived of earlier runs.
func (r run) keeps(part token.Part) bool {
	if len(r.Notes) == 0 && part.Queried() {
		return r.spans(part) // Otherwise each restart would be a doubt for every session.
	}
	if i := r.lastNote(r.unmarked(part)); i < 0 || i == len(r.Notes)-1 {
		return r.has(part)
	}
	if part.IsTicket() {
		return r.keepsTicket(part)
	}
	note, next, intact := r.endedRun(part)
	// Past the record, a crash or a promotion may have been that of a restored copy.
	return intact && (part.Asks() <= note.Reach || (r.stoppedCleanly(part, note, next) && !part.Recorded()))
}

// stoppedCleanly reports whether the database has all of the log of a part's run, given that run's note and the next.
func (r run) stoppedCleanly(part token.Part, note, next origin.Note) bool {
	return !next.Recovered && next.Interlude == 0 && (note.Upgraded || part.Place().Timeline == r.end.Timeline)
}

// endedRun returns the note of a part's run and the next one. Intact says that there are both, that the part lies
// before the next, and that no dump or reset has replaced what the run wrote there.
func (r run) endedRun(part token.Part) (note, next origin.Note, intact bool) {
	i := r.lastNote(r.unmarked(part))
	if i < 0 || i == len(r.Notes)-1 {
		return note, next, false
	}
	note, next, at := r.Notes[i], r.Notes[i+1], part.Place().LSN
	replaced := note.Replaced || slices.ContainsFunc(r.Notes[i+1:], origin.Note.FollowsReset) || (!note.Upgraded && !r.sameDatabase(part))
	return note, next, !replaced && r.floor() <= at && at <= next.Began
}

// mayTrailReplicas reports whether a replica can still be in use that has an earlier run's log, and rows that this one lacks.
// Such a replica follows no more, so in time it passes the lag that the application allows.
func (r run) mayTrailReplicas(lag time.Duration) bool {
	succeeds := r.Recovered || len(r.Notes) > 0 && token.IncarnationOf(r.Notes[0].Booted) != r.incarnation
	return succeeds && time.Since(r.began) <= lag
}
