package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const oneRowList = `[{"id":1}]`

// everyKind has an entry for key 1 of each table, as of position 110. The rows of t are also in
// by and key, while those of one are in other.
func everyKind(t *testing.T) *lateFeed {
	c := newLateFeed()
	c.knowledge.Audit = func(dissent error) {
		if dissent != nil {
			t.Error(dissent)
		}
	}
	c.alter(100, func(catalog *origin.Catalog) {
		add := func(name string, entry keyspace.Entry, relation uint32) {
			table := catalog.Tables[0]
			table.Name, table.Entry, table.MostRows, table.Relations = name, entry, 20, []origin.Relation{{OID: relation}}
			catalog.Tables = append(catalog.Tables, table)
		}
		catalog.Tables[0].Relations = []origin.Relation{{OID: 1}}
		add("by", keyspace.List, 1)
		add("key", keyspace.UniqueRow, 1)
		add("one", keyspace.PrimaryRow, 2)
		add("other", keyspace.PrimaryRow, 2)
	})
	c.feed(110, changing(107, "t:1"), changing(108, "key:1"), changing(109, "one:1"), changing(110, "other:1"))
	c.fill(c.listEntry("by:1", 110))
	return c
}

func (c *lateFeed) listEntry(key string, at wal.LSN) protocol.Entry {
	entry := c.entry("", at)
	entry.Key = key
	entry.Row, _ = list.Build([]list.Row{{ID: []byte{1}, JSON: []byte(`{"id":1}`)}})
	return entry
}

func (c *lateFeed) fill(entry protocol.Entry) {
	c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
		Result: &protocol.Result{Outcome: origin.Found, OwnHorizon: c.now, Entry: entry}})
}

// readAfter arrives after every horizon, with the token of a write on the first timeline.
func (c *lateFeed) readAfter(written string, at wal.LSN, key string) *Read {
	part := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(1e6), Position: wal.Position{Timeline: 1, LSN: at}, Exact: true}
	part.Key, _ = token.EncodeKey(nil, []byte(written))
	return &Read{Key: []byte(key), Mode: Session, Arrived: c.now.Add(time.Millisecond), Token: token.Append(nil, []token.Part{part})}
}

func TestAPartBindsEveryKeyThatMayHaveItsRows(t *testing.T) {
	for _, test := range []struct {
		written, read string
		binds         bool
	}{
		{"t:2", "t:1", false},
		{"t:1", "t:1", true},
		{"t:2", "by:1", true},
		{"t:2", "key:1", true},
		{"by:2", "t:1", true},
		{"key:2", "t:1", true},
		{"one:1", "other:1", true},
	} {
		c := everyKind(t)
		if hit := c.Try(c.readAfter(test.written, 120, test.read), new(Answer)); hit == test.binds {
			t.Errorf("behind a write of %s, whether %s is served: %t", test.written, test.read, hit)
		}
		c.feed(120)
		if !c.Try(c.readAfter(test.written, 120, test.read), new(Answer)) {
			t.Errorf("%s is not served, though the node has the write of %s", test.read, test.written)
		}
	}
}

func TestARowIsNoOlderThanAListHasShownIt(t *testing.T) {
	ahead, behind := everyKind(t), everyKind(t)
	var h heard
	ahead.Await(ahead.now, &Read{Key: []byte("by:2"), Mode: Session, Arrived: ahead.now}, ahead.now.Add(time.Second), &h)
	entry := ahead.listEntry("by:2", 110)
	entry.Upper = 130
	ahead.fill(entry)
	if len(h.answers) != 1 || string(h.answers[0].Row) != oneRowList {
		t.Fatalf("the fill gave %+v", h.answers)
	}
	for _, reached := range []wal.LSN{129, 130} {
		behind.feed(reached)
		read := &Read{Key: []byte("t:1"), Mode: Session, Token: h.answers[0].Token, Arrived: behind.now.Add(time.Millisecond)}
		if hit := behind.Try(read, new(Answer)); hit != (reached == entry.Upper) {
			t.Errorf("at %d, whether the row is served: %t", reached, hit)
		}
	}
}

func TestAListGoesWithItsTablesAbsences(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(*origin.TableVersion)
		list, byKey string
	}{
		"nothing":         {func(*origin.TableVersion) {}, oneRowList, "{}"},
		"a new partition": {func(v *origin.TableVersion) { v.Index++ }, "", "{}"},
		"a new column":    {func(v *origin.TableVersion) { v.Columns = []origin.Column{{Initial: `,"a":1`}} }, "", `{,"a":1}`},
	} {
		c := everyKind(t)
		c.alter(120, func(catalog *origin.Catalog) {
			for i := range catalog.Tables {
				test.change(&catalog.Tables[i].Version)
			}
		})
		c.feed(130)
		if list, byKey := c.patched("by:1"), c.patched("key:1"); list != test.list || byKey != test.byKey {
			t.Errorf("after %s, the list is %q and the row %q", name, list, byKey)
		}
	}
}

func TestAListIsRefusedOnceAShardStopsConfiningItsTable(t *testing.T) {
	c := besideAnotherShard()
	c.alter(110, func(catalog *origin.Catalog) { catalog.Tables[0].Entry = keyspace.List })
	c.feed(120)
	c.fill(c.listEntry("t:5", 120))
	for _, want := range []Status{Found, Refused} {
		var got Answer
		if !c.Try(&Read{Key: []byte("t:5"), Arrived: c.now}, &got) || got.Status != want {
			t.Errorf("got %+v, want status %d", got, want)
		}
		c.hearOfOtherShard(false)
	}
}

func TestACopyOfAListIsTheWholeList(t *testing.T) {
	from, to := everyKind(t), everyKind(t)
	entry := from.listEntry("by:2", 110)
	from.fill(entry)
	ref, _ := from.memory.Peek([]byte(entry.Key))
	copied, _ := from.knowledge.Export([]byte(entry.Key), ref)
	ref.Release()
	to.takeFromSibling(copied)
	if got := to.patched(entry.Key); got != oneRowList || string(copied.Row) != string(entry.Row) {
		t.Errorf("the copy is %q, and reads as %q", copied.Row, got)
	}
}
