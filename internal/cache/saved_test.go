package cache

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// savedAt is the position of these tests' saves, and the last of their logs.
const savedAt wal.LSN = 140

type savedFile struct {
	follow.Saved
	rows []follow.SavedRow
}

// writeLast brings the log's last commit, which is a landmark.
func (c *lateFeed) writeLast() {
	c.report.Restart = origin.Restart{From: 1, After: 100}
	c.primaryHolds(savedAt, &protocol.Feed{To: savedAt, Commits: []origin.Commit{changing(savedAt, "u:2")},
		Landmark: origin.Landmark{Through: savedAt, Stamp: 7}})
	c.idle()
}

// idle lets the primary vouch for all that the node has applied.
func (c *lateFeed) idle() {
	for range 3 {
		c.primaryHolds(savedAt, &protocol.Feed{From: savedAt, To: savedAt})
	}
}

func (c *lateFeed) save(t *testing.T) *savedFile {
	t.Helper()
	savings, whyNot := c.BeginSave()
	if savings[0] == nil {
		t.Fatal(whyNot[0])
	}
	file := &savedFile{Saved: savings[0].Saved}
	for at, done := memory.Cursor(0), false; !done; {
		at, done = c.ScanSaved(savings, at, func(_ keyspace.Shard, row *follow.SavedRow) {
			own := *row
			own.Key, own.Row = strings.Clone(row.Key), bytes.Clone(row.Row)
			file.rows = append(file.rows, own)
		})
	}
	return file
}

// restarted returns a node that has the same keeper and has loaded a file, if there is one. No row has changed since its place.
func (c *lateFeed) restarted(t *testing.T, file *savedFile) *lateFeed {
	t.Helper()
	next := &lateFeed{now: c.now, report: c.report}
	var asked protocol.ChangedAsk
	next.Cache = New(Options{Self: "n", Memory: memory.NewSeeded(1<<20, 1), Send: func(_ placement.NodeID, m protocol.Message) {
		if m.Poll != nil && m.Poll.Changed != nil {
			asked = *m.Poll.Changed
		}
	}})
	next.Configure(next.now, loneNode())
	next.feed(savedAt)
	if next.idle(); file == nil {
		return next
	}
	next.BeginLoad(next.now, 0, &file.Saved)
	next.report.Changed = &protocol.Changed{Number: asked.Number, Finding: protocol.SameLog, Through: savedAt}
	next.idle()
	if count, abandoned := next.TakeSaved(next.now, 0, file.rows, new(follow.Tally)); count != len(file.rows) {
		t.Fatalf("it took %d of %d rows: %s", count, len(file.rows), abandoned)
	}
	next.EndLoad(0, &file.Saved, true)
	return next
}

// warmFrom copies what another holder of every slot offers.
func (c *lateFeed) warmFrom(t *testing.T, holder *lateFeed) {
	t.Helper()
	var asks []protocol.Message
	c.warmer.Send = func(_ placement.NodeID, ask protocol.Message) { asks = append(asks, ask) }
	holder.warmer.Send = func(_ placement.NodeID, reply protocol.Message) { c.Receive(c.now, "holder", reply) }
	c.warmer.Start(c.now, placement.New([]placement.Node{{ID: "holder", State: placement.Active}, {ID: "n", State: placement.Joining, Seat: 1}}))
	for step := 0; !c.warmer.Done(); step++ {
		if step == 100 {
			t.Fatal("the copying does not end")
		}
		c.now = c.now.Add(100 * time.Millisecond)
		c.idle()
		for c.warmer.Tick(c.now); len(asks) > 0; asks = asks[1:] {
			holder.Receive(c.now, "n", asks[0])
		}
	}
}

// refill returns an error if a key's read would go to the origin. It first checks that u:1, which nothing has touched, would not.
func (c *lateFeed) refill(t *testing.T, key string) error {
	t.Helper()
	if c.patched("u:1") == "" {
		t.Fatal("an ordinary row was lost")
	}
	if c.patched(key) == "" && !c.memory.Past([]byte(key)).Hinted {
		return fmt.Errorf("after the restart, %s must be read from the origin", key)
	}
	return nil
}

// awaitingAColumn has t:1, which nobody has read since its table gained a column.
func awaitingAColumn() *lateFeed {
	c, _ := twoTables()
	c.addColumn(130, `,"a":1`)
	c.writeLast()
	return c
}

func TestALoneNodeKeepsARowThatAwaitsAColumnOverARestart(t *testing.T) {
	c := awaitingAColumn()
	knownbug.Expect(t, "unsaved-patch", c.restarted(t, c.save(t)).refill(t, "t:1"))
}

func TestARollingRestartKeepsARowThatAwaitsAColumn(t *testing.T) {
	c := awaitingAColumn()
	next := c.restarted(t, c.save(t))
	next.warmFrom(t, awaitingAColumn())
	knownbug.Expect(t, "W801", next.refill(t, "t:1"))
}

// nodeAndHolder returns two nodes at the log's end, of which only the second has been sent a fill of t:5.
func nodeAndHolder(t *testing.T) (c, holder *lateFeed) {
	t.Helper()
	c, _ = twoTables()
	holder, _ = twoTables()
	c.writeLast()
	holder.writeLast()
	entry := holder.entry("{}", savedAt)
	entry.Key = "t:5"
	holder.takeFromSibling(entry)
	empty := c.restarted(t, nil)
	if empty.warmFrom(t, holder); empty.refill(t, "t:5") != nil {
		t.Fatal("a node with no file does not copy the row")
	}
	return c, holder
}

func TestARestartedNodeCopiesARowOfWhichItHadOnlyAHint(t *testing.T) {
	c, holder := nodeAndHolder(t)
	c.Receive(c.now, "n", protocol.Message{Hints: &protocol.Hints{Keys: []string{"t:5"}}})
	if err := c.refill(t, "t:5"); err != nil {
		t.Fatal("the hint was not taken")
	}
	next := c.restarted(t, c.save(t))
	next.warmFrom(t, holder)
	knownbug.Expect(t, "W803", next.refill(t, "t:5"))
}

// The log has not moved meanwhile, so the row's position is that of the save.
func TestARestartedNodeCopiesARowThatWasFilledWhileItWasAway(t *testing.T) {
	c, holder := nodeAndHolder(t)
	next := c.restarted(t, c.save(t))
	next.warmFrom(t, holder)
	knownbug.Expect(t, "filled-while-away", next.refill(t, "t:5"))
}

// A GRANT on t changes its fingerprint but not u's, and neither's version.
func TestSavedRowsOutlastAChangeThatARunningNodeFindsHarmless(t *testing.T) {
	c, _ := twoTables()
	c.writeLast()
	file := c.save(t)
	c.alter(savedAt, func(catalog *origin.Catalog) {
		catalog.Tables[1].Others ^= catalog.Fingerprint ^ (catalog.Fingerprint - 1)
	})
	if c.idle(); c.refill(t, "t:1") != nil {
		t.Fatal("the running node dropped the row")
	}
	knownbug.Expect(t, "W804", c.restarted(t, file).refill(t, "t:1"))
}
