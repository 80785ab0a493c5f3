package catalog_test

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// listFromOlderTransaction says what is wrong with the listing that a transaction makes of a partition which is newer than itself.
func listFromOlderTransaction(t *testing.T, listing string) error {
	t.Helper()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	install(t, primary, richSQL, spec)
	conn, older := connect(t, primary), pgtest.Connect(t, primary.DSN)
	run := func(sql string) {
		if _, err := older.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	run("BEGIN; SELECT pg_current_xact_id()")
	pgtest.Exec(t, primary, "ALTER EVENT TRIGGER freshet DISABLE; CREATE TABLE top PARTITION OF t DEFAULT; ALTER EVENT TRIGGER freshet ENABLE ALWAYS")
	run(listing + "; COMMIT")
	with := load(t, conn, spec).Tables[0]
	if with.Problem != "" {
		t.Fatal(with.Problem)
	}
	pgtest.Exec(t, primary, "DROP TABLE top")
	if without := load(t, conn, spec).Tables[0]; with.Version.Publication == without.Version.Publication {
		return errors.New("the listing has no part in the mark, so probes would wait for no old writer")
	}
	return nil
}

func TestAListingIsLateThoughItsTransactionIsOlderThanThePartition(t *testing.T) {
	t.Parallel()
	if err := listFromOlderTransaction(t, "SELECT freshet.publish()"); err != nil {
		t.Error(err)
	}
}

func TestAListingByHandIsLateThoughItsTransactionIsOlderThanThePartition(t *testing.T) {
	t.Parallel()
	if err := listFromOlderTransaction(t, "ALTER PUBLICATION freshet_partitions ADD TABLE top"); err != nil {
		t.Error(err)
	}
}

func TestAPartitionThatIsAttachedUnderASavepointIsNotListedLate(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	install(t, primary, richSQL, spec)
	conn := connect(t, primary)
	before := load(t, conn, spec).Tables[0]
	for _, sql := range []string{"BEGIN; SAVEPOINT s; CREATE TABLE top PARTITION OF t DEFAULT; RELEASE s; COMMIT", "SELECT freshet.publish()"} {
		pgtest.Exec(t, primary, sql)
		if after := load(t, conn, spec).Tables[0]; after.Problem != "" || after.Version.Publication != before.Version.Publication {
			t.Errorf("%s empties the table, whose problem is %q", sql, after.Problem)
		}
	}
}
