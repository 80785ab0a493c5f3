package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// crashed has watched a run as far as the landmark, and then heard of one that recovered to a position.
func crashed(recovered wal.LSN) (c *lateFeed, reader []byte) {
	c = newLateFeed()
	first := c.report.Incarnation.Booted
	for range 2 {
		c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}, Landmark: landmark})
	}
	c.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: recovered, Recovered: recovered,
		Continues: first, Witnessed: recovered, Inherited: recovered,
		Notes: []origin.Note{{Booted: first, Began: 50}, {Booted: 2e6, Began: recovered, Recovered: true}}}
	c.primaryHolds(recovered, nil)
	return c, token.Append(nil, []token.Part{{Epoch: 1, Incarnation: token.IncarnationOf(first), Position: wal.Position{Timeline: 1, LSN: 200}}})
}

// verdictOn says what a read with a token would get, if it arrived as the keeper's last report left.
func (c *lateFeed) verdictOn(reader []byte) string {
	l, v := c.knowledge.Layout(), c.shard(0).feed.Published.Load()
	read := (&Read{Key: []byte("t:1"), Mode: Session, Arrived: c.report.Unanimous, Token: reader}).terms()
	if l.Doubts(v, read) {
		return "waits"
	} else if _, _, loss := l.Demand(v, read); loss != "" {
		return "lost"
	}
	return "kept"
}

func TestWhereTheLogCannotBeReadOnlyACrashNearTheLastKnownPositionCountsAsWatched(t *testing.T) {
	const near, nextFile, far = 1000, 8 << 20, 40 << 20
	for name, test := range map[string]struct {
		outcome   origin.LookbackOutcome
		recovered wal.LSN
		want      string
	}{
		"found, however far": {origin.LandmarkFound, far, "kept"},
		"missing":            {origin.LandmarkMissing, near, "lost"},
		"removed, and near":  {origin.LogRemoved, near, "kept"},
		"removed":            {origin.LogRemoved, nextFile, "lost"},
		"refused":            {origin.LogUnread, nextFile, "kept"},
		"refused, and far":   {origin.LogUnread, far, "lost"},
	} {
		c, reader := crashed(test.recovered)
		answer := func(number protocol.Count) string {
			c.report.Unanimous = c.now
			c.report.LookedBack = &protocol.LookedBack{Number: number, LookbackResult: origin.LookbackResult{Outcome: test.outcome}}
			c.primaryHolds(test.recovered, nil)
			return c.verdictOn(reader)
		}
		if got := answer(7); got != "waits" {
			t.Errorf("%s, in answer to another question: the read %s", name, got)
		}
		if got := answer(1); got != test.want {
			t.Errorf("%s: the read is %s, want %s", name, got, test.want)
		}
	}
}

func TestAQuestionAboutTheLogOutlastsAPauseButNotAKeeperThatNeverAnswers(t *testing.T) {
	c, reader := crashed(1000)
	c.now = c.now.Add(time.Minute)
	c.primaryHolds(1000, nil)
	if got := c.verdictOn(reader); got != "waits" {
		t.Errorf("after a pause the read is %s", got)
	}
	for range 300 {
		c.primaryHolds(1000, nil)
	}
	if got := c.verdictOn(reader); got != "kept" {
		t.Errorf("after 3 s of reports the read %s", got)
	}
}
