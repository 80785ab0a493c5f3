package cache

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// twoTables is a lateFeed that is on time, with a row and an absence in each of the tables t and u.
func twoTables() (c *lateFeed, losses *[]Loss) {
	losses = new([]Loss)
	c = newLateFeedIn(memory.New(1<<20), func(loss Loss) { *losses = append(*losses, loss) })
	c.alter(100, func(catalog *origin.Catalog) {
		catalog.Tables[0].Version.Shape = 1
		u := catalog.Tables[0]
		u.Name = "u"
		catalog.Tables = append(catalog.Tables, u)
	})
	c.feed(120, changing(110, "t:1"), changing(111, "u:1"), deleting(112, "t:0"), deleting(113, "u:0"))
	*losses = nil
	return c, losses
}

func deleting(at wal.LSN, key string) origin.Commit {
	commit := changing(at, key)
	commit.Changes[0].Op, commit.Changes[0].Row = origin.Delete, nil
	return commit
}

// alter reports a new catalog.
func (c *lateFeed) alter(since wal.LSN, change func(*origin.Catalog)) {
	facts, catalog := *c.report.Facts, *c.report.Facts.Catalog
	catalog.Tables = slices.Clone(catalog.Tables)
	catalog.Fingerprint++
	change(&catalog)
	facts.Catalog, facts.Since = &catalog, since
	c.report.Facts, c.report.Version, c.report.FactsThrough = &facts, facts.Version(), since
	c.hear(nil, nil)
}

func (c *lateFeed) feed(to wal.LSN, commits ...origin.Commit) {
	c.now = c.now.Add(time.Millisecond)
	c.hear(&protocol.Feed{To: to, Horizon: c.now, Commits: commits}, nil)
}

func (c *lateFeed) serves(t *testing.T, when string, want ...string) {
	t.Helper()
	got := slices.DeleteFunc([]string{"t:0", "t:1", "u:0", "u:1"}, func(key string) bool {
		return !c.Try(&Read{Key: []byte(key), Arrived: c.now}, new(Answer))
	})
	if !slices.Equal(got, want) {
		t.Errorf("%s, the node serves %q, want %q", when, got, want)
	}
}

// entry is t:1 as of a position, under the node's present facts.
func (c *lateFeed) entry(row string, at wal.LSN) protocol.Entry {
	return protocol.Entry{Key: "t:1", Row: []byte(row), Epoch: 1, System: 1, Timeline: 1,
		Fingerprint: c.report.Version.Fingerprint, Booted: c.report.Incarnation.Booted, Lower: at, Upper: at}
}

func (c *lateFeed) takeFromSibling(entry protocol.Entry) {
	c.Receive(c.now, "sibling", protocol.Message{WarmReply: &protocol.WarmReply{Entries: []protocol.Entry{entry}}})
}

func TestACatalogChangeCostsOnlyTheEntriesThatItOutdates(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*origin.Catalog)
		left   []string
	}{
		"harmless": {func(*origin.Catalog) {}, []string{"t:0", "t:1", "u:0", "u:1"}},
		"reindex":  {func(c *origin.Catalog) { c.Tables[0].Version.Index++ }, []string{"t:1", "u:0", "u:1"}},
		"rewrite":  {func(c *origin.Catalog) { c.Tables[0].Version.Shape++ }, []string{"u:0", "u:1"}},
		"removal":  {func(c *origin.Catalog) { c.Tables = c.Tables[1:] }, []string{"u:0", "u:1"}},
	} {
		c, losses := twoTables()
		c.alter(130, test.change)
		c.serves(t, "at once after a "+name, test.left...)
		c.feed(140)
		c.serves(t, "with a new proof after a "+name, test.left...)
		if want := min(1, 4-len(test.left)); len(*losses) != want || want == 1 && ((*losses)[0].Table != "t" || (*losses)[0].Why == "") {
			t.Errorf("after a %s the log has %+v", name, *losses)
		}
		if c.feed(150, changing(150, "t:1")); name != "removal" && !c.Try(&Read{Key: []byte("t:1"), Arrived: c.now}, new(Answer)) {
			t.Errorf("after a %s a new row is not served", name)
		}
	}
}

func TestARowFromBeforeACatalogChangeIsNotTrackedPastIt(t *testing.T) {
	c, _ := twoTables()
	c.alter(130, func(c *origin.Catalog) { c.Tables[0].Version.Shape++ })
	c.feed(140, changing(125, "t:1"))
	c.serves(t, "fed after the news", "u:0", "u:1")

	c, _ = twoTables()
	c.feed(121, origin.Commit{End: 121, Changes: []origin.Change{{Key: "t:1", Op: origin.Invalidate}}})
	c.alter(130, func(*origin.Catalog) {})
	c.takeFromSibling(c.entry("{}", 125))
	c.serves(t, "read under a catalog that nobody saw", "t:0", "u:0", "u:1")
}

func TestATableWhoseKeysAreUnknownKeepsNoEntryAndIsLoggedOnce(t *testing.T) {
	c, losses := twoTables()
	blind := func(at wal.LSN) origin.Commit {
		return origin.Commit{End: at, Tables: []origin.TableChange{{Table: "t", Why: "blind"}}}
	}
	c.scout(120, 130, blind(130))
	c.expect(t, "scouted", "t:1", 130, false)
	c.expect(t, "scouted", "u:1", 130, true)
	c.feed(130, blind(130))
	c.serves(t, "blind", "u:0", "u:1")
	both := changing(140, "t:1")
	both.Tables = blind(140).Tables
	c.feed(140, changing(135, "t:0"), both)
	c.serves(t, "still blind", "u:0", "u:1")
	c.feed(150, changing(145, "t:1"))
	c.serves(t, "afterwards", "t:1", "u:0", "u:1")
	if !slices.Equal(*losses, []Loss{{Table: "t", Why: "blind"}}) {
		t.Errorf("the log has %+v", *losses)
	}
}

