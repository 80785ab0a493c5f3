package catalog_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAListingIsLateThoughItsTransactionIsOlderThanThePartition(t *testing.T) {
	t.Parallel()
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
	run("SELECT freshet.publish(); COMMIT")
	with := load(t, conn, spec).Tables[0]
	pgtest.Exec(t, primary, "DROP TABLE top")
	if without := load(t, conn, spec).Tables[0]; with.Problem != "" || with.Version.Publication == without.Version.Publication {
		t.Errorf("the listing has no part in the mark, so probes would wait for no old writer; problem: %q", with.Problem)
	}
}
