package check_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// emptied is a list whose only row has just left it. Its key is that row's.
type emptied struct {
	fixture
	list   *pgmodel.Key
	before []byte
}

var empty = []byte("[]")

func newEmptied() *emptied {
	f := &emptied{fixture: fixture{loop: virtual.NewLoop(1)}}
	f.Checker = check.New(f.loop, 2)
	f.store = pgmodel.New(f.loop, f.Checker, []pgmodel.Kind{pgmodel.Quorum}, 1, 1, pgmodel.Lookups{MaxRows: 1, Limit: 1})
	f.list = f.store.Keys[slices.IndexFunc(f.store.Keys, func(key *pgmodel.Key) bool { return key.Name == "last_trips:1" })]
	f.shard, f.key = f.store.Shards[0], f.list.Query.Rows[0]
	value := func() []byte { return f.list.Query.Results[len(f.list.Query.Results)-1].Value }
	for f.older == nil || bytes.Equal(value(), empty) {
		f.older = f.write()
	}
	for !bytes.Equal(value(), empty) {
		f.loop.Run(3 * time.Second) // so that no earlier empty list is within the bound
		f.before, f.current = value(), f.write()
	}
	f.older = f.current.Previous
	return f
}

func (f *emptied) in(session *check.Session, key *pgmodel.Key) check.Read {
	return check.Read{Key: key, Began: f.loop.Now(), Session: session}
}

func TestAListIsJudgedAsAReadOfEachRowThatItCouldHave(t *testing.T) {
	for name, c := range map[string]struct {
		history func(*emptied, *check.Session)
		breaks  check.Promise
	}{
		"the current list":         {func(f *emptied, s *check.Session) { f.Listed(f.in(s, f.list), empty) }, ""},
		"the last one, in time":    {func(f *emptied, s *check.Session) { f.Listed(f.in(s, f.list), f.before) }, ""},
		"one that there never was": {func(f *emptied, s *check.Session) { f.Listed(f.in(s, f.list), []byte("[1,2]")) }, check.Answers},
		"none at all":              {func(f *emptied, s *check.Session) { f.Listed(f.in(s, f.list), nil) }, check.Answers},
		"too long":                 {func(f *emptied, s *check.Session) { f.TooLong(f.in(s, f.list)) }, check.Answers},
		"the last one, too late": {func(f *emptied, _ *check.Session) {
			f.loop.Run(2 * time.Second)
			f.Listed(f.in(nil, f.list), f.before)
		}, check.BoundedStaleness},
		"the last one, strictly": {func(f *emptied, _ *check.Session) {
			f.Listed(check.Read{Key: f.list, Began: f.loop.Now(), Strict: true}, f.before)
		}, check.StrictReads},
		"the last one, to the row's writer": {func(f *emptied, s *check.Session) {
			s.Wrote(f.current, f.loop.Now())
			f.Listed(f.in(s, f.list), f.before)
		}, check.ReadYourWrites},
		"a row from before the list that lacked it": {func(f *emptied, s *check.Session) {
			f.Listed(f.in(s, f.list), empty)
			f.Found(f.in(s, f.key), f.older)
		}, check.ReadYourWrites},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEmptied()
			c.history(f, new(check.Session))
			var broken check.Promise
			if f.Violation != nil {
				broken = f.Violation.Promise
			}
			if broken != c.breaks {
				t.Errorf("got %v, want %q", f.Violation, c.breaks)
			}
		})
	}
}
