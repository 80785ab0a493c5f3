package check

import (
	"bytes"
	"maps"
	"testing"
	"time"
)

func TestRowsShowAnAddedColumnAsTheyWouldAWrite(t *testing.T) {
	for name, c := range map[string]struct {
		added, wide, strict bool
		after               time.Duration
		want                map[Promise]int
	}{
		"before it is added":      {wide: true, want: map[Promise]int{NeverWritten: 1}},
		"once it is added":        {added: true, wide: true, strict: true, after: Bound},
		"not within the bound":    {added: true, after: Bound - 10*ms},
		"not after the bound":     {added: true, after: Bound, want: map[Promise]int{BoundedStaleness: 1}},
		"not for a strict reader": {added: true, strict: true, want: map[Promise]int{StrictRead: 1}},
	} {
		s := newStory()
		if c.added {
			s.Widening(0, s.wait(ms))
			s.Widened(0, s.wait(ms))
		}
		row := s.row(1)
		if c.wide {
			row = append(bytes.TrimSuffix(row, []byte("}")), `,"note":null}`...)
		}
		s.Answered(Read{Key: s.key, Session: NoSession, Strict: c.strict, Start: s.wait(c.after + ms), End: s.wait(ms)}, row)
		if got := s.Findings(); !maps.Equal(got.Counts, c.want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
