package setup_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestNodesDoubtALoadWithTheTriggersOff(t *testing.T) {
	t.Parallel()
	for table, ddl := range map[string]string{"trips": tripsSQL, "early": partitioned} {
		m := startWithSchema(t, specOf(2), ddl)
		pgtest.Exec(t, m, dropEventTriggers+fmt.Sprintf("; ALTER TABLE %s DISABLE TRIGGER freshet_insert; INSERT INTO trips VALUES (1);"+
			"ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER freshet_insert", table))
		expectError(t, m, "SELECT freshet.publish()", "has a row with id = 1")
		if countsAsChecked(t, m) {
			t.Errorf("%s has another shard's row, and counts as checked", table)
		}
		pgtest.Exec(t, m, asMover+"DELETE FROM trips")
		if pgtest.Exec(t, m, "SELECT freshet.publish()"); !countsAsChecked(t, m) {
			t.Errorf("%s is still doubted", table)
		}
	}
}

func TestADumpsRowsAreDoubtedUntilTheyAreRead(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"SELECT freshet.publish()", setup.SQL(specOf(2), 0, pgshard.TierRole)} {
		m := pgtest.Start(t, pgtest.Options{}).Primary()
		if restore(t, m, dump(t, startWithSchema(t, specOf(2), partitioned+"; INSERT INTO trips VALUES (0)"))); countsAsChecked(t, m) {
			t.Error("rows that came before the triggers count as checked")
		}
		if pgtest.Exec(t, m, remedy); !countsAsChecked(t, m) {
			t.Errorf("they are still doubted after %.30s", remedy)
		}
	}
}

func TestEventTriggersVouchForNoGapThatTheyMissed(t *testing.T) {
	t.Parallel()
	for table, ddl := range map[string]string{"trips": tripsSQL, "early": partitioned} {
		m := startWithSchema(t, specOf(2), ddl)
		off, on := "ALTER TABLE "+table+" DISABLE TRIGGER ALL;", "ALTER TABLE "+table+" ENABLE TRIGGER ALL;"
		// Where they have missed nothing, no row is read, so a move's copy does no harm.
		pgtest.Exec(t, m, asMover+"INSERT INTO trips VALUES (1)")
		if pgtest.Exec(t, m, off+on); !countsAsChecked(t, m) {
			t.Errorf("%s is doubted", table)
		}
		pgtest.Exec(t, m, "ALTER EVENT TRIGGER freshet DISABLE;"+off+"ALTER EVENT TRIGGER freshet ENABLE ALWAYS")
		expectError(t, m, on, "has a row with id = 1")
	}
}

func TestEventTriggersKeepATableCheckedThroughItsRestore(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+"; INSERT INTO trips VALUES (0)")
	whole, rows := dump(t, m, "--clean", "--table=trips"), dump(t, m, "--data-only", "--disable-triggers", "--table=trips")
	for _, script := range [][]byte{whole, append([]byte("TRUNCATE trips;"), rows...)} {
		if restore(t, m, script); !countsAsChecked(t, m) {
			t.Errorf("it is doubted after %s", script)
		}
	}
}

func TestDisablingTriggersReadsNoRowHoweverItIsWritten(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	pgtest.Exec(t, m, asMover+"INSERT INTO trips VALUES (1)")
	for _, sql := range []string{
		`DO $$ DECLARE r text; BEGIN FOR r IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' LOOP
			EXECUTE format('ALTER TABLE %I DISABLE TRIGGER ALL', r); END LOOP; END $$`,
		`alter table if exists "public"."early" disable /* all */ trigger user`,
		"ALTER TABLE ONLY trips ENABLE REPLICA TRIGGER freshet_truncate",
		"BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE trips DISABLE TRIGGER ALL; ALTER TABLE trips ENABLE TRIGGER ALL; COMMIT",
	} {
		if pgtest.Exec(t, m, sql); !countsAsChecked(t, m) {
			t.Fatalf("it is doubted after %s", sql)
		}
	}
}
