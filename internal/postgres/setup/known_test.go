package setup_test

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestADumpOfAnEarlierFormatIsRestoredOverItsUpgrade(t *testing.T) {
	t.Parallel()
	earlier := released.Format4.SetUp(t, 0)
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, tripsSQL+";"+earlier)
	// The statements with which the dump clears the way.
	before, _, _ := strings.Cut(string(dump(t, primary, "--clean", "--if-exists")), "\nCREATE ")
	drops := "BEGIN;" + strings.Join(regexp.MustCompile(`(?m)^(DROP|ALTER) .*;$`).FindAllString(before, -1), "") + "ROLLBACK"
	pgtest.Exec(t, primary, drops)
	pgtest.Exec(t, primary, setup.SQL(specOf(2), 0, pgshard.TierRole))
	err := primary.Exec(t.Context(), drops)
	if err != nil && !strings.Contains(err.Error(), "2BP01") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "U306", err)
}

func TestAPartitionIsMadeUnfitBesideItsTablesMigration(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	gate := pgtest.Connect(t, m.DSN)
	run(t, gate, "BEGIN; LOCK early")
	first, second := queue(t, m, 1, "ALTER TABLE early REPLICA IDENTITY NOTHING"), queue(t, m, 2, "ALTER TABLE trips ADD note text")
	run(t, gate, "COMMIT")
	err := cmp.Or(<-first, <-second)
	if err != nil && postgres.SQLState(err) != "40P01" {
		t.Fatal(err)
	}
	knownbug.Expect(t, "V507", err)
}

func TestARenamedPartitionsRestoreIsNotedWithNoTriggersOrComments(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), partitioned)
	script := dump(t, m, "--table=early", "--no-comments")
	pgtest.Exec(t, m, "ALTER TABLE trips DETACH PARTITION early; ALTER TABLE early RENAME TO former")
	replay(t, m, script)
	var missed error
	if !pgtest.Value[bool](t, m, "SELECT "+isRestored) {
		missed = errors.New("no token is lost")
	}
	knownbug.Assumed(t, "V406", missed)
}

func TestATableThatIsRenamedIntoPlaceWhileUnfitIsNotRestored(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	pgtest.Exec(t, m, dropEventTriggers)
	pgtest.Exec(t, m, "CREATE TABLE copy AS TABLE trips; DROP TABLE trips; ALTER TABLE copy RENAME TO trips; SELECT freshet.publish()")
	pgtest.Exec(t, m, "ALTER TABLE trips ADD PRIMARY KEY (id); SELECT freshet.publish()")
	var broken error
	if pgtest.Value[bool](t, m, "SELECT "+isRestored) {
		broken = errors.New("a restore was noted")
	}
	knownbug.Expect(t, "U701", broken)
}

func TestTwoTablesWithTheNodesCodeAreMigratedSideBySide(t *testing.T) {
	t.Parallel()
	spec := shardtest.SpecOf(t, 1, "{name: trips}", "{name: other}")
	m := startWithSchema(t, spec, ownersCode+tripsSQL+"; CREATE TABLE other (LIKE trips INCLUDING ALL)")
	pgtest.Exec(t, m, "ALTER FUNCTION note OWNER TO freshet; CREATE INDEX ON trips (status) WHERE note() = 0; CREATE INDEX ON other (status) WHERE note() = 0")
	first := pgtest.Connect(t, m.DSN)
	run(t, first, "BEGIN; ALTER TABLE trips ADD memo text")
	second := queue(t, m, 1, "ALTER TABLE other ADD memo text")
	_, err := first.Exec(t.Context(), "SELECT FROM other; COMMIT")
	if err = cmp.Or(err, <-second); err != nil && postgres.SQLState(err) != "40P01" {
		t.Fatal(err)
	}
	knownbug.Expect(t, "U702", err)
}
