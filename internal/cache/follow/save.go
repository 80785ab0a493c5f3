package follow

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Saved says what one shard's saved rows were read under. It has no proof and no instant, and is only ever compared with the present.
type Saved struct {
	Place protocol.Place
	// Rows that have stayed the same since Through are among the saved, if they were in the node's memory and its Slots.
	Through wal.LSN
	Slots   keyspace.SlotSet
	Tables  []SavedTable
	Drops   protocol.Drops
}

// SavedTable is the definition that a table's saved rows have.
type SavedTable struct {
	Name        string
	Fingerprint origin.Fingerprint
}

// SavedRow is one entry.
type SavedRow struct {
	Key                      string `codec:"borrowed"`
	Row                      []byte `codec:"borrowed"`
	Bucket                   keyspace.Bucket
	Epoch                    keyspace.Epoch
	Absent, TooLarge, Wanted bool
}

// Saving picks, while the feed goes on, the entries that were true at a place. It needs no lock.
type Saving struct {
	Saved
	// Only entries of a generation before this one were in memory when the place was taken.
	before memory.Generation
	// unwatched says that cached rows may have changed between the landmark and the start of the node's feed.
	unwatched bool
	layout    *fresh.Layout
	view      *fresh.View
	course    course
}

// course is equal at two times if the feed has run on between them, over the same slots, with no gap and no rewind.
type course struct {
	slots   *fresh.Slots
	cutoff  fresh.Cutoff
	rewinds int
}

func (s *Shard) course() course { return course{s.slots, s.next.Cutoff, s.rewinds} }

// BeginSave takes the node's place, for the entries of generations before the given one. If a later process could not
// continue from there, it says why.
func (ks *Keepers) BeginSave(before memory.Generation) (_ *Saving, whyNot string) {
	s := ks.shard
	v, mark := s.Published.Load(), s.landmark
	switch {
	case s.loading != nil:
		return nil, "the rows that were saved before are still being loaded"
	case s.Facts.Catalog == nil || v.Applied == 0 || ks.lapse.underWay():
		return nil, "the node is not in step with the shard's primary"
	case mark.Stamp == 0 || s.restart.From == 0 || mark.Through < s.restart.After:
		return nil, "the node has no landmark in the shard's log yet"
	}
	place := protocol.Place{System: v.History.System, Timeline: v.History.Timeline, Landmark: mark,
		Booted: s.incarnation.Booted, ScoutFrom: s.restart.From, Facts: s.Facts.Version()}
	if v.History.Contains(s.writersEnded) && s.writersEnded.LSN <= mark.Through {
		place.WritersEnded = s.writersEnded.LSN
	}
	saved := Saved{Place: place, Through: min(s.vouched, v.Applied), Slots: s.slots.Set, Drops: s.drops}
	for _, table := range v.Catalog.Tables {
		saved.Tables = append(saved.Tables, SavedTable{table.Name, v.Catalog.FingerprintOf(table.Name)})
	}
	unwatched := v.Floor > mark.Through && (s.namedFrom == 0 || s.namedFrom > mark.Through)
	return &Saving{Saved: saved, before: before, unwatched: unwatched, layout: s.knowledge.Layout(), view: v, course: s.course()}, ""
}

// Pick reports whether an entry, which the present view keeps, was true at the place, and if so under which epoch.
//
// It was tracked when the place was taken, and had been read by then, so it was true at the applied position.
// No cached row changed between the landmark and there, unless the feed named a whole table in between, or began too late to.
func (sv *Saving) Pick(present *fresh.View, key []byte, meta *memory.Meta) (_ keyspace.Epoch, picked bool) {
	route, mark := sv.layout.Route(meta.Bucket), sv.Place.Landmark.Through
	if route == nil || route.Shard != present.Shard {
		return 0, false
	}
	tracked := (sv.view.Tracks(key, meta) && present.Tracks(key, meta)) || flaw.On(flaw.SavedUntracked)
	inTime := (meta.Generation < sv.before && meta.Upper <= sv.Through) || flaw.On(flaw.SavedLate)
	t := sv.view.Table(key)
	namedSince := t != nil && max(t.Entries.Floor, t.Absences.Floor) > mark
	mayDifferAtLandmark := meta.Upper > mark && (namedSince || sv.unwatched)
	return route.Epoch, tracked && inTime && !mayDifferAtLandmark
}

// Holds reports whether a save is worth keeping, once its scan has ended. After a gap or a rewind it has few of the rows,
// and after a drop it may have wrong ones.
func (s *Shard) Holds(sv *Saving) bool {
	_, news := sv.Drops.Merge(s.drops)
	return s.rewinds == sv.course.rewinds && s.next.Cutoff == sv.course.cutoff && len(news) == 0
}
