package setup_test

import (
	"errors"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAHeldSideCopyIsToldOfARemedyThatOutlastsRestarts(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	const asAdmin = "SET SESSION AUTHORIZATION admin;"
	pgtest.Exec(t, m, tripsSQL+";"+withAdmin)
	pgtest.Exec(t, m, asAdmin+presentSetUp())
	crashAndStart(t, m)
	refusal, ok := errors.AsType[*pgconn.PgError](m.Exec(t.Context(), write))
	if !ok {
		t.Fatal("the write was not refused")
	}
	pgtest.Exec(t, m, asAdmin+regexp.MustCompile(`ALTER SEQUENCE \S+ RESTART`).FindString(refusal.Hint))
	for range 2 {
		pgtest.Exec(t, m, write)
		crashAndStart(t, m)
	}
	pgtest.Exec(t, m, asAdmin+"ALTER TABLE trips ADD note text;"+write)
}
