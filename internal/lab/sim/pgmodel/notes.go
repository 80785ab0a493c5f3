package pgmodel

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const keptNotes = 15

// notes returns those of a primary's log, and last its own. Each has the last recovery that its server's statistics showed.
func (m *Member) notes() []origin.Note {
	notes := m.tip().notes
	if notes = notes[max(0, len(notes)-keptNotes):]; len(notes) > 0 && notes[len(notes)-1].Booted == m.started {
		return notes
	}
	own := origin.Note{Booted: m.started, Began: max(m.resumed, m.tip().history.Began()), Recovered: !m.clean, Recovery: m.disk.recovery}
	if m.clean {
		own.Began = m.tip().End // It has replayed nothing, so it cannot tell where it began.
	}
	if len(notes) > 0 && m.clean && notes[len(notes)-1].Recovery != own.Recovery {
		own.Interlude = own.Recovery
	}
	return append(slices.Clip(notes), own)
}

// recordReach is what freshet.token does in a transaction of its own. Here the record shares its fate with a commit
// that is the last of the log, so other tokens stand for those of open transactions.
func (m *Member) recordReach(commit *Record) bool {
	wentOn := func(o *Member) bool { return o != m && (o.primary || len(o.log) > len(m.log) && m.isPrefixOf(o)) }
	if commit != m.tip() || commit.End != m.receiveLSN() || slices.ContainsFunc(m.shard.Members, wentOn) {
		return false
	}
	commit.notes = slices.Clone(m.notes())
	commit.notes[len(commit.notes)-1].Reach = commit.End
	return true
}

// shownNotes returns the notes as a probe finds them.
func (m *Member) shownNotes() []origin.Note {
	notes, from := slices.Clone(m.notes()), m.tip().guardedFrom
	if !m.Sealed() {
		from = wal.Never
	}
	for i := range notes {
		if notes[i].GuardedFrom = from; notes[i].Booted != m.started || !notes[i].Recovered {
			notes[i].Recovery = 0
		}
	}
	return notes
}
