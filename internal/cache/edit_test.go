package cache

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// listFeed returns a node at position 120, whose table t has lists of the first few rows.
func listFeed(entries *memory.Memory, limit int) *lateFeed {
	c := newLateFeedIn(entries, nil)
	c.alter(100, func(catalog *origin.Catalog) {
		t := &catalog.Tables[0]
		t.Version.Shape, t.Entry, t.MostRows, t.Limited = 1, keyspace.List, limit, true
	})
	c.feed(120)
	return c
}

// stop is a row that is known by its text.
func stop(text string) list.Row { return list.Row{ID: []byte(text), JSON: []byte(text)} }

// storeList stands for a fill.
func (c *lateFeed) storeList(key string, meta memory.Meta, rows ...list.Row) {
	meta.Timeline, meta.Generation, meta.List = 1, c.knowledge.Layout().Generation, true
	stored, _ := list.Build(rows)
	c.memory.Update(key, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) { return meta, stored, memory.Write })
}

// editing takes words such as +1 and -2.
func editing(at wal.LSN, words string) origin.Commit {
	commit := changing(at, "t:7")
	change := &commit.Changes[0]
	change.Op, change.Row = origin.Edit, nil
	for word := range strings.FieldsSeq(words) {
		row := stop(word[1:])
		if word[0] == '-' {
			row.JSON = nil
		}
		change.Row = append(change.Row, list.Edit(row)...)
	}
	return commit
}

func (c *lateFeed) listHit() string {
	var answer Answer
	if !c.Try(&Read{Key: []byte("t:7"), Arrived: c.now}, &answer) {
		return "miss"
	}
	if answer.Status == Absent {
		return "nil"
	}
	return string(answer.Row)
}

func TestOnlyAListThatIsKnownUpToACommitIsEditedByIt(t *testing.T) {
	exact := memory.Meta{Lower: 120, Upper: 120}
	add := editing(130, "+3")
	for name, h := range map[string]struct {
		filled  memory.Meta
		commits []origin.Commit
		want    string
	}{
		"tracked":                {exact, []origin.Commit{add, editing(131, "-1 +0")}, "[0,2,3]"},
		"emptied":                {exact, []origin.Commit{editing(130, "-1 -2")}, "[]"},
		"not cached":             {memory.Meta{}, []origin.Commit{add}, "miss"},
		"too large":              {memory.Meta{Lower: 120, Upper: 120, TooLarge: true}, []origin.Commit{add}, "miss"},
		"filled since":           {memory.Meta{Lower: 130, Upper: 135}, []origin.Commit{add}, "[1,2]"},
		"between its bounds":     {memory.Meta{Lower: 120, Upper: 131}, []origin.Commit{add}, "miss"},
		"at its upper bound":     {memory.Meta{Lower: 120, Upper: 130}, []origin.Commit{editing(130, "+2")}, "[1,2]"},
		"below a floor":          {exact, []origin.Commit{{End: 125, Tables: []origin.TableChange{{Table: "t"}}}, add}, "miss"},
		"in a filter":            {exact, []origin.Commit{{End: 125, Filter: origin.NewFilter([]origin.KeyHash{origin.HashKey([]byte("t:7"))})}, add}, "miss"},
		"full, and gains a row":  {exact, []origin.Commit{add, editing(131, "+0")}, "[0,1,2]"},
		"full, and loses a row":  {exact, []origin.Commit{add, editing(131, "-1")}, "miss"},
		"full, and a row passes": {exact, []origin.Commit{add, editing(131, "-1 +9")}, "miss"},
	} {
		c := listFeed(memory.New(1<<20), 3)
		if h.filled != (memory.Meta{}) {
			c.storeList("t:7", h.filled, stop("1"), stop("2"))
		}
		c.feed(140, h.commits...)
		if got := c.listHit(); got != h.want {
			t.Errorf("%s: got %s, want %s", name, got, h.want)
		}
	}
}

