package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/freshet/freshet/test/audit/history"
)

const (
	bound         = 2 * time.Second
	mostTokenSize = 512
)

// floor is a version that a read must return or pass, and the rule that says so.
type floor struct {
	version
	rule Rule
	// since is when the session came to depend on it.
	since history.Time
}

type sessionKey struct {
	session history.Session
	key     int64
}

// sessions has what each session's token has stood for over time.
type sessions struct {
	kept, lost map[sessionKey][]floor
	// told has the times at which a session got the error for a lost write.
	told map[history.Session][]history.Time
}

func (s *sessions) learn(at sessionKey, f floor) {
	floors := s.kept
	if !f.kept {
		floors = s.lost
	}
	if past := floors[at]; past == nil || past[len(past)-1].Rev < f.Rev {
		floors[at] = append(past, f)
	}
}

func latest(floors []floor, by history.Time) floor {
	if n := sort.Search(len(floors), func(i int) bool { return floors[i].since > by }); n > 0 {
		return floors[n-1]
	}
	return floor{}
}

// reads checks each read against everything that it had to reflect.
func (r *Report) reads(h *history.History, keys map[int64]versions) {
	s := &sessions{
		kept: map[sessionKey][]floor{}, lost: map[sessionKey][]floor{},
		told: map[history.Session][]history.Time{},
	}
	var writes []*history.Write
	anyLost := false
	kept := map[history.Rev]bool{}
	for key, vs := range keys {
		for _, v := range vs {
			if _, seen := kept[v.Rev]; !seen && v.Session != 0 {
				writes = append(writes, v.Write)
			}
			kept[v.Rev], anyLost = v.kept, anyLost || !v.kept
		}
		if h.Header.Quorum {
			keys[key] = vs.keptOnly()
		}
	}
	slices.SortFunc(writes, func(a, b *history.Write) int { return cmp.Compare(a.End, b.End) })
	slices.SortStableFunc(h.Reads, func(a, b history.Read) int { return cmp.Compare(a.End, b.End) })

	var stalest time.Duration
	shown := map[sessionKey][]history.Time{}
	for i := range h.Reads {
		read := &h.Reads[i]
		for ; len(writes) > 0 && writes[0].End <= read.End; writes = writes[1:] {
			w := writes[0]
			for key, row := range w.Rows {
				s.learn(sessionKey{w.Session, key}, floor{version{w, row, kept[w.Rev]}, ReadYourWrites, w.End})
			}
		}
		switch read.Outcome {
		case history.Broken:
			if !unpublished(h, read) {
				r.fail(BadError, read.Start, "%s", describe(read))
			}
		case history.Lost:
			if h.Header.Quorum || !anyLost || read.Token == "" {
				r.fail(FalseLoss, read.Start, "%s", describe(read))
			}
			if !read.Borrowed {
				s.told[read.Session] = append(s.told[read.Session], read.End)
			}
		case history.Answered:
			r.tokenForm(read)
			r.columns(read, h.Added)
			r.columnsStay(read, shown)
			if wasKept, known := kept[read.Row.Rev]; known && !wasKept && h.Header.Quorum {
				r.fail(Undurable, read.Start, "a failover erased what was returned: %s", describe(read))
			} else {
				stalest = max(stalest, r.answer(read, keys[read.Key], s))
			}
		}
	}
	r.note("the stalest answer was %v behind, of %v allowed", stalest.Round(time.Millisecond), bound)
}

// unpublished reports whether a read failed because the table was not published, and said so.
func unpublished(h *history.History, read *history.Read) bool {
	return strings.Contains(read.Error, "publication") &&
		slices.ContainsFunc(h.Unpublished, func(s history.Span) bool { return s.Start <= read.End && read.Start < s.End+bound })
}

// answer checks one answer, and returns for how long it had been out of date.
func (r *Report) answer(read *history.Read, vs versions, s *sessions) time.Duration {
	got, written := vs.explain(read, 0)
	if !written {
		r.fail(Unwritten, read.Start, "%s", describe(read))
		return 0
	}
	at := sessionKey{read.Session, read.Key}
	floors := []floor{{version: vs.owed(read.Start - bound), rule: Staleness}, latest(s.kept[at], read.AsOf)}
	if read.Fresh > 0 {
		floors = append(floors, floor{version: vs.owed(read.Start + read.Fresh - bound), rule: Freshness})
	}
	if read.Mode == history.Strict {
		floors = append(floors, floor{version: vs.owed(read.Start), rule: Strict})
	}
	// After the bound a token may have shed the write, and then nothing can report its loss.
	if f := latest(s.lost[at], read.AsOf); f.Write != nil && read.AsOf < f.Start+bound {
		told := slices.ContainsFunc(s.told[read.Session], func(t history.Time) bool { return f.since <= t && t <= read.AsOf })
		if _, met := vs.explain(read, f.Rev); !met && !told {
			r.fail(SilentLoss, read.Start, "%s; the session had %s", describe(read), f)
		}
	}
	for _, f := range floors {
		if f.Write == nil {
			continue
		}
		if v, met := vs.explain(read, f.Rev); !met {
			r.fail(f.rule, read.Start, "%s; it had to reflect %s", describe(read), f)
		} else if v.Rev > got.Rev {
			got = v
		}
	}
	if read.Session != 0 && !read.Borrowed && (got.kept || read.Row.Rev != 0) {
		s.learn(at, floor{got, Monotonic, read.End})
	}

	if read.Row.Rev != 0 {
		for _, v := range vs[sort.Search(len(vs), func(i int) bool { return vs[i].Rev > got.Rev }):] {
			if v.binding() {
				return read.Start - v.End
			}
		}
	}
	return 0
}

