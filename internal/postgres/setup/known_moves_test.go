package setup_test

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// endsTrail reports whether a shard that has only released and seized a bucket has the blank take that gives its earlier writers LOST.
func endsTrail(t *testing.T, m *pgshard.Member, bucket string) bool {
	t.Helper()
	return pgtest.Value[bool](t, m, "SELECT EXISTS (SELECT FROM freshet.receipts() WHERE taken AND bucket = "+bucket+")")
}

func TestASeizureWithOlderRowsEndsTheTrailOfAnUncheckedRelease(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (0, 'cancelled'), (2, 'cancelled')")
	closeBuckets(t, m, "{0}")
	pgtest.Exec(t, m, "SET freshet.check_rows = off; SELECT freshet.release('{0}')")
	release(t, m, "{2}")
	pgtest.Exec(t, m, asMover+"DELETE FROM trips; INSERT INTO trips VALUES (0, 'live'), (2, 'live')")
	pgtest.Exec(t, m, "SELECT freshet.seize('{0,2}')")
	if !endsTrail(t, m, "2") {
		t.Fatal("the trail of the checked release goes on")
	}
	var hidden error
	if !endsTrail(t, m, "0") {
		hidden = errors.New("the older row passes for the one that was released")
	}
	knownbug.Expect(t, "R913", hidden)
}

func TestTheManualsLastStepDeletesNoRowThatWasLoadedWithATriggerDisabled(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	release(t, m, "{0,4}")
	pgtest.Exec(t, m, dropEventTriggers)
	pgtest.Exec(t, m, "ALTER TABLE trips DISABLE TRIGGER freshet_insert; INSERT INTO trips VALUES (400); ALTER TABLE trips ENABLE TRIGGER freshet_insert")
	expectError(t, m, lastStep(t), "first run SELECT freshet.publish()")
	pgtest.Exec(t, m, "ALTER TABLE trips ENABLE ALWAYS TRIGGER freshet_insert")
	var lost error
	if m.Exec(t.Context(), lastStep(t)) == nil {
		expect(t, m, "SELECT count(*) FROM trips", "0")
		lost = errors.New("a row that no receipt has was deleted")
	}
	knownbug.Expect(t, "R912", lost)
}

func TestAnAbandonedMoveKeepsItsTrailWhileNoRowChanges(t *testing.T) {
	t.Parallel()
	for name, seize := range map[string]string{
		"a column was added": "ALTER TABLE trips ADD note text; SELECT freshet.seize('{0}')",
		"at repeatable read": "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT freshet.seize('{0}'); COMMIT",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := start(t, specOf(2), 0)
			pgtest.Exec(t, m, "INSERT INTO trips VALUES (0, 'cancelled'), (2, 'cancelled')")
			release(t, m, "{0,2}")
			pgtest.Exec(t, m, "SELECT freshet.seize('{2}')")
			if endsTrail(t, m, "2") {
				t.Fatal("a plain seizure ended the trail")
			}
			pgtest.Exec(t, m, seize)
			var needless error
			if endsTrail(t, m, "0") {
				needless = errors.New("the row that was released passes for another")
			}
			knownbug.Expect(t, "R914", needless)
		})
	}
}