func TestABurstOfEditsDropsALargeListAndNoSmallOne(t *testing.T) {
	for name, h := range map[string]struct {
		rows, rowBytes int
		pause          time.Duration
		kept           bool
	}{
		"small":               {20, 200, 0, true},
		"ordinary":            {150, 60, 0, true},
		"large rows":          {100, 10_000, 0, false},
		"many rows":           {1000, 4, 0, false},
		"large, and at peace": {100, 10_000, 5 * time.Millisecond, true},
	} {
		c, rows := listFeed(memory.New(256<<20), 1000), make([]list.Row, h.rows)
		for i := range rows {
			rows[i] = list.Row{ID: fmt.Appendf(nil, "%016d", i), JSON: []byte(strings.Repeat("1", h.rowBytes))}
		}
		c.storeList("t:7", memory.Meta{Lower: 120, Upper: 120}, rows...)
		var burst []origin.Commit
		last := wal.LSN(120 + min(3000, 300_000_000/(h.rows*h.rowBytes)))
		for at := wal.LSN(121); at <= last; at++ {
			if burst = append(burst, editing(at, "-gone")); h.pause > 0 || at == last {
				c.now = c.now.Add(h.pause)
				c.feed(at, burst...)
				burst = nil
			}
		}
		if kept := c.listHit() != "miss"; kept != h.kept {
			t.Errorf("%s: kept is %t", name, kept)
		}
		c.memory.Close()
	}
}

func TestASoleRowIsTakenOutOnlyByItsOwnChange(t *testing.T) {
	c := listFeed(memory.New(1<<20), 0)
	c.alter(120, func(catalog *origin.Catalog) {
		t := &catalog.Tables[0]
		t.Version.Shape, t.Entry, t.Limited = 2, keyspace.SoleRow, false
	})
	at := wal.LSN(120)
	for _, step := range []struct{ edits, want string }{
		{"-1", "miss"}, {"+2", "2"}, {"-1", "2"}, {"-2 +3 -1", "3"}, {"-3", "nil"}, {"-1", "nil"}, {"+4 -4", "nil"},
		{"a gap", "miss"}, {"-1", "miss"}, {"+5 -5", "nil"},
	} {
		at++
		commit := origin.Commit{End: at, Tables: []origin.TableChange{{Table: "t"}}}
		if step.edits != "a gap" {
			commit = editing(at, step.edits)
		}
		c.feed(at, commit)
		if got := c.listHit(); got != step.want {
			t.Errorf("at %d, after %s: got %s, want %s", at, step.edits, got, step.want)
		}
	}
}

func TestAFailoverDropsAListOnlyIfALostCommitEditedIt(t *testing.T) {
	for fork, want := range map[wal.LSN]string{129: "miss", 130: "[1,2]"} {
		c := listFeed(memory.New(1<<20), 3)
		c.storeList("t:7", memory.Meta{Lower: 120, Upper: 120}, stop("1"))
		c.feed(140, editing(130, "+2"))
		c.fork(fork)
		if got := c.listHit(); got != want {
			t.Errorf("after a fork at %d: got %s, want %s", fork, got, want)
		}
	}
}

func TestNoReaderSeesHalfOfACommitsEdits(t *testing.T) {
	c := listFeed(memory.New(1<<20), 3)
	c.storeList("t:7", memory.Meta{Lower: 120, Upper: 120}, stop("10000"))
	read, done := &Read{Key: []byte("t:7"), Arrived: c.now}, make(chan struct{})
	go func() {
		defer close(done)
		// A thousand commits can be over before a busy machine runs the reader.
		for at := 10001; at <= 60000; at++ {
			c.feed(wal.LSN(at), editing(wal.LSN(at), fmt.Sprintf("-%d +%d", at-1, at)))
		}
	}()
	defer func() { <-done }()
	for answer := new(Answer); string(answer.Row) != "[60000]"; {
		if !c.Try(read, answer) || len(answer.Row) != len("[60000]") {
			t.Fatalf("a reader missed, or got %s", answer.Row)
		}
	}
}