// columns checks that a row shows an added column as it would a write.
func (r *Report) columns(read *history.Read, added []history.Span) {
	if read.Row.Rev == 0 || read.Mode == history.Stored {
		return
	}
	by := read.Start - bound
	if read.Mode == history.Strict {
		by = read.Start
	}
	least := sort.Search(len(added), func(i int) bool { return added[i].End > by })
	most := sort.Search(len(added), func(i int) bool { return added[i].Start > read.End })
	if read.Added < least || read.Added > most {
		r.fail(Columns, read.Start, "%s; it has %d added columns, not %d to %d", describe(read), read.Added, least, most)
	}
}

// columnsStay checks that a column which a session or a strict read has seen in a row does not go again.
// Shown has when each column was first seen, and strict reads count as session zero.
func (r *Report) columnsStay(read *history.Read, shown map[sessionKey][]history.Time) {
	if read.Row.Rev == 0 || read.Mode == history.Stored {
		return
	}
	follow := func(session history.Session, asOf history.Time, learns bool) {
		at := sessionKey{session, read.Key}
		if seen := shown[at]; len(seen) > read.Added && seen[read.Added] <= asOf {
			r.fail(Columns, read.Start, "%s; it lacks column %d, which was seen by %.4f s", describe(read), read.Added+1, seen[read.Added].Seconds())
		}
		for learns && len(shown[at]) < read.Added {
			shown[at] = append(shown[at], read.End)
		}
	}
	if read.Session != 0 {
		follow(read.Session, read.AsOf, !read.Borrowed)
	}
	if read.Mode == history.Strict {
		follow(0, read.Start, true)
	}
}

// tokenForm leaves out the size after a multi-get, whose tokens a Redis client joins itself.
func (r *Report) tokenForm(read *history.Read) {
	unsafe := strings.ContainsFunc(read.Next, func(c rune) bool { return c <= ' ' || c > '~' })
	if unsafe || read.Mode != history.Multi && len(read.Next) > mostTokenSize {
		r.fail(TokenForm, read.Start, "%s", describe(read))
	}
}

// finals checks that the cache came to agree with the store, and the record with both.
func (r *Report) finals(h *history.History, keys map[int64]versions) {
	last := map[history.Mode]map[int64]history.Row{history.Final: {}, history.Stored: {}}
	var end history.Time
	for _, read := range h.Reads {
		if rows := last[read.Mode]; rows != nil && read.Outcome == history.Answered {
			rows[read.Key], end = read.Row, read.End
		}
	}
	for key, vs := range keys {
		stored := last[history.Stored][key]
		if vs = vs.keptOnly(); len(vs) == 0 || vs[len(vs)-1].row != stored {
			r.fail(Evidence, end, "key %d ended as %v in the store, which is not its last kept write", key, stored)
		}
		if cached, answered := last[history.Final][key]; !answered {
			r.fail(Recovery, end, "key %d could not be read after the faults", key)
		} else if cached != stored {
			r.fail(Recovery, end, "key %d ended as %v in the cache, and %v in the store", key, cached, stored)
		}
	}
}

func (f floor) String() string {
	return fmt.Sprintf("rev %d (%s, %s, %.4f to %.4f s, token %.200q, in the session since %.4f s)",
		f.Rev, f.Kind, f.Outcome, f.Start.Seconds(), f.End.Seconds(), f.Token, f.since.Seconds())
}

func describe(read *history.Read) string {
	result := cmp.Or(read.Error, fmt.Sprint("rev ", read.Row.Rev))
	if read.Fresh > 0 {
		result += fmt.Sprint(", fresh for ", read.Fresh, ",")
	}
	return fmt.Sprintf("%s read of key %d by %s, %.4f to %.4f s, session %d as of %.4f s, token %.200q, gave %s and token %.200q",
		read.Mode, read.Key, read.Via, read.Start.Seconds(), read.End.Seconds(), read.Session, read.AsOf.Seconds(), read.Token, result, read.Next)
}
