package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAnOwnersEmptyAnswerIsNullWhateverArrayNullsSays(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"array_nulls": "off"}}).Primary()
	pgtest.Exec(t, m, ownersCode+tripsSQL)
	pgtest.Exec(t, m, presentSetUp())
	expect(t, m, "SELECT count(*) FROM freshet.contents('{0}')", "0")
}

func TestACopyWithoutTheNodesRoleTakesMigrations(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	pgtest.Exec(t, m, "DROP OWNED BY freshet; DROP ROLE freshet")
	pgtest.Exec(t, m, "DROP TABLE trips;"+tripsSQL+"; CREATE INDEX ON trips (status);"+write)
}