func TestNeitherASiblingNorAKeepersLogBringsDroppedEntriesBack(t *testing.T) {
	c, _ := twoTables()
	c.report.Head, c.report.Drops = 130, protocol.Drops{{Table: "t", Count: 1}}
	c.hear(nil, nil)
	c.serves(t, "after a keeper told of a drop", "u:0", "u:1")
	c.feed(140, changing(125, "t:1"))
	c.serves(t, "after a row from before it", "u:0", "u:1")

	copied := c.entry("{}", 140)
	c.takeFromSibling(copied)
	c.serves(t, "after a copy from a node that has not heard", "u:0", "u:1")
	copied.Drops = 1
	c.takeFromSibling(copied)
	c.serves(t, "after a copy from a node that has", "t:1", "u:0", "u:1")
}

// mismatch streams a row that two fills then contradict, or only the first.
func (c *lateFeed) mismatch(t *testing.T, at wal.LSN, second string) {
	t.Helper()
	fill := func(row string) {
		c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
			Result: &protocol.Result{Outcome: origin.Found, Entry: c.entry(row, at)}})
	}
	c.feed(at, changing(at, "t:1"))
	fill("{}")
	for range 1000 {
		if c.Sample(c.now) != "" {
			fill(second)
			c.Sample(c.now)
			return
		}
		if c.wanted.Key == "t:1" {
			fill("right")
		}
	}
	t.Fatal("the monitor found nothing")
}

// A primary flushes a rewrite of the table before it shows it. A replica's fill at that position has the new row.
func TestTheMonitorDoesNotJudgeByAPositionThatAPrimaryHasOnlyReached(t *testing.T) {
	c := newLateFeed()
	c.report.Incarnation.Seen = c.now
	c.report.Source = &protocol.Source{Primary: true}
	c.feed(105, origin.Commit{End: 105, Changes: []origin.Change{{Key: "t:2", Op: origin.Invalidate}}})
	fill := func(row string) {
		c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
			Result: &protocol.Result{Outcome: origin.Found, Entry: c.entry(row, 105)}})
	}
	fill("{}")
	judged := func(meanwhile func()) string {
		c.wanted.Key = ""
		for range 1000 {
			if c.Sample(c.now); c.wanted.Key == "t:1" {
				break
			}
		}
		c.now = c.now.Add(time.Millisecond)
		fill("rewritten")
		meanwhile()
		return c.Sample(c.now)
	}
	if key := judged(func() {}); key != "" {
		t.Errorf("%s was called wrong", key)
	}
	if judged(func() { c.feed(105) }) == "" {
		t.Error("the entry passed, though a later proof had found the same catalog")
	}
}

func TestConfirmedMismatchesDropATableTwiceAtMost(t *testing.T) {
	c := newLateFeed()
	drops := func(when string, count uint32, cause protocol.Cause) {
		t.Helper()
		if got := c.shard(0).feed.Drops().Of("t"); got.Count != count || got.Cause != cause {
			t.Errorf("%s: %+v", when, got)
		}
	}
	c.feed(105, origin.Commit{End: 105, Changes: []origin.Change{{Key: "t:2", Op: origin.Invalidate}}})
	c.mismatch(t, 110, "{}")
	drops("after one member disagreed", 0, protocol.Asked)
	c.mismatch(t, 120, "right")
	drops("after two members disagreed", 1, protocol.Mismatch)
	c.now = c.now.Add(2 * time.Hour)
	c.mismatch(t, 130, "right")
	drops("much later", 2, protocol.Mismatch)
	c.mismatch(t, 140, "right")
	drops("soon after", 3, protocol.Distrusted)
	c.mismatch(t, 150, "right")
	drops("once more", 3, protocol.Distrusted)

	c.feed(160, changing(160, "t:1"))
	c.serves(t, "while distrusted")
	if status := c.Status(c.now)[0]; status.Distrusted != 1 || !strings.Contains(strings.Join(status.Problems, ""), "freshet drop --table t") {
		t.Errorf("the status is %+v", status)
	}
	c.report.Registered = true
	c.feed(160)
	c.Drop(c.now, 0, "t")
	c.feed(170, changing(170, "t:1"))
	c.serves(t, "after the operator's drop", "t:1")
}

func TestTheMonitorRestsAfterADearSample(t *testing.T) {
	c, _ := twoTables()
	c.knowledge.Layout().Facts[0].Catalog.Tables[0].MostRows = 1000
	c.knowledge.Layout().Facts[0].Catalog.Tables[1].MostRows = 1000
	var asked []int
	second := 0
	c.Want = func(clock.Instant, *protocol.Entry, protocol.Member) { asked = append(asked, second) }
	for ; second < 60; second++ {
		c.Sample(c.now)
	}
	if !slices.Equal(asked, []int{0, 25, 50}) {
		t.Errorf("lists that cost 250 reads were sampled in seconds %v", asked)
	}
}
