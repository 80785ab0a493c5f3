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
	return crashedAfter(func(*lateFeed) {}, recovered)
}

// crashedAfter is crashed, with more of the first run's story after the landmark.
func crashedAfter(story func(*lateFeed), recovered wal.LSN) (c *lateFeed, reader []byte) {
	c = newLateFeed()
	c.report.LooksBack = true
	first := c.report.Incarnation.Booted
	for range 2 {
		c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}, Landmark: landmark})
	}
	story(c)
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

func TestNoReadWaitsForAKeeperThatDoesNotLookBack(t *testing.T) {
	c, reader := crashedAfter(func(c *lateFeed) { c.report.LooksBack = false }, 1000)
	c.report.Unanimous = c.now
	c.primaryHolds(1000, nil)
	if got := c.verdictOn(reader); got != "kept" {
		t.Errorf("the read %s", got)
	}
}

func TestARunMayWriteUnseenAsItDidInSight(t *testing.T) {
	const megabyte, loaded = 1 << 20, 200 << 20
	idle := func(*lateFeed) {}
	load := func(c *lateFeed) {
		for held := wal.LSN(megabyte); held <= loaded; held += megabyte {
			c.primaryHolds(held, nil)
		}
	}
	loadAndRest := func(c *lateFeed) {
		load(c)
		for range 500 {
			c.primaryHolds(loaded, nil)
		}
	}
	for name, test := range map[string]struct {
		story     func(*lateFeed)
		recovered wal.LSN
		want      string
	}{
		"a switch of files":      {idle, 16*megabyte + 1000, "kept"},
		"two":                    {idle, 32*megabyte + 1000, "lost"},
		"a load that goes on":    {load, loaded + 50*megabyte, "kept"},
		"for far longer":         {load, 4 * loaded, "lost"},
		"a load that had ceased": {loadAndRest, loaded + 50*megabyte, "lost"},
	} {
		for _, outcome := range []origin.LookbackOutcome{origin.LogUnread, origin.LogRemoved} {
			c, reader := crashedAfter(test.story, test.recovered)
			c.report.Unanimous = c.now
			c.report.LookedBack = &protocol.LookedBack{Number: 1, LookbackResult: origin.LookbackResult{Outcome: outcome}}
			c.primaryHolds(test.recovered, nil)
			if got := c.verdictOn(reader); got != test.want {
				t.Errorf("%s, with outcome %d: the read is %s, want %s", name, outcome, got, test.want)
			}
		}
	}
}

func TestWhereTheLogCannotBeReadARunThatLacksMuchAppliedLogMayBeACopys(t *testing.T) {
	const applied = 100 << 20
	goesOn := func(c *lateFeed) {
		c.primaryHolds(applied, &protocol.Feed{To: applied, Commits: []origin.Commit{changing(applied, "t:2")}, Landmark: origin.Landmark{Through: applied, Stamp: 9}})
		for range 500 {
			c.primaryHolds(applied, nil)
		}
	}
	for recovered, want := range map[wal.LSN]string{applied - 1000: "kept", applied / 2: "lost"} {
		for _, outcome := range []origin.LookbackOutcome{origin.LogUnread, origin.LogRemoved} {
			c, reader := crashedAfter(goesOn, recovered)
			c.report.Unanimous = c.now
			c.report.LookedBack = &protocol.LookedBack{Number: 1, LookbackResult: origin.LookbackResult{Outcome: outcome}}
			c.primaryHolds(recovered, nil)
			if got := c.verdictOn(reader); got != want {
				t.Errorf("recovered to %s, with outcome %d: the read is %s, want %s", recovered, outcome, got, want)
			}
		}
	}
}

func TestALostPositionIsNotReportedBeforeTheVerdictOnATicketBesideIt(t *testing.T) {
	c, reader := crashed(1000)
	c.report.Unanimous = c.now
	c.report.LookedBack = &protocol.LookedBack{Number: 1, LookbackResult: origin.LookbackResult{Outcome: origin.LandmarkMissing}}
	// The notes have the ticket's mark, so its verdict needs a page.
	ended := &protocol.EndedRuns{Booted: 2e6, Notes: []origin.TicketNote{{Run: origin.RunOf(c.report.Incarnation.Continues), Reach: 168}}}
	c.report.TicketState = protocol.TicketState{Tickets: protocol.TicketsSupplied, TicketStamp: ended.Stamp(), EndedRuns: ended}
	c.primaryHolds(1000, nil)
	parts, _ := token.Parse(nil, reader)
	ticket := parts[0]
	ticket.Kind, ticket.ID, ticket.Exact, ticket.Position.LSN = token.Pending, 700, true, 160
	alone, beside := c.verdictOn(reader), c.verdictOn(token.Append(nil, append(parts, ticket)))
	if alone != "lost" || beside != "waits" {
		t.Errorf("alone the read is %s, and with a ticket it %s", alone, beside)
	}
}
