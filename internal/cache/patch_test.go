package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func (c *lateFeed) addColumn(since wal.LSN, initial string) {
	c.alter(since, func(catalog *origin.Catalog) {
		v := &catalog.Tables[0].Version
		v.Columns = append(v.Columns, origin.Column{Initial: initial})
	})
}

// patched returns what a read gets without a fill, or "".
func (c *lateFeed) patched(key string) string {
	c.shard(0).feed.Patch(key, keyspace.SlotOf([]byte(key)))
	var answer Answer
	if !c.Try(&Read{Key: []byte(key), Arrived: c.now}, &answer) {
		return ""
	}
	return string(answer.Row)
}

func TestOnlyARowThatIsStillCurrentGetsItsAddedColumns(t *testing.T) {
	bulk := changing(135, "t:1")
	for len(bulk.Changes) < 1000 {
		bulk.Changes = append(bulk.Changes, changing(135, "t:9").Changes...)
	}
	for name, h := range map[string]struct {
		then func(*lateFeed)
		want string
	}{
		"unchanged":                {func(c *lateFeed) { c.feed(140) }, `{,"a":1}`},
		"after a second column":    {func(c *lateFeed) { c.addColumn(135, `,"b":2`); c.feed(140) }, `{,"a":1,"b":2}`},
		"read between two columns": {func(c *lateFeed) { c.feed(130); c.patched("t:1"); c.addColumn(135, `,"b":2`); c.feed(140) }, `{,"a":1,"b":2}`},
		"written since":            {func(c *lateFeed) { c.feed(140, changing(135, "t:1")) }, "{}"},
		"changed in bulk":          {func(c *lateFeed) { c.feed(140, bulk) }, ""},
		"in a filter": {func(c *lateFeed) {
			c.feed(140, origin.Commit{End: 135, Filter: origin.NewFilter([]origin.KeyHash{origin.HashKey([]byte("t:1"))})})
		}, ""},
		"truncated":                    {func(c *lateFeed) { c.feed(140, origin.Commit{End: 135, Tables: []origin.TableChange{{Table: "t"}}}) }, ""},
		"after a column with no value": {func(c *lateFeed) { c.addColumn(135, ""); c.feed(140) }, ""},
	} {
		c, _ := twoTables()
		c.addColumn(130, `,"a":1`)
		c.feed(129)
		c.patched("t:1")
		if ref, _ := c.memory.Peek([]byte("t:1")); string(ref.Row()) != "{}" {
			t.Fatal("a row has the column before the feed has got to it")
		} else {
			ref.Release()
		}
		if h.then(c); c.patched("t:1") != h.want {
			t.Errorf("%s: got %q, want %q", name, c.patched("t:1"), h.want)
		}
	}
}

func TestAWarmingNodeIsGivenRowsThatHaveYetToGetTheirAddedColumns(t *testing.T) {
	c, _ := twoTables()
	c.addColumn(130, `,"a":1`)
	c.feed(140)
	var slots keyspace.SlotSet
	slots.Add(keyspace.SlotOf([]byte("t:1")))
	var copies []protocol.Entry
	c.warmer.Send = func(_ placement.NodeID, m protocol.Message) { copies = m.WarmReply.Entries }
	c.warmer.Asked("other", protocol.Message{WarmAsk: &protocol.WarmAsk{Slots: &slots}})
	if len(copies) != 1 || string(copies[0].Row) != `{,"a":1}` {
		t.Errorf("got %+v", copies)
	}
}

func TestAnAbsenceOutlastsAnAddedColumnUnlessTheRowMayHaveCome(t *testing.T) {
	deleting := changing(125, "t:1")
	deleting.Changes[0].Op, deleting.Changes[0].Row = origin.Delete, nil
	inserting := changing(135, "t:1")
	inserting.Changes[0].Op = origin.Invalidate
	attach := func(catalog *origin.Catalog) { catalog.Tables[0].Version.Index++ }
	for name, h := range map[string]struct {
		change func(*lateFeed)
		absent bool
	}{
		"a column alone":        {func(c *lateFeed) { c.addColumn(130, `,"a":1`); c.feed(140) }, true},
		"and then an insert":    {func(c *lateFeed) { c.addColumn(130, `,"a":1`); c.feed(140, inserting) }, false},
		"and then a partition":  {func(c *lateFeed) { c.addColumn(130, `,"a":1`); c.alter(135, attach); c.feed(140) }, false},
		"after a new partition": {func(c *lateFeed) { c.alter(128, attach); c.addColumn(130, `,"a":1`); c.feed(140) }, false},
		"with a new partition": {func(c *lateFeed) {
			c.alter(130, func(catalog *origin.Catalog) {
				attach(catalog)
				v := &catalog.Tables[0].Version
				v.Columns = append(v.Columns, origin.Column{Initial: `,"a":1`})
			})
			c.feed(140)
		}, false},
	} {
		c, _ := twoTables()
		c.feed(125, deleting)
		h.change(c)
		c.patched("t:1")
		var answer Answer
		if absent := c.Try(&Read{Key: []byte("t:1"), Arrived: c.now}, &answer) && answer.Status == Absent; absent != h.absent {
			t.Errorf("%s: the row is taken to be absent: %t", name, absent)
		}
	}
}

type answers []Answer

func (a *answers) Answer(answer Answer) { *a = append(*a, answer) }

func TestAReadWaitsForTheFeedToPassAnAddedColumnAndTakesNoFill(t *testing.T) {
	c, _ := twoTables()
	c.feed(125)
	c.addColumn(130, `,"a":1`)
	var got answers
	c.Await(c.now, &Read{Key: []byte("t:1"), Arrived: c.now}, c.now.Add(time.Second), &got)
	c.now = c.now.Add(time.Millisecond)
	if c.feed(140); c.wanted.Key != "" || len(got) != 1 || string(got[0].Row) != `{,"a":1}` {
		t.Errorf("it wanted %q, and answered %+v", c.wanted.Key, got)
	}
}
