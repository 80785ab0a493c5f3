package e2e

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const (
	disableTrigger = "ALTER EVENT TRIGGER freshet DISABLE"
	// skipTriggers shows in no catalog.
	skipTriggers = "SET LOCAL event_triggers = off"
)

// readAfterBriefFilter says what is wrong with a row that was written behind a partition's filter, which no event trigger undid.
func readAfterBriefFilter(t *testing.T, turnOff string, setUpAgain bool) error {
	t.Helper()
	c := prepare(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint) PARTITION BY LIST (id);
		CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (1, 0)`, ""))
	if turnOff == skipTriggers && pgtest.Value[bool](t, c.shards[0].Primary(), "SELECT current_setting('event_triggers', true) IS NULL") {
		t.Skip("the setting came with PostgreSQL 17")
	}
	c.shards[0].exec(turnOff)
	if setUpAgain {
		c.shards[0].exec(c.setupSQL(0))
	}
	c.start(1)
	c.warm("trips:1")
	c.shards[0].exec(turnOff + "; ALTER PUBLICATION freshet ADD TABLE rest WHERE (id > 1); UPDATE trips SET rev = 1; ALTER PUBLICATION freshet DROP TABLE rest")
	time.Sleep(bound)
	row, err := c.answer(c.client.Get, "trips:1")
	check(t, err)

	_, err = c.attempt(c.nodes[0], "drop", "--table", "trips")
	check(t, err)
	c.follows("trips:1", tripRow(1, 1))
	return complain(string(row) == tripRow(1, 1), "got %s", row)
}

func TestABriefRowFilterHidesNoWriteOnceTheEventTriggerIsTurnedOff(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "brief-filter", readAfterBriefFilter(t, disableTrigger, false))
}

func TestABriefRowFilterHidesNoWriteOfASessionThatSkipsEventTriggers(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "brief-filter", readAfterBriefFilter(t, skipTriggers, false))
}

func TestABriefRowFilterHidesNoWriteFromASetUpWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	check(t, readAfterBriefFilter(t, disableTrigger, true))
}
