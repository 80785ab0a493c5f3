package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestTheBadgesTriggerIsTurnedOnAgainUnnotedOnlyIfItMissedNothing(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	const (
		off   = "ALTER TABLE freshet.badge DISABLE TRIGGER ALL;"
		on    = "ALTER TABLE freshet.badge ENABLE TRIGGER ALL;"
		state = "freshet.misses_emptying(), " + isRestored
	)
	pgtest.Exec(t, m, off+on+"SELECT freshet.publish()")
	expect(t, m, state, "(f,f)")
	pgtest.Exec(t, m, "ALTER EVENT TRIGGER freshet DISABLE;"+off+"ALTER EVENT TRIGGER freshet ENABLE ALWAYS")
	expect(t, m, state, "(t,f)")
	pgtest.Exec(t, m, on)
	expect(t, m, state, "(f,t)")
}

func TestACommandThatMakesNoTableIsNoRestore(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	for _, command := range []string{
		"COMMENT ON TABLE trips IS 'Trips'",
		"COMMENT ON TABLE early IS 'Early trips'",
		"CREATE TABLE IF NOT EXISTS trips (id bigint)",
		"CREATE TABLE IF NOT EXISTS trips AS SELECT 1",
		"CREATE SCHEMA aside GRANT SELECT ON public.trips TO PUBLIC",
		"ALTER TABLE trips OWNER TO freshet",
	} {
		pgtest.Exec(t, m, command)
		pgtest.Exec(t, m, "SET check_function_bodies = off; SET row_security = off; DROP SCHEMA IF EXISTS aside;"+command)
		if pgtest.Value[bool](t, m, "SELECT "+isRestored) {
			t.Fatalf("%s was taken for a restore", command)
		}
	}
}
